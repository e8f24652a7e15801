package almanac.server.copy;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.server.disk.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Path;

/**
 * Gives a RAM disk's files the huge pages that a disk's cache gets by itself. They take a third of the time to fill, and
 * spare lookups their TLB misses. See journal/main-job.md.
 */
final class RamDisk {
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final int NO_ACCESS = 0;
    private static final int READ = 1;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int SHARED_AND_FIXED = 0x11;

    private static final MethodHandle OPEN = Libc.function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT);
    private static final MethodHandle MMAP =
            Libc.returningLong("mmap", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = Libc.function("munmap", JAVA_LONG, JAVA_LONG);

    private RamDisk() {}

    static boolean is(FileStore disk) {
        return disk.type().equals("tmpfs");
    }

    /** For a new file that is about to get so many bytes. Linux joins only stretches that already have a page. */
    static void takeHugePages(Path path, FileChannel file, long bytes) throws IOException {
        for (long end = HUGE_PAGE_BYTES; end <= bytes; end += HUGE_PAGE_BYTES) {
            file.write(ByteBuffer.allocate(1), end - 1);
        }
        try (Arena arena = Arena.ofConfined()) {
            Advice.COLLAPSE.give(map(path, bytes & -HUGE_PAGE_BYTES, arena));
        }
    }

    /** To read, at the start of a huge page, which Java can't ask for. */
    @SuppressWarnings("restricted")
    static MemorySegment map(Path path, long bytes, Arena arena) throws IOException {
        long roomBytes = bytes + HUGE_PAGE_BYTES;
        long room;
        long start = -1;
        try (Arena name = Arena.ofConfined()) {
            room = (long) MMAP.invokeExact(0L, roomBytes, NO_ACCESS, PRIVATE_AND_ANONYMOUS, -1, 0L);
            if (room != -1) {
                int descriptor = (int) OPEN.invokeExact(name.allocateFrom(path.toString()), 0);
                long aligned = (room + HUGE_PAGE_BYTES) & -HUGE_PAGE_BYTES;
                start = (long) MMAP.invokeExact(aligned, bytes, READ, SHARED_AND_FIXED, descriptor, 0L);
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IOException("a call of the C library failed for " + path, e);
        }
        if (start == -1) {
            unmap(room, room + roomBytes);
            throw new IOException(path + " can't be mapped");
        }
        unmap(room, start);
        unmap(start + Advice.wholePages(bytes), room + roomBytes);
        return MemorySegment.ofAddress(start)
                .reinterpret(bytes, arena, file -> unmap(file.address(), file.address() + bytes))
                .asReadOnly();
    }

    /** Linux declines a range that is empty or starts at -1. */
    private static void unmap(long from, long to) {
        try {
            int _ = (int) MUNMAP.invokeExact(from, to - from);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
