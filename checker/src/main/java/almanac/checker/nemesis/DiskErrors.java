package almanac.checker.nemesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

/** Makes the disk of one node at a time fail, through a library in the cluster's processes: {@code disk-errors.c}. */
final class DiskErrors {
    static final int SYNC = 1;
    static final int WRITE = 2;
    static final int CREATE = 4;
    static final int REMOVE = 8;
    static final int READ = 16;
    static final long ALWAYS = Long.MAX_VALUE;
    static final int SECTOR_BYTES = 4096;

    private static final int SECTOR = 32;
    private static final int PLAN_BYTES = 8192;
    private static final int FAILED_AT = 4 * Long.BYTES;

    /** An error's number on Linux, and the calls that can give it. */
    enum Errno {
        EIO(5, List.of(SYNC, WRITE, CREATE, REMOVE, READ)),
        ENOSPC(28, List.of(SYNC, WRITE, CREATE)),
        EROFS(30, List.of(SYNC, WRITE, CREATE, REMOVE));

        private final int number;

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        final List<Integer> calls;

        Errno(int number, List<Integer> calls) {
            this.number = number;
            this.calls = calls;
        }

        int allCalls() {
            return calls.stream().mapToInt(call -> call).sum();
        }
    }

    private final Path library;
    private final Path plan;

    DiskErrors(Path folder) throws IOException {
        library = folder.resolve("disk-errors.so");
        plan = Files.write(folder.resolve("disk-errors.plan"), new byte[PLAN_BYTES]);
    }

    List<String> buildCommand() {
        Path source = Path.of(System.getProperty("almanac.home"), "checker/src/main/c/disk-errors.c");
        return List.of(
                "cc",
                "-O2",
                "-U_FORTIFY_SOURCE",
                "-shared",
                "-fPIC",
                "-o",
                library.toString(),
                source.toString(),
                "-ldl");
    }

    /** For every process that may start a node. Empty until the library has been built. */
    Map<String, String> environment() {
        return Files.exists(library)
                ? Map.of("LD_PRELOAD", library.toString(), "ALMANAC_DISK_ERRORS", plan.toString())
                : Map.of();
    }

    /** Lets {@code spared} of these calls on the folder and its files pass, and fails the next {@code count}. */
    void begin(Path folder, Errno errno, int calls, long spared, long count) throws IOException {
        begin(folder.toRealPath() + "/", errno, calls, spared, count, 0, 0);
    }

    /** Fails every read of one sector of a file, until the sector is written whole or the file is replaced. */
    void spoil(Path file, long sector) throws IOException {
        long inode = (Long) Files.getAttribute(file, "unix:ino");
        begin(file.toRealPath().toString(), Errno.EIO, SECTOR, 0, ALWAYS, inode, sector * SECTOR_BYTES);
    }

    private void begin(String path, Errno errno, int calls, long spared, long count, long inode, long position)
            throws IOException {
        write(
                Long.BYTES,
                buffer(PLAN_BYTES - Long.BYTES)
                        .putLong(errno.number)
                        .putLong(spared)
                        .putLong(count)
                        .putLong(0)
                        .putLong(inode)
                        .putLong(position)
                        .put(path.getBytes(UTF_8)));
        write(0, buffer(Long.BYTES).putLong(calls));
    }

    void end() throws IOException {
        write(0, buffer(Long.BYTES));
    }

    long failedCalls() throws IOException {
        return ByteBuffer.wrap(Files.readAllBytes(plan))
                .order(ByteOrder.nativeOrder())
                .getLong(FAILED_AT);
    }

    private static ByteBuffer buffer(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
    }

    private void write(int position, ByteBuffer bytes) throws IOException {
        try (FileChannel file = FileChannel.open(plan, StandardOpenOption.WRITE)) {
            file.write(bytes.clear(), position);
        }
    }
}
