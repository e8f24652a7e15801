package almanac.engine.history;

import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.Deed;
import almanac.engine.storage.Label;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowFile;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Saves files as objects of one owner, a claim or an upload. */
public final class ObjectWriter {
    /** Even if half of the store nodes are slow, one of so many names avoids them 255 times in 256. */
    private static final int CHOICES = 8;

    private final Node node;
    private final long owner;
    private @Nullable Label unsavedLabel;
    private @Nullable Deed unsavedDeed;
    private long sequence;
    private boolean freesRoom;
    private long runBytes;

    /** Writers that share an owner have different epochs. */
    public ObjectWriter(Node node, long owner, int epoch) {
        this.node = node;
        this.owner = owner;
        this.sequence = (long) epoch << 32;
    }

    /** For one of the attempts at a part, which have no order. */
    public static ObjectWriter atRandom(Node node, long owner) {
        ObjectWriter writer = new ObjectWriter(node, owner, 0);
        writer.sequence = Ids.next(node.scheduler());
        return writer;
    }

    /** A writer of runs needs one. */
    public ObjectWriter labelled(Label label) {
        unsavedLabel = label;
        return of(label.table());
    }

    /** A writer of data files needs this, or a label. */
    public ObjectWriter of(TableName table) {
        unsavedDeed = new Deed(table);
        return this;
    }

    /** For a purge, which must go on in a full store. */
    public ObjectWriter freeingRoom() {
        freesRoom = true;
        return this;
    }

    public FileRef save(Address.Kind kind, FileRef inline) {
        return save(new Address.Stored(kind, owner, sequence++), inline);
    }

    /** See {@link ObjectNames#isDifference}. */
    FileRef saveDifference(FileRef inline) {
        return save(new Address.Stored(Address.Kind.RUN, owner, sequence++ | ObjectNames.DIFFERENCE_BIT), inline);
    }

    /** Saves the frames as a row file, and takes them over: nobody may read them after this call. */
    public FileRef save(RowFile.Frames frames) {
        RowFile.Sealed file = node.await(node.scheduler().compute(() -> RowFile.sealInPlace(frames)));
        introduce(Address.Kind.BASE);
        Address.Stored address = quickestAddress(file.bytes().length());
        String name = ObjectNames.of(address);
        try {
            if (node.await(node.store().putInPieces(name, file.bytes()))) {
                frames.release();
            }
        } catch (AlmanacException e) {
            putAfter(e, address.kind(), name, file.bytes()::joined);
        }
        return file.at(address);
    }

    /** An object's name decides which store nodes hold it. So choosing among a few keeps an upload from waiting for the slow ones. */
    private Address.Stored quickestAddress(int bytes) {
        List<String> names = LongStream.range(0, CHOICES)
                .mapToObj(step -> ObjectNames.of(new Address.Stored(Address.Kind.BASE, owner, sequence + step)))
                .toList();
        sequence += node.store().quickestOf(names, bytes);
        return new Address.Stored(Address.Kind.BASE, owner, sequence++);
    }

    private FileRef save(Address.Stored address, FileRef inline) {
        introduce(address.kind());
        put(address.kind(), ObjectNames.of(address), inline.inlineBytes());
        runBytes += address.kind() == Address.Kind.RUN ? inline.length() : 0;
        return inline.at(address);
    }

    /** Of the runs that it has saved. */
    public long runBytes() {
        return runBytes;
    }

    /** Saves what must be in the store before the first object of that kind. */
    private void introduce(Address.Kind kind) {
        if (kind == Address.Kind.RUN && unsavedLabel != null) {
            put(kind, Label.nameOf(owner), Cbor.encode(unsavedLabel));
            unsavedLabel = null;
        }
        if (kind == Address.Kind.BASE && unsavedDeed != null) {
            put(kind, Deed.nameOf(owner), Cbor.encode(unsavedDeed));
            unsavedDeed = null;
        }
    }

    private void put(Address.Kind kind, String name, byte[] bytes) {
        try {
            node.await(node.store().put(name, bytes, ObjectStore.Lane.BULK));
        } catch (AlmanacException e) {
            putAfter(e, kind, name, () -> bytes);
        }
    }

    /** Throws the failure of a bulk put, unless a full store keeps room for this object. */
    private void putAfter(AlmanacException failure, Address.Kind kind, String name, Supplier<byte[]> bytes) {
        if (failure.code() != ErrorCode.STORAGE_FULL || (kind != Address.Kind.RUN && !freesRoom)) {
            throw failure;
        }
        // Edits and undo depend on runs, so these may use the room that is kept for edits.
        node.await(
                freesRoom
                        ? node.store().putToFreeRoom(name, bytes.get(), ObjectStore.Relief.REWRITE)
                        : node.store().put(name, bytes.get(), ObjectStore.Lane.PROMPT));
    }
}
