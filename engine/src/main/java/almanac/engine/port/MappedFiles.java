package almanac.engine.port;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.format.bytes.Output;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A serving node's or a builder's own copies of large files. They outlast a restart, which makes each one a checkpoint. */
public interface MappedFiles {
    /**
     * How a file comes to this node.
     *
     * @param neighbours serving nodes to try in turn before the store, which spares it
     * @param passedOn whether other serving nodes are likely to ask this one for it
     * @param gateway in a remote zone, the node that fetches it for all there. It may be this one
     */
    record Route(
            List<String> neighbours,
            boolean passedOn,
            @Nullable String gateway) {
        public static final Route STORE = new Route(List.of(), false);

        public Route(List<String> neighbours, boolean passedOn) {
            this(neighbours, passedOn, null);
        }
    }

    /**
     * Maps the local copy of a file that is an object of its own, first downloading it unless a sound one is there. Of a file that an
     * earlier process left, only the ends are checked, since each read checks its own bytes. If it is opened again, all of it is.
     * It takes as long as the download does. A file isn't opened again before its release.
     */
    CompletableFuture<KeyedFile> open(FileRef file, Route route);

    /** Whether an earlier process left a file of that name, which this one has yet to open. Any thread. */
    boolean wasLeft(FileRef file);

    /** As {@link #open}, for a row file. One of an earlier release is kept {@link RowFile#upgrade upgraded}. */
    CompletableFuture<MemorySegment> openRows(FileRef file, KeyHash hash, Route route);

    /**
     * Writes a file that this node works out for itself, on another thread, and maps it. Its name is like an object's, and
     * isn't used again before its release.
     */
    CompletableFuture<MemorySegment> make(String name, long expectedBytes, Consumer<Output> content);

    /** As {@link #make}, for a file that those serving nodes make alike. It may come from one of them instead. */
    CompletableFuture<MemorySegment> makeWith(
            List<String> partners, String name, long expectedBytes, Consumer<Output> content);

    /** Maps what {@link #make} once wrote under that name. Fails, with nothing to release, unless it passes as for {@link #open}. */
    default CompletableFuture<MemorySegment> find(String name) {
        return find(name, List.of(), 0);
    }

    /** As {@link #find}, and failing that fetches it from the first of these serving nodes that has {@link #makeWith made} it. */
    CompletableFuture<MemorySegment> find(String name, List<String> neighbours, long expectedBytes);

    /** As {@link #release(FileRef)}, for a file that was made or found. */
    void release(String name);

    /**
     * Moves bytes from the heap to the disk, without a mapping of their own. They stay readable for as long as the segment
     * or a slice of it is reachable, and don't outlast the process. Any thread.
     */
    CompletableFuture<MemorySegment> spill(byte[] bytes);

    long usableBytes();

    DiskWaits waits();

    FileMemory memory();

    Shelf shelf();

    /** False while the disk fails, and for a while after. Any thread. */
    boolean isSound();

    /** Whether more files of this size in all would fit. */
    CompletableFuture<Boolean> hasRoomFor(long bytes);

    /** How opening or making a file fails for want of room. Another node may have some. */
    static AlmanacException full(String message) {
        return ErrorCode.UNAVAILABLE.because(message).with("disk", "full");
    }

    static boolean isFull(Throwable failure) {
        return AlmanacException.unwrap(failure) instanceof AlmanacException e
                && e.problem().details().containsKey("disk");
    }

    /** Soon after, reading it throws {@link IllegalStateException}, and it is deleted unless it has been opened again. */
    void release(FileRef file);

    /** Deletes what an earlier process left and this one hasn't opened. */
    void deleteLeftovers();
}
