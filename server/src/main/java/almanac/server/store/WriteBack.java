package almanac.server.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Linux's {@code sync_file_range}: hands a file's dirty pages to the disk and waits, but flushes nothing. It only paces
 * writes. Durability, and the report of a failed write, come from the sync that follows on the writer's own channel.
 */
final class WriteBack {
    private static final int READ_ONLY = 0;
    private static final int WAIT_WRITE_AND_WAIT = 7;

    private static final MethodHandle OPEN = Libc.function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT);
    private static final MethodHandle SYNC_RANGE =
            Libc.function("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private WriteBack() {}

    static void all(Path file) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
            if (descriptor >= 0) {
                int _ = (int) SYNC_RANGE.invokeExact(descriptor, 0L, 0L, WAIT_WRITE_AND_WAIT);
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IOException(file + " can't be written back", e);
        }
        if (descriptor < 0) {
            throw new IOException(file + " can't be opened; raise the limit on open files");
        }
    }
}
