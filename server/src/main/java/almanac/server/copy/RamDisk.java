package almanac.server.copy;

import static almanac.server.copy.AddressSpace.HUGE_PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Path;

/**
 * Gives a RAM disk's files the huge pages that a disk's cache gets by itself. They take a third of the time to fill, and
 * spare lookups their TLB misses. See journal/main-job.md.
 */
public final class RamDisk {
    private RamDisk() {}

    static boolean is(FileStore disk) {
        return disk.type().equals("tmpfs");
    }

    /**
     * For a new file that is about to get so many bytes. Linux joins only stretches that already have a page.
     *
     * @return how many of its first bytes are sure to have their pages now
     */
    static long takeHugePages(Path path, FileChannel file, long bytes) throws IOException {
        long wholeBytes = bytes & -HUGE_PAGE_BYTES;
        if (wholeBytes == 0) {
            return 0;
        }
        for (long end = HUGE_PAGE_BYTES; end <= bytes; end += HUGE_PAGE_BYTES) {
            file.write(ByteBuffer.allocate(1), end - 1);
        }
        try (Arena arena = Arena.ofConfined()) {
            return Advice.COLLAPSE.give(map(path, wholeBytes, arena), 0, wholeBytes) ? wholeBytes : 0;
        }
    }

    /** Gives pages to a range of a file that may be in use, and huge ones if it can. The range must consist of whole huge pages. */
    public static void joinPages(Path path, long offset, long bytes) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment range = map(path, offset, bytes, arena);
            for (long at = 0; at < bytes; at += HUGE_PAGE_BYTES) {
                var _ = Advice.POPULATE_TO_READ.give(range, at, 1);
            }
            if (!Advice.COLLAPSE.give(range, 0, bytes)) {
                var _ = Advice.POPULATE_TO_READ.give(range, 0, bytes);
            }
        }
    }

    static MemorySegment map(Path path, long bytes, Arena arena) throws IOException {
        return map(path, 0, bytes, arena);
    }

    /** To read, at the start of a huge page, which Java can't ask for. */
    @SuppressWarnings("restricted")
    private static MemorySegment map(Path path, long offset, long bytes, Arena arena) throws IOException {
        long start = AddressSpace.reserve(bytes, 0, false);
        try {
            AddressSpace.mapOver(start, bytes, path, offset, () -> true);
        } catch (IOException e) {
            AddressSpace.unmap(start, bytes);
            throw e;
        }
        return MemorySegment.ofAddress(start)
                .reinterpret(bytes, arena, _ -> AddressSpace.unmap(start, bytes))
                .asReadOnly();
    }
}
