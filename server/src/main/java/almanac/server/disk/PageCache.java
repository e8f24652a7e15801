package almanac.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Steers what Linux holds of a file in memory. Each call has a descriptor of its own, so it takes no writer's error. */
public final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int WAIT_WRITE_AND_WAIT = 7;
    private static final int DONT_NEED = 4;

    private static final MethodHandle OPEN = Libc.function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT);
    private static final MethodHandle SYNC_RANGE =
            Libc.function("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle ADVISE = Libc.function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private PageCache() {}

    /**
     * Hands a file's dirty pages to the disk and waits, but flushes nothing. It only paces writes. Durability, and the
     * report of a failed write, come from the sync that follows on the writer's own channel.
     */
    public static void writeBack(Path file) throws IOException {
        toTheEnd(SYNC_RANGE, file, 0, WAIT_WRITE_AND_WAIT);
    }

    /** Has a synced file read from the disk again, from a position on. A page whose write failed stays in memory as if written. */
    public static void forget(Path file, long from) throws IOException {
        toTheEnd(ADVISE, file, from, DONT_NEED);
    }

    private static void toTheEnd(MethodHandle call, Path file, long from, int how) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) OPEN.invokeExact(Libc.path(arena, file), READ_ONLY);
            if (descriptor >= 0) {
                int _ = (int) call.invokeExact(descriptor, from, 0L, how);
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IOException("a call of the C library failed for " + file, e);
        }
        if (descriptor < 0) {
            throw new IOException(file + " can't be opened; raise the limit on open files");
        }
    }
}
