package almanac.format.keyed;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Where a file is that isn't on the heap. Any thread. */
public interface Pages {
    /** If so, a reader asks for all that it needs, and waits for each stretch before it reads that. */
    boolean isOnDisk();

    /** That of a keyed data file, if the node has one in memory. */
    @Nullable
    Outline outline();

    /** Has the disk start on a stretch of a file, and doesn't wait. */
    void request(MemorySegment file, long offset, int length);

    /** Waits for a stretch where no other thread has to. A page fault in Java code holds up the collector, and so all threads. */
    void await(MemorySegment file, long offset, int length);
}
