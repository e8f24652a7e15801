package almanac.engine.port;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The memory that a node has for its {@link MappedFiles}. Any thread. */
public interface FileMemory {
    /** Files in memory that the system can't take away. */
    interface Held {
        List<MemorySegment> files();

        /** Reading them may throw {@link IllegalStateException} from now on. */
        void release();
    }

    /** Whether the mapped files are more than fit, so that any of their pages may be gone. */
    boolean isScarce();

    /** The most that should be {@link #hold held}, with what is held now. */
    long holdableBytes();

    /** Whether the file was brought into memory when it was mapped. */
    boolean cameLoaded(MemorySegment file);

    /** Reads files into the system's cache. */
    CompletableFuture<?> load(List<MemorySegment> files);

    CompletableFuture<Held> hold(List<MemorySegment> files);

    /** Has the disk start on a stretch of a file, and doesn't wait. */
    void request(MemorySegment file, long offset, int length);

    /** Waits for a stretch where no other thread has to. A page fault in Java code holds up the collector, and so all threads. */
    void await(MemorySegment file, long offset, int length);
}
