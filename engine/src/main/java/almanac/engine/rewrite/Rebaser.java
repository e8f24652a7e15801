package almanac.engine.rewrite;

import static java.util.Objects.requireNonNull;

import almanac.engine.ErrorCode;
import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.ObjectWriter;
import almanac.engine.storage.RunWriter;
import almanac.engine.task.Tasks;
import almanac.format.Commit;
import almanac.format.Key;
import almanac.format.Layer;
import almanac.format.MergeCursor;
import almanac.format.RebaseRule;
import almanac.format.Run;
import almanac.format.Slice;
import almanac.format.Table;
import almanac.format.Terms;
import almanac.format.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link RebaseRule} to a table's edits, in rounds. The builder's first round takes all that there are; each
 * later one only those committed meanwhile, so that the last, which the committer does, is short. A merge meets only
 * the edits of the keys that it names.
 */
public final class Rebaser {
    /** A partition's entries are this part of a run's file. With all that it writes, it takes about two such files of memory. */
    private static final int PARTITION_SHARE = 4;

    private final Node node;
    private final TableName name;
    private final Replacement replacement;
    private final @Nullable Supplier<ObjectWriter> objects;
    private final Lane lane;

    /** The committer gives no {@code objects}: its output goes into the pack. */
    public Rebaser(Node node, TableName name, Replacement replacement, @Nullable Supplier<ObjectWriter> objects) {
        this.node = node;
        this.name = name;
        this.replacement = replacement;
        this.objects = objects;
        this.lane = objects == null ? Lane.PROMPT : Lane.BULK;
    }

    /** Extends the work so far to the table's version. Throws the upload's refusal if the edits give cause for one. */
    public Rebased advance(Table table, Rebased soFar) {
        try {
            return round(table, soFar);
        } catch (RuntimeException e) {
            Damage.Loss loss = Damage.isLoss(e) ? node.damage().survey(name) : null;
            if (loss == null) {
                throw e;
            }
            if (replacement.merged() != null) {
                throw Damage.error();
            }
            return round(Remains.of(table, loss, soFar.terms()), soFar);
        }
    }

    private Rebased round(Table table, Rebased soFar) {
        List<Run> runs = new ArrayList<>(table.snapshot().edits());
        runs.removeIf(run -> run.newest() <= soFar.through());
        if (runs.isEmpty()) {
            Run none = Commit.NO_CHANGE;
            return soFar.and(table.version(), runs, soFar.keepsRuns(), none, none, none, Rebased.Counts.ZERO);
        }
        Rebased rebased = new Round(table, soFar, runs).run();
        long clashes = rebased.counts().clashes();
        if (clashes > 0 && soFar.terms().onClash() == Terms.OnClash.REFUSE) {
            throw ErrorCode.CONFLICT
                    .because("The file clashes with the edits of " + clashes + (clashes == 1 ? " row" : " rows")
                            + ". Keep the edits with on_clash=edit, or take the file's values with on_clash=file."
                            + " A dry run with either lists the rows.")
                    .with("version", table.version())
                    .with("clashes", clashes);
        }
        return rebased;
    }

    private final class Round {
        final Table table;
        final Rebased soFar;
        final List<Run> runs;
        final List<Layer> layers;

        /** Of the keys that a merge names. Null for any other upload. */
        final @Nullable List<Layer> named;

        /** The layers that are walked: those of the edits, or a merge's if they are smaller. */
        final List<Layer> walked;

        final boolean walksEdits;
        final RebaseRule rule;
        final boolean keepsRuns;
        final int sliceBits;
        final int partitionBits;
        Rebased.Counts counts = Rebased.Counts.ZERO;

        Round(Table table, Rebased soFar, List<Run> runs) {
            this.table = table;
            this.soFar = soFar;
            this.runs = runs;
            this.layers = Run.layers(runs);
            Merged merged = replacement.merged();
            this.named = merged == null ? null : merged.layers();
            this.walksEdits = merged == null
                    || soFar.through() > 0
                    || Run.bytes(runs) <= merged.named().bytes();
            this.walked = walksEdits ? layers : requireNonNull(named);
            long bytes = walksEdits
                    ? Run.bytes(runs)
                    : requireNonNull(merged).named().bytes();
            Terms terms = soFar.terms();
            this.rule = new RebaseRule(table.schema().renamed(replacement.renames()), replacement.schema(), terms);
            boolean mostStay =
                    terms.earlier() == Terms.Earlier.STAND || terms.earlier() == Terms.Earlier.STAY_IF_REPEATED;
            // A few edits are cheaper to write again than to leave in runs of their own.
            this.keepsRuns = merged != null
                    || (soFar.seen().isEmpty()
                            ? mostStay
                                    && rule.keepsPositions()
                                    && Run.bytes(runs) > node.sizes().inlineMergeBytes()
                            : soFar.keepsRuns());
            this.sliceBits = Slice.bitsFor(walked, node.sizes().sliceBytes());
            this.partitionBits =
                    Math.min(sliceBits, Slice.bitsToSplit(bytes, node.sizes().runFileBytes() / PARTITION_SHARE));
        }

