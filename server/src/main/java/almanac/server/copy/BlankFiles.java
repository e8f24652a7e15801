package almanac.server.copy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.port.Troubles;
import almanac.server.disk.Disk;
import almanac.server.disk.Rounds;
import almanac.server.disk.Threads;
import almanac.server.store.Trash;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a RAM disk's pages ready for the next replace of its largest table, while memory is ample. Taking pages then would
 * hold up lookups, and on a virtual machine those that it has never used cost thirty times as much. See
 * journal/main-job-cold.md. One thread at a time.
 */
final class BlankFiles {
    /** Of the RAM disk and of the memory. Files are made while more is free, and deleted while less than the next is. */
    private static final double AMPLE_SHARE = 0.4;

    private static final double SHORT_SHARE = 0.3;
    private static final long LEAST_BYTES = 64 << 20;
    private static final String DRAFT = "blank";
    private static final long LOOK_MILLIS = 250;

    /** Soon after a replace, the files that it has replaced come free. */
    static final int QUIET_LOOKS = 12;

    /** A kind of file, and the upload or index that it is of. */
    private static final Pattern FAMILY = Pattern.compile("([a-z-]+)-[0-9a-f]{16}");

    private final ByteBuffer zeros = ByteBuffer.allocateDirect(64 << 10);
    private final Path draft;
    private final Trash trash;
    private final Supplier<Map<Path, Long>> mapped;
    private final DoubleSupplier freeShare;
    private final long leastBytes;
    private long mappedBytes;
    private int quietLooks;
    private int made;

    BlankFiles(Path folder, Trash trash, Supplier<Map<Path, Long>> mapped, DoubleSupplier freeShare, long leastBytes) {
        this.draft = folder.resolve(DRAFT);
        this.trash = trash;
        this.mapped = mapped;
        this.freeShare = freeShare;
        this.leastBytes = leastBytes;
    }

    /** @param mapped the folder's large files, with their sizes */
    static void keep(Path folder, Trash trash, Supplier<Map<Path, Long>> mapped, Troubles troubles) throws IOException {
        Files.deleteIfExists(folder.resolve(DRAFT));
        FileStore disk = Files.getFileStore(folder);
        FreeMemory memory = new FreeMemory(Path.of("/"));
        BlankFiles blanks = new BlankFiles(folder, trash, mapped, () -> freeShare(disk, memory), LEAST_BYTES);
        var _ = Rounds.repeat(
                Rounds.timer(1, Threads.yielding("copy-blanks")),
                troubles,
                "keep blank files",
                LOOK_MILLIS,
                LOOK_MILLIS,
                blanks::look);
    }

    /** Nobody else may discard it, since it may still be written to. */
    static boolean isDraft(Path path) {
        return path.endsWith(DRAFT);
    }

    void look() {
        Map<String, List<Long>> largest = new HashMap<>();
        long bytes = 0;
        for (var family : families().entrySet()) {
            if (sum(family.getValue()) >= leastBytes) {
                bytes += sum(family.getValue());
                largest.merge(
                        family.getKey().kind(), family.getValue(), (one, other) -> sum(one) > sum(other) ? one : other);
            }
        }
        quietLooks = bytes == mappedBytes ? Math.min(QUIET_LOOKS, quietLooks + 1) : 0;
        mappedBytes = bytes;
        match(largest.values().stream().flatMap(List::stream).toList());
    }

    /** It makes only some at a time, so that it notices when a replace begins. */
    private void match(List<Long> sizes) {
        long wantedBytes = sum(sizes);
        while (trash.blankBytes() > 0 && (trash.heldBytes() > wantedBytes || freeShare.getAsDouble() < SHORT_SHARE)) {
            trash.deleteBlank();
        }
        for (int left = quietLooks == QUIET_LOOKS ? Math.ceilDiv(sizes.size(), 8) : 0; left > 0; left--) {
            long bytes = sizes.get(Math.floorMod(made, sizes.size()));
            if (trash.heldBytes() + bytes > wantedBytes || freeShare.getAsDouble() < AMPLE_SHARE) {
                return;
            }
            make(bytes);
            made++;
        }
    }

    private record Family(String kind, String name) {}

    private Map<Family, List<Long>> families() {
        Map<Family, List<Long>> families = new HashMap<>();
        mapped.get().forEach((path, bytes) -> {
            Matcher name = FAMILY.matcher(path.getFileName().toString());
            if (name.lookingAt()) {
                families.computeIfAbsent(new Family(name.group(1), name.group()), _ -> new ArrayList<>())
                        .add(bytes);
            }
        });
        return families;
    }

    /** Huge pages at once, which takes a fifth of the time of joining small ones. Only what they leave out is written. */
    private void make(long bytes) {
        try {
            try (FileChannel file = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
                for (long at = RamDisk.takeHugePages(draft, file, bytes); at < bytes; at += zeros.capacity()) {
                    Disk.write(file, at, zeros.slice(0, (int) Math.min(zeros.capacity(), bytes - at)));
                }
                trash.addBlank(draft);
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static double freeShare(FileStore disk, FreeMemory memory) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        try {
            return Math.min(
                    (double) disk.getUsableSpace() / Math.max(1, disk.getTotalSpace()),
                    (double) memory.read().bytes() / memoryBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long sum(List<Long> sizes) {
        return sizes.stream().mapToLong(Long::longValue).sum();
    }
}
