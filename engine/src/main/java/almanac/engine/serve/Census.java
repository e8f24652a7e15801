package almanac.engine.serve;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.cluster.Call;
import almanac.engine.task.Tasks;
import almanac.format.Key;
import almanac.format.KeyHash;
import almanac.format.KeyedFile;
import almanac.format.Layer;
import almanac.format.MergeCursor;
import almanac.format.OpenLayer;
import almanac.format.Slice;
import almanac.format.TableView;
import almanac.format.Value;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Counts and checks a copy's rows, away from the edit path and only when someone asks. */
public final class Census {
    public enum Depth {
        VERSION,
        ROWS,
        /** Reads the whole copy. */
        DIGEST
    }

    /** Asks a serving node about its copy, once that has reached a version or {@code waitMillis} are up. */
    @JsonTypeName("count-rows")
    public record Ask(TableName table, long version, long waitMillis, Depth depth) implements Call<Report> {
        @Override
        public Class<Report> replyType() {
            return Report.class;
        }
    }

    /** What wasn't asked for is 0, and so is the version of a copy that isn't loaded. */
    public record Report(long version, long rows, long digest) {}

    private final Node node;
    private final Copies copies;

    Census(Node node, Copies copies) {
        this.node = node;
        this.copies = copies;
    }

    /** The rows of a table, and a sum of their hashes, whichever way its slices are read. */
    public static Report digest(Node node, long version, int bits, Function<Slice, Supplier<MergeCursor>> open) {
        long[] total = new long[2];
        Tasks.forEach(node.scheduler(), 1 << bits, 2, index -> {
            Supplier<MergeCursor> cursor = open.apply(new Slice(bits, index));
            Report slice = node.compute(() -> digest(cursor.get()));
            total[0] += slice.rows();
            total[1] += slice.digest();
        });
        return new Report(version, total[0], total[1]);
    }

    Report answer(Ask ask) {
        Copy copy = copies.await(ask.table(), ask.version(), ask.waitMillis());
        TableView view = copy == null ? null : copy.view;
        if (copy == null || view == null || ask.depth() == Depth.VERSION) {
            return new Report(view == null ? 0 : view.version(), 0, 0);
        }
        List<OpenLayer> layers = view.layers();
        return copies.keepingFiles(
                copy,
                view,
                () -> ask.depth() == Depth.ROWS
                        ? new Report(view.version(), count(copy, view.hash(), layers), 0)
                        : digest(
                                node,
                                view.version(),
                                bitsFor(layers),
                                slice -> () -> cursor(layers, view.hash(), slice)));
    }

    /** What a layer adds depends only on the rows below it, which no compaction changes; so each is counted once. */
    private long count(Copy copy, KeyHash hash, List<OpenLayer> layers) {
        long baseVersion = copy.base.version();
        // Runs outlive a replace, and then lie over other rows.
        Map<KeyedFile, Long> known = baseVersion == copy.countedBase ? copy.rowsAdded : Map.of();
        Map<KeyedFile, Long> added = node.compute(() -> {
            Map<KeyedFile, Long> counts = new HashMap<>();
            for (int index = 0; index < layers.size(); index++) {
                OpenLayer layer = layers.get(index);
                Long count = known.get(layer.files()[0]);
                counts.put(
                        layer.files()[0],
                        count != null ? count : added(layer, layers.subList(index + 1, layers.size()), hash));
            }
            return counts;
        });
        copy.rowsAdded = added;
        copy.countedBase = baseVersion;
        return added.values().stream().mapToLong(Long::longValue).sum();
    }

    private long added(OpenLayer layer, List<OpenLayer> below, KeyHash hash) {
        if (below.isEmpty() && layer.kind().isOfFile()) {
            return Arrays.stream(layer.files())
                    .mapToLong(file -> file.layout().rows())
                    .sum();
        }
        List<OpenLayer> file =
                below.stream().filter(under -> under.kind().isOfFile()).toList();
        long added = 0;
        for (Slice slice : Slice.ALL.split(bitsFor(List.of(layer)))) {
            for (MergeCursor at = cursor(List.of(layer), hash, slice); at.next(); ) {
                Key key = at.key();
                added += (isRow(at.value(), file, key) ? 1 : 0) - (holdsRow(below, file, key) ? 1 : 0);
            }
        }
        return added;
    }

    private static boolean isRow(Value value, List<OpenLayer> file, Key key) {
        return value.needsFile() ? holdsRow(file, file, key) : value.kind() != Layer.Kind.DELETES;
    }

    private static boolean holdsRow(List<OpenLayer> layers, List<OpenLayer> file, Key key) {
        for (OpenLayer layer : layers) {
            byte[] value = layer.fileFor(key.hash()).get(key.hash(), key.bytes());
            if (value != null) {
                return isRow(new Value(layer.kind(), value), file, key);
            }
        }
        return false;
    }

    private int bitsFor(List<OpenLayer> layers) {
        long bytes = 0;
        int bits = 0;
        for (OpenLayer layer : layers) {
            bytes += Arrays.stream(layer.files())
                    .mapToLong(file -> file.bytes().byteSize())
                    .sum();
            bits = Math.max(bits, Integer.numberOfTrailingZeros(layer.files().length));
        }
        return Math.max(bits, Slice.bitsToSplit(bytes, node.sizes().sliceBytes()));
    }

    private static MergeCursor cursor(List<OpenLayer> layers, KeyHash hash, Slice slice) {
        return new MergeCursor(
                layers.stream().map(layer -> layer.fragment(slice)).toList(), hash, slice);
    }

    private static Report digest(MergeCursor cursor) {
        KeyHash cellHash = new KeyHash(0);
        long rows = 0;
        long digest = 0;
        for (; cursor.nextRow(); rows++) {
            digest += (cursor.hash() | 1) * (cellHash.of(cursor.cells()) | 1);
        }
        return new Report(0, rows, digest);
    }
}
