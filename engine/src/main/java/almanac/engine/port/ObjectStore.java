package almanac.engine.port;

import almanac.format.bytes.BufferList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Immutable named objects, narrow enough for S3 to stand behind it. Names match {@code [a-z0-9][a-z0-9/-]*} and have at
 * most 128 characters. An object has at most 1 GiB.
 *
 * <p>Futures fail with {@code AlmanacException} ({@code UNAVAILABLE} or {@code STORAGE_FULL}), or with {@link
 * MissingObjectException}. Nobody changes an array after handing it over.
 */
public interface ObjectStore {
    /** The detail of an {@code UNAVAILABLE} for which every node has answered, and only corrupt copies were found. */
    String ALL_CORRUPT = "all_copies_corrupt";

    /** Work in the {@code PROMPT} lane never waits behind {@code BULK} work. */
    enum Lane {
        PROMPT,
        BULK
    }

    /** Why a put may use the last of a full store's room, which is kept from edits: no room comes free without it. */
    enum Relief {
        /** It takes a table out of old segments. There may be many, so it leaves room for the other kinds. */
        RELOCATION,
        /** It saves what a purge keeps of a table or a segment. That may be large, so it leaves room for the last kind. */
        REWRITE,
        /** It commits the end of some data, and is small. */
        REMOVAL
    }

    record Listed(String name, long length) {}

    /** Takes consecutive pieces of an object. It may block, and must not keep the buffer. */
    interface Sink {
        void accept(long position, ByteBuffer piece);
    }

    /**
     * Completes once the object survives the loss of any one machine, and a power cut of all. After a failure the
     * object may or may not exist. If the name is taken, either content may stay, and is then just as durable.
     */
    CompletableFuture<Void> put(String name, byte[] content, Lane lane);

    /**
     * A bulk put of an object that is never compressed, without joining its pieces first. The result says whether the store has
     * finished reading them, so that their arrays may be used again.
     */
    default CompletableFuture<Boolean> putInPieces(String name, BufferList content) {
        return put(name, content.joined(), Lane.BULK).thenApply(_ -> true);
    }

    /** The index of the name under which a large object would now be saved soonest. It is only a guess, and any name will do. */
    default int quickestOf(List<String> names, int bytes) {
        return 0;
    }

    /** A bulk put for which room is kept, if the store can keep any. */
    default CompletableFuture<Void> putToFreeRoom(String name, byte[] content, Relief relief) {
        return put(name, content, Lane.BULK);
    }

    /** Exactly the bytes that were put, never corrupt ones. Small gets made close together may travel as one. */
    CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane);

    /** Reads a whole object in the bulk lane. After a replica fails, the sink may see a position again. */
    CompletableFuture<Void> stream(String name, long length, Sink sink);

    /** Ends as a {@link #stream} would, but the bytes needn't come here. They are all read after this call has begun. */
    default CompletableFuture<Void> check(String name, long length) {
        return stream(name, length, (_, _) -> {});
    }

    /**
     * Up to {@code limit} objects with the prefix whose names sort after {@code after}, in order; none at the end. It
     * omits no object that was put before the call and not deleted. It may show failed puts and deleted objects.
     */
    CompletableFuture<List<Listed>> list(String prefix, String after, int limit);

    /** Missing objects are no error. A replica that was away may bring an object back, to be deleted again. */
    CompletableFuture<Void> delete(List<String> names);

    /** False when the disks are so full that what is left should be kept for edits. Answers from recent knowledge. */
    boolean hasRoomForUploads();

    /** Whether each request is slow and billed, so that it pays to ask another node or to keep more. */
    default boolean isDear() {
        return false;
    }

    /** Null for a bucket. */
    default @Nullable StoreNodes nodes() {
        return null;
    }

    /** False when this node can't reach enough of the store for every put. Answers from recent knowledge. */
    default boolean seemsWritable() {
        return true;
    }
}
