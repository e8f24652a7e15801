package almanac.server.copy;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.server.disk.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** Mappings at chosen addresses, which Java can't ask for. */
final class AddressSpace {
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final int READ_ONLY = 0;
    private static final int NO_ACCESS = 0;
    private static final int READ = 1;
    private static final int READ_AND_WRITE = 3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int SHARED_AND_FIXED = 0x11;
    private static final int MOVED_AND_FIXED = 3;
    private static final MethodHandle MMAP =
            Libc.returningLong("mmap", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MREMAP =
            Libc.returningLong("mremap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = Libc.function("munmap", JAVA_LONG, JAVA_LONG);
    private static final MethodHandle OPEN = Libc.function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT);

    private AddressSpace() {}

    /** Returns the start of new anonymous pages, which lies as far into a huge page as {@code like} does. */
    static long reserve(long bytes, long like, boolean isUsable) throws IOException {
        long roomBytes = bytes + HUGE_PAGE_BYTES;
        long room = require(
                Libc.call(MMAP, 0L, roomBytes, isUsable ? READ_AND_WRITE : NO_ACCESS, PRIVATE_AND_ANONYMOUS, -1, 0L));
        long start = room + Math.floorMod(like - room, HUGE_PAGE_BYTES);
        long end = start + Advice.wholePages(bytes);
        unmap(room, start - room);
        unmap(end, room + roomBytes - end);
        return start;
    }

    /** Maps a file for reading, in the place of what is there, if it is still wanted once it is open. */
    static void mapOver(long start, long bytes, Path file, long offset, BooleanSupplier isWanted) throws IOException {
        try (Arena name = Arena.ofConfined()) {
            int descriptor = (int) require(Libc.call(OPEN, Libc.path(name, file), READ_ONLY));
            try {
                if (isWanted.getAsBoolean()) {
                    require(Libc.call(MMAP, start, bytes, READ, SHARED_AND_FIXED, descriptor, offset));
                }
            } finally {
                Libc.call(CLOSE, descriptor);
            }
        }
    }

    /** Puts pages in the place of others. A thread that reads there meanwhile sees the one or the other. */
    static void moveOver(long from, long bytes, long to) throws IOException {
        require(Libc.call(MREMAP, from, bytes, bytes, MOVED_AND_FIXED, to));
    }

    static void unmap(long start, long bytes) {
        if (bytes > 0) {
            Libc.call(MUNMAP, start, bytes);
        }
    }

    private static long require(long result) throws IOException {
        if (result == -1) {
            throw new IOException("the system can't map a file, or has no memory for it");
        }
        return result;
    }
}
