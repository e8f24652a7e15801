package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.rewrite.Replacement;
import almanac.engine.task.Tasks;
import almanac.format.Cells;
import almanac.format.Key;
import almanac.format.Layer;
import almanac.format.MergeCursor;
import almanac.format.Schema;
import almanac.format.Slice;
import almanac.format.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a dry run found: how many rows the table would have added, changed and removed, and some of each. */
public record Preview(long added, long changed, long removed, List<Sample> samples) {
    private static final int SAMPLES_OF_EACH = 10;
    private static final int MAX_SAMPLE_BYTES = 4096;

    /** Rows by column name. An added row has no {@code before}, and a removed one no {@code after}. */
    public record Sample(
            String key,
            @Nullable Map<String, String> before,
            @Nullable Map<String, String> after) {}

    /** Compares a table with the layers that would take its place. */
    static Preview compare(Node node, Table table, Replacement replacement, List<Layer> after) {
        Schema schema = replacement.schema();
        List<Layer> before = table.layers();
        long sliceBytes = node.sizes().sliceBytes();
        int bits = Math.max(Slice.bitsFor(before, sliceBytes), Slice.bitsFor(after, sliceBytes));
        Tally total = new Tally(table.exists() ? table.schema().renamed(replacement.renames()) : schema, schema);
        Tasks.forEach(node.scheduler(), 1 << bits, 8, index -> {
            Slice slice = new Slice(bits, index);
            MergeCursor left = node.layers().open(before, table.hash(), slice, ObjectStore.Lane.BULK);
            MergeCursor right = node.layers().open(after, table.hash(), slice, ObjectStore.Lane.BULK);
            total.add(node.compute(() -> new Tally(total.from, total.to).join(left, right)));
        });
        return new Preview(total.counts[0], total.counts[1], total.counts[2], total.samples());
    }

    /** Counts and samples, in the order added, changed, removed. */
    private static final class Tally {
        final Schema from;
        final Schema to;
        final boolean sameColumns;
        final long[] counts = new long[3];
        final List<List<Sample>> samples = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

        Tally(Schema from, Schema to) {
            this.from = from;
            this.to = to;
            this.sameColumns = from.equals(to);
        }

        Tally join(MergeCursor left, MergeCursor right) {
            Key before = left.nextRow() ? left.key() : null;
            Key after = right.nextRow() ? right.key() : null;
            while (before != null || after != null) {
                int order = before == null ? 1 : after == null ? -1 : before.compareTo(after);
                note(
                        requireNonNull(order <= 0 ? before : after),
                        order <= 0 ? left.cells() : null,
                        order >= 0 ? right.cells() : null);
                if (order <= 0) {
                    before = left.nextRow() ? left.key() : null;
                }
                if (order >= 0) {
                    after = right.nextRow() ? right.key() : null;
                }
            }
            return this;
        }

        void add(Tally other) {
            for (int kind = 0; kind < counts.length; kind++) {
                counts[kind] += other.counts[kind];
                List<Sample> own = samples.get(kind);
                own.addAll(other.samples.get(kind).stream()
                        .limit(SAMPLES_OF_EACH - own.size())
                        .toList());
            }
        }

        List<Sample> samples() {
            return samples.stream().flatMap(List::stream).toList();
        }

        private void note(Key key, byte @Nullable [] before, byte @Nullable [] after) {
            if (before != null && after != null && areAlike(before, after)) {
                return;
            }
            int kind = before == null ? 0 : after == null ? 2 : 1;
            counts[kind]++;
            int bytes = (before == null ? 0 : before.length) + (after == null ? 0 : after.length);
            if (samples.get(kind).size() < SAMPLES_OF_EACH && bytes <= MAX_SAMPLE_BYTES) {
                samples.get(kind).add(new Sample(key.text(), named(from, key, before), named(to, key, after)));
            }
        }

        /** A table that was made while the file arrived may have the same columns in another order. */
        private boolean areAlike(byte[] before, byte[] after) {
            if (sameColumns || !from.hasShapeOf(to)) {
                return sameColumns && Arrays.equals(before, after);
            }
            List<String> cells = Cells.decode(before);
            return to.cellNames().stream()
                    .map(name -> cells.get(Schema.indexOf(from.cellNames(), name)))
                    .toList()
                    .equals(Cells.decode(after));
        }

        private static @Nullable Map<String, String> named(Schema schema, Key key, byte @Nullable [] cells) {
            return cells == null ? null : schema.named(key.text(), Cells.decode(cells));
        }
    }
}
