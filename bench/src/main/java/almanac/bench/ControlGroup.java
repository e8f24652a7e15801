package almanac.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Limits one process's memory, with its page cache, and its disk. The groups lie below this process's own, whose limits
 * still hold. It needs root and the first version of cgroups.
 */
final class ControlGroup implements AutoCloseable {
    private static final Path MOUNTS = Path.of("/sys/fs/cgroup");
    private static final int EXIT_LOOKS = 600;

    private final Path memory;
    private final Path disk;

    ControlGroup() throws IOException {
        memory = create("memory");
        disk = create("blkio");
    }

    /** The command, started within the groups, and in a session of its own as any node is. */
    List<String> around(List<String> command) {
        List<String> all = new ArrayList<>(List.of(
                "sh",
                "-ec",
                "echo $$ > \"$1/cgroup.procs\"; echo $$ > \"$2/cgroup.procs\"; shift 2; exec setsid \"$@\"",
                "sh",
                memory.toString(),
                disk.toString()));
        all.addAll(command);
        return all;
    }

    /** Negative for no limit. */
    void limitMemory(long bytes) throws IOException {
        Files.writeString(memory.resolve("memory.limit_in_bytes"), Long.toString(bytes));
    }

    /** On the disk that holds a file. 0 is no limit. */
    void limitReads(Path file, int perSecond) throws IOException {
        long number = (Long) Files.getAttribute(file, "unix:dev");
        Path device = Path.of("/sys/dev/block", (number >> 8 & 0xfff) + ":" + (number & 0xff | number >> 12 & 0xfff00));
        Path whole = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
        Files.writeString(
                disk.resolve("blkio.throttle.read_iops_device"),
                Files.readAllLines(whole.resolve("dev")).getFirst() + " " + perSecond);
    }

    /** All that its processes have read from disks. */
    long reads() throws IOException {
        return sumOfReads("blkio.throttle.io_serviced");
    }

    long readBytes() throws IOException {
        return sumOfReads("blkio.throttle.io_service_bytes");
    }

    private long sumOfReads(String file) throws IOException {
        return Files.readAllLines(disk.resolve(file)).stream()
                .filter(line -> line.contains(" Read "))
                .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** Its processes must have been killed. One with much memory takes a while to go. */
    @Override
    public void close() throws IOException {
        for (int look = 0;
                look < EXIT_LOOKS
                        && !Files.readAllLines(memory.resolve("tasks")).isEmpty();
                look++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        Files.delete(memory);
        Files.delete(disk);
    }

    private static Path create(String controller) throws IOException {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/cgroup"))) {
            Path own = lines.map(line -> line.split(":", 3))
                    .filter(fields -> fields[1].equals(controller))
                    .map(fields -> Path.of(MOUNTS.resolve(controller) + fields[2]))
                    .filter(Files::isWritable)
                    .findFirst()
                    .orElseThrow(() -> new BenchException(
                            "this needs root, and the " + controller + " controller of cgroups version 1"));
            return Files.createDirectory(
                    own.resolve("almanac-bench-" + ProcessHandle.current().pid()));
        }
    }
}