        Rebased run() {
            RunWriter edits = new RunWriter(node, objects, table.hash(), partitionBits);
            RunWriter notes = new RunWriter(node, objects, table.hash(), partitionBits);
            RunWriter report = new RunWriter(node, objects, table.hash(), partitionBits);
            int atOnce =
                    Math.clamp(node.settings().cacheBytes() / 2 / node.sizes().runFileBytes(), 4, 32);
            Tasks.forEach(node.scheduler(), 1 << partitionBits, atOnce, partition -> {
                Meetings meetings = new Meetings(table, replacement, rule, soFar.terms(), keepsRuns);
                for (Slice slice : new Slice(partitionBits, partition).split(sliceBits)) {
                    meet(read(slice), meetings);
                }
                counts = counts.plus(meetings.counts());
                edits.add(partition, meetings.edits);
                notes.add(partition, meetings.notes);
                report.add(partition, meetings.report);
            });
            return soFar.and(table.version(), runs, keepsRuns, edits.finish(), notes.finish(), report.finish(), counts);
        }

        /** The rows of a row set come a few megabytes at a time, however small their entries. */
        private void meet(Meetings.Batch batch, Meetings meetings) {
            FileRows.Source old = FileRows.Source.of(name, table);
            FileRows.Source fresh = new FileRows.Source(name, old.seed(), replacement.file());
            for (int next = 0; next < batch.keys().size(); ) {
                int from = next;
                var oldEnd = node.scheduler()
                        .spawn(() -> node.fileRows().fillFirst(old, batch.keys(), batch.old(), from, lane));
                int freshEnd = node.fileRows().fillFirst(fresh, batch.keys(), batch.fresh(), from, lane);
                int to = Math.min(node.await(oldEnd), freshEnd);
                node.compute(() -> meetings.hold(batch, from, to));
                next = to;
            }
        }

        /** Leaves the keys that both a merge and the edits have, with their entries. */
        private void keepShared(List<Key> keys, List<Value> values, @Nullable Value[] others) {
            int count = 0;
            for (int index = 0; index < others.length; index++) {
                Value other = others[index];
                if (other != null) {
                    keys.set(count, keys.get(index));
                    values.set(count++, walksEdits ? values.get(index) : other);
                }
            }
            keys.subList(count, others.length).clear();
            values.subList(count, others.length).clear();
        }

        private Meetings.Batch read(Slice slice) {
            MergeCursor cursor = node.layers().open(walked, table.hash(), slice, lane);
            List<Key> keys = new ArrayList<>();
            List<Value> entries = new ArrayList<>();
            node.compute(() -> {
                while (cursor.next()) {
                    if (!walksEdits || cursor.version() > soFar.through()) {
                        keys.add(cursor.key());
                        entries.add(cursor.value());
                    }
                }
                return true;
            });
            if (named != null) {
                keepShared(
                        keys,
                        entries,
                        node.layers().findAll(walksEdits ? named : layers, table.hash(), slice, keys, lane));
            }
            Function<List<Layer>, CompletableFuture<Value[]>> find = stack ->
                    node.scheduler().spawn(() -> node.layers().findAll(stack, table.hash(), slice, keys, lane));
            var earlier = find.apply(Run.layers(soFar.seen()));
            var notes = find.apply(Run.layers(table.base().notes()));
            var restored = find.apply(Run.layers(replacement.carried()));
            var old = find.apply(table.base().file().layers());
            var fresh = find.apply(replacement.file().layers());
            return new Meetings.Batch(
                    keys,
                    entries,
                    node.await(earlier),
                    node.await(notes),
                    node.await(restored),
                    node.await(old),
                    node.await(fresh));
        }
    }
}
