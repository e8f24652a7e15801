package almanac.engine.rebase;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.Settings;
import almanac.engine.node.Node;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Tasks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Keys;
import almanac.format.cells.Row;
import almanac.format.cells.Rows;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.RowStack;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import almanac.format.view.Overlay;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a dry run's {@link Preview}, by looking keys up in the table as it is and as it would be. Where both have the same
 * row files, only the keys of their keyed files can differ. A table in shards may be more than a builder can hold, so it is
 * compared a few shards at a time.
 */
public final class Comparison {
    private static final int AT_ONCE = 8;
    /** The shards that are open at once take about as much as so many row files' records. */
    private static final int FILES_OF_A_PASS = 8;

    private static final int SAMPLES_OF_EACH = 10;
    private static final int MAX_SAMPLE_BYTES = 4096;
    private static final int KEYS_AT_ONCE = 2048;
    private static final int LOOKUP_BYTES = 4 << 20;

    /** Hears of every row in which an export that came back differs, on any thread. */
    public interface Listener {
        /** Each row is its shown cells, in the columns of its own side. */
        void differs(byte[] key, byte @Nullable [] old, byte @Nullable [] fresh);
    }

    private final @Nullable Listener listener;
    private final @Nullable GuardedRows guarded;
    private final TableView before;
    private final TableView after;
    private final List<OpenLayer> keyed;
    /** For each cell that is shown afterwards, its position before. Null if the two have other columns. */
    private final int @Nullable [] sources;

    private final boolean sameColumns;
    private final @Nullable SharedColumns shared;

    private Comparison(
            TableView before,
            TableView after,
            int @Nullable [] sources,
            @Nullable Listener listener,
            @Nullable SharedColumns shared) {
        this.shared = shared;
        this.listener = listener;
        this.guarded = listener == null ? null : new GuardedRows(before, after);
        this.before = before;
        this.after = after;
        this.sources = sources;
        this.sameColumns = sources != null
                && Arrays.equals(sources, IntStream.range(0, sources.length).toArray());
        this.keyed =
                Stream.concat(before.layers().stream(), after.layers().stream()).toList();
    }

    /** Compares a table with the replacement, and the edits that would lie over that. */
    public static Preview of(
            Node node,
            LocalTables local,
            Table table,
            Replacement replacement,
            List<Run> edits,
            @Nullable Listener listener) {
        return of(node, local, table, replacement, edits, listener, null);
    }

    /** Compares a table's file with a replacement's, by only these columns. */
    static FileChanges ofFiles(
            Node node, LocalTables local, Table table, Replacement replacement, SharedColumns shared) {
        Table unedited = new Table(Snapshot.none(table.snapshot().seed()), table.base());
        Preview found = of(node, local, unedited, replacement, List.of(), null, shared);
        return new FileChanges(found.added(), found.changed(), found.removed());
    }

    private static Preview of(
            Node node,
            LocalTables local,
            Table table,
            Replacement replacement,
            List<Run> edits,
            @Nullable Listener listener,
            @Nullable SharedColumns shared) {
        Columns next = replacement.columns();
        Columns own = table.exists() ? table.columns().namedAs(next) : next;
        int[] sources = own.hasShapeOf(next) ? next.shownCellsIn(own) : null;
        RowStack old = table.stack();
        RowStack fresh = RowStack.of(edits, replacement.fileOver(table));
        // An export that came back is also looked up under other spellings, which may be in any shard.
        int passes = listener != null ? 1 : passesOver(old.rowSet(), fresh.rowSet(), node.sizes());
        Tally total = null;
        try (LocalTables.Local _ = local.open(
                own,
                table.hash(),
                RowStack.keyed(
                        passes == 1
                                ? List.of()
                                : Stream.concat(old.layers().stream(), fresh.layers().stream())
                                        .toList()))) {
            for (Slice pass : Slice.ALL.split(Integer.numberOfTrailingZeros(passes))) {
                StripeSet stripes = StripeSet.ofShard(pass.index(), passes);
                try (LocalTables.Local before = local.open(own, table.hash(), old.splitInto(passes), stripes);
                        LocalTables.Local after = local.open(next, table.hash(), fresh.splitInto(passes), stripes)) {
                    Comparison comparison = new Comparison(before.view(), after.view(), sources, listener, shared);
                    total = total != null ? total : comparison.new Tally();
                    try {
                        comparison.count(node, old, fresh, pass, total);
                    } catch (CorruptFileException e) {
                        before.damaged();
                        throw after.damaged();
                    }
                }
            }
        }
        return requireNonNull(total).toPreview();
    }

    private static int passesOver(RowSet old, RowSet fresh, Settings.Sizes sizes) {
        int bits =
                Slice.bitsToSplit(old.copyBytes() + fresh.copyBytes(), (long) FILES_OF_A_PASS * sizes.rowFileBytes());
        return Math.min(1 << bits, Math.max(old.shards(), fresh.shards()));
    }

