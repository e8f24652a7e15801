package almanac.engine.history;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Workspace;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rule.MergeLog;
import almanac.format.rule.Trace;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Trail;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The {@linkplain MergeLog.Piece pieces} of long logs, in one compaction of a trail. Each has a key of its own, made of its
 * row's key and its version, so that those of one row spread over all slices. Tasks only.
 */
public final class LogPieces {
    private static final int PIECES_PER_SLICE = 8;

    private final Node node;
    private final List<Layer> stored;
    private final KeyHash hash;
    private final long needlessThrough;

    /** For the key of each piece that is yet to be written, that of its row. */
    private final NavigableMap<Key, Key> unwritten = new TreeMap<>();

    private long freshBytes;
    private long mostBytesOfARow;

    LogPieces(Node node, List<Layer> stored, KeyHash hash, long needlessThrough) {
        this.node = node;
        this.stored = stored;
        this.hash = hash;
        this.needlessThrough = needlessThrough;
    }

    /** A piece that the key's trace in that table lists. */
    public static Trace read(Node node, Table table, Key key, MergeLog.Piece piece, Lane lane) {
        Key own = keyOf(table.hash(), key, piece.version());
        List<Run> runs = table.lineage().trail().runs();
        Value found =
                node.layers().find(Trail.piecesOf(runs), List.of(own), lane).get(own);
        return node.compute(() -> Trace.decode(requireNonNull(found, "the trail lacks a piece"), runs.getLast()));
    }

    /** What is left of a trace. Its new pieces belong in other partitions, so they are only noted. Any one thread. */
    Trace cut(Key key, Trace whole) {
        long before = freshBytes;
        Trace left = cutInto(key, whole, (own, piece) -> {
            unwritten.put(own, key);
            freshBytes += own.bytes().length + piece.encode().bytes().length;
        });
        mostBytesOfARow = Math.max(mostBytesOfARow, freshBytes - before);
        return left;
    }

    /**
     * The new pieces, and the stored ones that are still needed.
     *
     * @param again reads a key's trace as it was before the cut
     */
    Run write(Function<Key, Trace> again, Supplier<ObjectWriter> objects) {
        long bytes = freshBytes
                + stored.stream().mapToLong(layer -> layer.files().bytes()).sum();
        if (bytes == 0) {
            return new Run(FileSet.EMPTY, FileSet.EMPTY, 0);
        }
        int sliceBytes = node.sizes().sliceBytes();
        int bits = Math.max(Slice.bitsFor(stored, sliceBytes), Slice.bitsToSplit(bytes, sliceBytes));
        int partitionBits = Math.min(bits, Slice.bitsToSplit(bytes, node.sizes().runFileBytes() / 4));
        long heldBytes = Workspace.PARTITION_COPIES * (bytes >> partitionBits) + Traces.HEAP_FACTOR * mostBytesOfARow;
        RunWriter output = new RunWriter(node, objects, hash, partitionBits);
        for (Slice partition : Slice.ALL.split(partitionBits)) {
            node.workspace().run("(trails)", heldBytes, () -> {
                Map<Key, Value> pieces = takeFresh(partition, again);
                partition.split(bits).forEach(slice -> addStored(slice, pieces));
                RunBuffer records = new RunBuffer();
                node.compute(() -> {
                    pieces.forEach(records::add);
                    return true;
                });
                output.add(partition.index(), records);
            });
        }
        return output.finish();
    }

    /** The partitions come in order. */
    private Map<Key, Value> takeFresh(Slice partition, Function<Key, Trace> again) {
        Set<Key> rows = new TreeSet<>();
        while (!unwritten.isEmpty() && partition.holds(unwritten.firstKey().hash())) {
            rows.add(unwritten.pollFirstEntry().getValue());
        }
        Map<Key, Value> pieces = new TreeMap<>();
        for (Key key : rows) {
            Trace whole = again.apply(key);
            node.compute(() -> cutInto(key, whole, (own, piece) -> {
                if (partition.holds(own.hash())) {
                    pieces.put(own, piece.encode());
                }
            }));
        }
        return pieces;
    }

    private void addStored(Slice slice, Map<Key, Value> pieces) {
        MergeCursor cursor = node.layers().open(stored, hash, slice, Lane.BULK);
        node.compute(() -> {
            while (cursor.next()) {
                if (cursor.version() > needlessThrough) {
                    pieces.put(cursor.key(), cursor.value());
                }
            }
            return true;
        });
    }

    private Trace cutInto(Key key, Trace whole, BiConsumer<Key, Trace> pieces) {
        return whole.loggedAfter(needlessThrough)
                .cut(
                        node.sizes().sliceBytes() / PIECES_PER_SLICE,
                        piece -> pieces.accept(keyOf(hash, key, piece.mergedAt()), piece));
    }

    private static Key keyOf(KeyHash hash, Key row, long version) {
        return Key.of(hash, new Encoder().bytes(row.bytes()).number(version).toBytes());
    }
}
