package almanac.engine.port;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The memory that a node has for its {@link MappedFiles}. Any thread. */
public interface FileMemory {
    /** Whether the mapped files are more than fit, so that any of their pages may be gone. */
    boolean isScarce();

    /** The most that should be {@link #hold held}, with what is held now. */
    long holdableBytes();

    /** Whether the file was brought into memory when it was mapped. */
    boolean cameLoaded(MemorySegment file);

    /** Reads files into the system's cache. */
    CompletableFuture<?> load(List<MemorySegment> files);

    /**
     * Moves files to memory that the system can't take away. They keep their addresses, so their readers notice nothing.
     * Unless it fails, it is matched by one {@link #letGo}.
     */
    CompletableFuture<?> hold(List<MemorySegment> files);

    /** The files may have been released meanwhile. */
    void letGo(List<MemorySegment> files);

    /**
     * Copies what was {@linkplain MappedFiles#spill spilled} to such memory, where it stays readable for as long as it is reachable.
     * Unless it fails, it is matched by one {@link #letGoOfCopy}.
     *
     * @param isNew whether it was written just now, so that a little can be read on this thread
     */
    CompletableFuture<MemorySegment> holdCopy(MemorySegment spilled, boolean isNew);

    /** The same for bytes on the heap. */
    MemorySegment holdCopy(byte[] bytes);

    void letGoOfCopy(MemorySegment copy);

    /** As {@link almanac.format.keyed.Pages#request}. */
    void request(MemorySegment file, long offset, int length);

    /** As {@link almanac.format.keyed.Pages#await}. */
    void await(MemorySegment file, long offset, int length);

    RowCache rows();
}