    private void count(Node node, RowStack old, RowStack fresh, Slice pass, Tally total) {
        List<Supplier<Tally>> steps = new ArrayList<>();
        List<Layer> layers =
                Stream.concat(old.layers().stream(), fresh.layers().stream()).toList();
        pass.split(Slice.bitsFor(layers, node.sizes().sliceBytes())).forEach(slice -> steps.add(() -> ofKeyed(slice)));
        if (!old.rowSet().equals(fresh.rowSet())) {
            int files =
                    Math.max(old.rowSet().files().size(), fresh.rowSet().files().size());
            IntStream.range(0, files).forEach(file -> steps.add(() -> ofRowFiles(file)));
        }
        Tasks.forEach(node.scheduler(), steps.size(), AT_ONCE, step -> total.add(node.compute(steps.get(step))));
    }

    private Tally ofKeyed(Slice slice) {
        Tally tally = new Tally();
        List<byte[]> keys = new ArrayList<>();
        for (MergeCursor at = MergeCursor.of(keyed, before.hash(), slice); at.next(); ) {
            keys.add(at.key().bytes());
        }
        tally.compare(keys, true);
        return tally;
    }

    /** A key of both row sets counts once, as one of the new. */
    private Tally ofRowFiles(int number) {
        Tally tally = new Tally();
        for (TableView side : List.of(after, before)) {
            IndexedRows rows = side.rows();
            if (rows != null && number < rows.set().files().size()) {
                rows.all().forEachBatch(number, rows.stripes(), records -> {
                    RecordBatch batch = RecordBatch.of(records, side.hash());
                    boolean[] isKeyed = Overlay.areIn(keyed, batch);
                    tally.compare(
                            IntStream.range(0, batch.count())
                                    .filter(index -> !isKeyed[index])
                                    .mapToObj(batch::key)
                                    .toList(),
                            side.equals(after));
                });
            }
        }
        return tally;
    }

    /** Counts and samples, in the order added, changed, removed. */
    private final class Tally {
        final long[] counts = new long[3];
        final List<List<Preview.Sample>> samples = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

        void compare(List<byte[]> keys, boolean countsKeptKeys) {
            for (int from = 0; from < keys.size(); ) {
                List<byte[]> some = keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE));
                Keys asked = Keys.of(some.size(), some::get);
                Rows fresh = after.projection().shown(after.lookupFirst(asked, LOOKUP_BYTES));
                Rows old = before.projection().shown(before.lookupFirst(asked.first(fresh.count()), LOOKUP_BYTES));
                for (int index = 0; index < old.count(); index++) {
                    if (countsKeptKeys || !fresh.found(index)) {
                        compare(some.get(index), old.stored(index), fresh.stored(index));
                    }
                }
                from += old.count();
            }
        }

        Preview toPreview() {
            return new Preview(
                    counts[0],
                    counts[1],
                    counts[2],
                    samples.stream().flatMap(List::stream).toList());
        }

        void add(Tally other) {
            for (int kind = 0; kind < counts.length; kind++) {
                counts[kind] += other.counts[kind];
                List<Preview.Sample> own = samples.get(kind);
                own.addAll(other.samples.get(kind).stream()
                        .limit(SAMPLES_OF_EACH - own.size())
                        .toList());
            }
        }

        private void compare(byte[] key, byte @Nullable [] old, byte @Nullable [] fresh) {
            if (areAlike(old, fresh)) {
                return;
            }
            if (guarded != null && old != null) {
                byte[] meant = guarded.meant(key, old, fresh);
                if (!areAlike(old, meant)) {
                    note(key, old, meant);
                }
            } else if (guarded == null || !guarded.standsForAnother(key)) {
                note(key, old, fresh);
            }
        }

        private void note(byte[] key, byte @Nullable [] old, byte @Nullable [] fresh) {
            int kind = old == null ? 0 : fresh == null ? 2 : 1;
            counts[kind]++;
            int bytes = (old == null ? 0 : old.length) + (fresh == null ? 0 : fresh.length);
            if (samples.get(kind).size() < SAMPLES_OF_EACH && bytes <= MAX_SAMPLE_BYTES) {
                samples.get(kind).add(sample(key, old, fresh));
            }
            if (listener != null) {
                listener.differs(key, old, fresh);
            }
        }
    }

    private Preview.Sample sample(byte[] key, byte @Nullable [] old, byte @Nullable [] fresh) {
        String text = new String(key, UTF_8);
        return new Preview.Sample(text, named(before, text, old), named(after, text, fresh));
    }

    /** A table that was made while the file arrived may have the same columns in another order. */
    private boolean areAlike(byte @Nullable [] old, byte @Nullable [] fresh) {
        if (shared != null) {
            return shared.areAlike(old, fresh);
        }
        if (old == null || fresh == null) {
            return old == null && fresh == null;
        }
        if (sameColumns || sources == null) {
            return sameColumns && Arrays.equals(old, fresh);
        }
        return Arrays.equals(
                Row.decode(old, 0, old.length, sources.length).moved(sources).encode(), fresh);
    }

    private static @Nullable Map<String, String> named(TableView view, String key, byte @Nullable [] cells) {
        return cells == null ? null : view.schema().named(key, Cells.decode(cells));
    }
}
