package almanac.engine.upload;

import almanac.engine.Node;
import almanac.engine.Problem;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.ObjectWriter;
import almanac.engine.storage.RunWriter;
import almanac.format.Cells;
import almanac.format.Commit;
import almanac.format.Entry;
import almanac.format.Fate;
import almanac.format.Key;
import almanac.format.Layer;
import almanac.format.MergeCursor;
import almanac.format.RebaseRule;
import almanac.format.Run;
import almanac.format.Schema;
import almanac.format.Slice;
import almanac.format.Table;
import almanac.format.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link RebaseRule} to a table's edits, in rounds. The builder's first round takes all that there are; each
 * later one only those committed meanwhile, so that the last, which the committer does, is short.
 */
public final class Rebaser {
    private final Node node;
    private final Upload upload;
    private final Schema schema;
    private final Function<Slice, List<Layer>> uploaded;
    private final int sliceBytes;
    private final @Nullable Supplier<ObjectWriter> objects;
    private final Lane lane;

    /** The committer gives no {@code objects}: its output goes into the pack. */
    public Rebaser(Node node, Upload upload, Replacement replacement, @Nullable Supplier<ObjectWriter> objects) {
        this(
                node,
                upload,
                replacement.schema(),
                _ -> replacement.layers(),
                node.sizes().sliceBytes(),
                objects);
    }

    /** Keeps pace with the files as they are saved. Its slices are small, so that little is left after the last file. */
    Rebaser(Node node, Upload upload, Schema schema, GrowingBase base, Supplier<ObjectWriter> objects) {
        this(node, upload, schema, base::layersFor, node.sizes().sliceBytes() / 8, objects);
    }

    private Rebaser(
            Node node,
            Upload upload,
            Schema schema,
            Function<Slice, List<Layer>> uploaded,
            int sliceBytes,
            @Nullable Supplier<ObjectWriter> objects) {
        this.node = node;
        this.upload = upload;
        this.schema = schema;
        this.uploaded = uploaded;
        this.sliceBytes = sliceBytes;
        this.objects = objects;
        this.lane = objects == null ? Lane.PROMPT : Lane.BULK;
    }

    /** Extends the work so far to the table's version. Throws the upload's refusal if there is one. */
    public Rebased advance(Table table, Rebased soFar) {
        upload.check(table);
        upload.checkColumns(table, schema);
        List<Run> runs = new ArrayList<>(table.snapshot().edits());
        runs.removeIf(run -> run.newest() <= soFar.through());
        if (runs.isEmpty()) {
            return soFar.and(table.version(), Commit.NO_CHANGE, Commit.NO_CHANGE, soFar.counts());
        }
        List<Layer> layers = Run.layers(runs);
        int bits = Slice.bitsFor(layers, sliceBytes);
        Round round = new Round(table, soFar, Run.bytes(runs), bits);
        for (int index = 0; index < 1 << bits; index++) {
            Slice slice = new Slice(bits, index);
            round.rebase(node.layers().open(layers, table.hash(), slice, lane), slice);
            round.edits.endSlice(slice);
            round.report.endSlice(slice);
        }
        return soFar.and(table.version(), round.edits.finish(), round.report.finish(), round.counts);
    }

    private final class Round {
        final Table table;
        final Rebased soFar;
        final RebaseRule rule;
        final RunWriter edits;
        final RunWriter report;
        Rebased.Counts counts;

        Round(Table table, Rebased soFar, long bytes, int sliceBits) {
            this.table = table;
            this.soFar = soFar;
            this.rule = new RebaseRule(table.schema(), schema, upload.base(), upload.overwrite());
            this.edits = new RunWriter(node, objects, bytes, sliceBits);
            this.report = new RunWriter(node, objects, bytes, sliceBits);
            this.counts = soFar.counts();
        }

        void rebase(MergeCursor cursor, Slice slice) {
            Map<Key, Entry> entries = node.compute(() -> newEntries(cursor));
            var oldRows = find(Table.layers(List.of(), table.base().files()), entries, rule::needsOld);
            var freshRows = find(uploaded.apply(slice), entries, rule::needsFresh);
            var earlierFates = find(Run.layers(soFar.report()), entries, _ -> true);
            Map<Key, Value> old = node.await(oldRows);
            Map<Key, Value> fresh = node.await(freshRows);
            Collection<Value> counted = node.await(earlierFates).values();
            counts = node.compute(() -> {
                Rebased.Counts total = counts;
                for (Value fate : counted) {
                    total = total.plus(Fate.decode(fate), -1);
                }
                for (Map.Entry<Key, Entry> entry : entries.entrySet()) {
                    Key key = entry.getKey();
                    total = total.plus(apply(key, entry.getValue(), old.get(key), fresh.get(key)), 1);
                }
                return total;
            });
        }

        private Map<Key, Entry> newEntries(MergeCursor cursor) {
            Map<Key, Entry> entries = new LinkedHashMap<>();
            while (cursor.next()) {
                if (cursor.version() > soFar.through()) {
                    entries.put(
                            cursor.key(), cursor.value().entry(table.schema().cellCount()));
                }
            }
            return entries;
        }

        private CompletableFuture<Map<Key, Value>> find(
                List<Layer> layers, Map<Key, Entry> entries, Predicate<Entry> wanted) {
            List<Key> keys = new ArrayList<>();
            entries.forEach((key, entry) -> {
                if (wanted.test(entry)) {
                    keys.add(key);
                }
            });
            return node.scheduler().spawn(() -> node.layers().find(layers, keys, lane));
        }

        private Fate apply(Key key, Entry now, @Nullable Value old, @Nullable Value fresh) {
            RebaseRule.Result result = rule.apply(now, cells(old), cells(fresh));
            if (result.lostColumn() != null) {
                throw Upload.conflict(
                        table,
                        "An edit of row " + Problem.quote(key.text()) + " wrote the column "
                                + Problem.quote(result.lostColumn())
                                + ", which would be removed. Keep the column, or give up"
                                + " the edits made so far with overwrite_edits=true.");
            }
            if (result.entry() != null) {
                edits.buffer().add(key, result.entry());
            }
            if (result.fate().isWorthReporting()) {
                report.buffer().add(key, result.fate().encode());
            }
            return result.fate();
        }
    }

    private static @Nullable List<String> cells(@Nullable Value value) {
        byte[] cells = value == null ? null : value.cells();
        return cells == null ? null : Cells.decode(cells);
    }
}
