package almanac.engine.rebase;

import almanac.engine.core.TableName;
import almanac.engine.history.MergeStamps;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.rule.Fate;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Terms;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Trail;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reckons with the merges that were committed while an upload was under way. The trail names their keys, and the table's file has
 * their rows. A replace or an undo takes those rows into its file. A merge only counts its changes anew. Tasks only.
 */
final class LaterMerges {
    private final Node node;
    private final TableName name;
    private final Prepared was;
    private final Replacement replacement;
    private final Table table;
    private final MergeTerms terms;
    private final @Nullable Supplier<ObjectWriter> objects;
    private final @Nullable AtBase atBase;
    private final Lane lane;
    private final SliceReader reader;
    private final List<Run> trail;
    private final MergeStamps stamps;
    private final boolean isUndo;

    /** {@code atBase} is for the merges up to the table that a replace's file was built on. */
    LaterMerges(
            Node node,
            TableName name,
            Prepared was,
            Table table,
            MergeTerms terms,
            @Nullable Supplier<ObjectWriter> objects,
            @Nullable AtBase atBase) {
        this.node = node;
        this.name = name;
        this.was = was;
        this.replacement = was.replacement();

        this.table = table;
        this.terms = terms;
        this.objects = objects;
        this.atBase = atBase;
        this.lane = objects == null ? Lane.PROMPT : Lane.BULK;
        this.reader = node.slices(table.hash(), Nearby.NONE, lane);
        this.trail = table.lineage().trail().after(since());
        this.isUndo = was.rebased().terms().earlier() == Terms.Earlier.GIVE_WAY;
        long knownMillis = atBase != null
                ? terms.baseMillis()
                : since() < was.table().base().replacedAt()
                        ? 0
                        : was.table().standing().lastMillis();
        this.stamps = new MergeStamps(node, table.hash(), table.standing().after(knownMillis), lane);
    }

    /**
     * Throws {@link TooWideException} if their rows are likely to have more than so many bytes, and {@link SupersededException} if
     * a merge must leave some more of its keys alone, or has kept cells that they have changed or now stand for.
     */
    Replacement reckon(long mostBytes) {
        long bytes = Run.bytes(trail)
                + Math.max(rowBytesIn(table.base().file()), rowBytesIn(replacement.fileOver(was.table())));
        if (bytes > mostBytes) {
            throw new TooWideException();
        }
        // An undo reads the whole log of each key that has changed.
        List<Run> read =
                isUndo ? table.lineage().trail().after(was.rebased().terms().base() - 1) : trail;
        int bits = Math.max(
                Traces.sliceBits(node, read),
                Slice.bitsToSplit(bytes, node.sizes().sliceBytes()));
        boolean readsPieces =
                isUndo && !Trail.piecesOf(table.lineage().trail().runs()).isEmpty();
        long sliceBytes =
                (readsPieces ? node.sizes().sliceBytes() : 0) + Traces.HEAP_FACTOR * (Run.bytes(read) >> bits);
        UnfitMerges unfit = isUndo ? UnfitMerges.of(node, table, was) : null;
        Replacement next = new MergePass(node, name, table, replacement, objects)
                .run(bytes, bits, sliceBytes, (slice, met) -> take(slice, met, unfit));
        Merged merged = replacement.merged();
        FileLayer file = replacement.file();
        return merged == null
                ? next
                : merged.changing(next.overlaid().merges().changes())
                        .over(table.base().file(), replacement.columns(), file.endsWithLineBreak(), file.erasedRows())
                        .skipping(replacement.skipped());
    }

    private long since() {
        return atBase != null ? was.rebased().terms().base() : was.mergedThrough();
    }

    /** If all the named keys had rows as wide as the average of its widest layer. */
    private long rowBytesIn(FileLayer file) {
        long keys = trail.stream().mapToLong(run -> run.inserts().rows()).sum();
        return file.stack().likelyBytesOf(keys);
    }

    private void take(Slice slice, MergeMeetings met, @Nullable UnfitMerges unfit) {
        List<Key> changed = Traces.keysAfter(node, reader, trail, since(), slice);
        if (changed.isEmpty()) {
            return;
        }
        SomeKeys keys = new SomeKeys(node, name, table, reader, lane, slice, changed);
        Merged merged = replacement.merged();
        if (merged != null) {
            recount(keys, merged, met);
        } else if (unfit != null) {
            Undoing undoing = new Undoing(node, was, table, unfit, met);
            SomeKeys named = undoing.reviveUnnamed(keys);
            met.unsure = met.unsure.and(undoing.meet(named, putInUndo(named, undoing, met)));
            met.namedErased += undoing.erasedAmong(named);
        } else {
            putInReplace(keys, met);
        }
    }

    private void recount(SomeKeys changed, Merged merged, MergeMeetings met) {
        FileLayer own = FileLayer.EMPTY.withDifferences(List.of(merged.named()));
        SomeKeys shared = changed.where(changed.find(own.layers())::has);
        if (table.standing().lastOpening() > merged.opening()
                && stampsOf(shared).stream().anyMatch(stamp -> stamp != null && stamp.opening() > merged.opening())) {
            throw new SupersededException();
        }
        List<byte @Nullable []> mine = shared.rowsIn(own);
        List<byte @Nullable []> before = shared.rowsIn(was.table().base().file());
        List<byte @Nullable []> now = shared.rowsIn(table.base().file());
        if (!merged.keptCells().isEmpty()
                && !(cellsOf(before, merged.keptCells()).equals(cellsOf(now, merged.keptCells()))
                        && stampsOver(was.table(), shared, merged).equals(stampsOver(table, shared, merged)))) {
            throw new SupersededException();
        }
        met.changes = met.changes.plus(changesBetween(now, mine)).minus(changesBetween(before, mine));
    }

    /** Those that a merge's rows would get on top of that table's. */
    private List<MergeStamp> stampsOver(Table beneath, SomeKeys keys, Merged merged) {
        MergeStamp own =
                MergeStamp.pending(false, merged.opening(), table.columns().idsOfCells(merged.keptCells()));
        List<@Nullable MergeStamp> hidden = keys.stampsIn(beneath.standing());
        return node.compute(() -> hidden.stream()
                .map(stamp -> own.over(stamp, beneath.standing().endedMillis()))
                .toList());
    }

    /** Empty ones for a key without a row. */
    private List<Row> cellsOf(List<byte @Nullable []> rows, List<Integer> cells) {
        int[] sources = cells.stream().mapToInt(Integer::intValue).toArray();
        return node.compute(() -> rows.stream()
                .map(row -> row == null ? new byte[0] : row)
                .map(row -> Row.decode(row, 0, row.length, table.columns().storedCells())
                        .moved(sources))
                .toList());
    }

    private void putInReplace(SomeKeys keys, MergeMeetings met) {
        List<byte @Nullable []> built = keys.rowsIn(replacement.fileOver(was.table()));
        List<byte @Nullable []> sent = atBase == null ? built : atBase.sent(keys, built);
        IntFunction<MergeMeetings.Rows> rows = rowsOf(keys, built, sent);
        List<@Nullable MergeStamp> stamped = stampsOf(keys);
        List<@Nullable MergeStamp> earlier = atBase == null ? null : atBase.kept(keys);
        Values listed = keys.find(Run.layers(replacement.overlaid().merges().report()));
        node.compute(() -> {
            for (int index = 0; index < built.size(); index++) {
                Value fate = listed.get(index);
                met.meetLater(
                        keys.list().get(index),
                        stamped.get(index),
                        rows.apply(index),
                        fate == null ? null : Fate.decode(fate),
                        terms);
                MergeStamp kept = earlier == null ? null : earlier.get(index);
                if (kept != null) {
                    met.leaveOut(kept, sent.get(index) != null);
                }
            }
            return true;
        });
    }

    /** Returns the merges' rows, in the upload's columns. */
    private List<byte @Nullable []> putInUndo(SomeKeys keys, Undoing undoing, MergeMeetings met) {
        List<byte @Nullable []> built = keys.rowsIn(replacement.fileOver(was.table()));
        IntFunction<MergeMeetings.Rows> rows = rowsOf(keys, built, built);
        List<@Nullable MergeStamp> own = stampsOf(keys);
        undoing.requireNoCarriedCell(keys, own, index -> rows.apply(index).merged());
        List<@Nullable MergeStamp> stamped = undoing.overRestored(keys, own);
        return node.compute(() -> {
            List<byte @Nullable []> taken = new ArrayList<>();
            for (int index = 0; index < built.size(); index++) {
                taken.add(met.meetUndone(keys.list().get(index), stamped.get(index), rows.apply(index)));
            }
            return taken;
        });
    }

    private IntFunction<MergeMeetings.Rows> rowsOf(
            SomeKeys keys, List<byte @Nullable []> built, List<byte @Nullable []> sent) {
        List<byte @Nullable []> merged = keys.rowsIn(table.base().file());
        // An undo counts no changes.
        List<byte @Nullable []> previous =
                isUndo || was.table().base().version() == table.base().version()
                        ? merged
                        : keys.rowsIn(was.table().base().file());
        Values own = keys.find(
                replacement.changes() == null ? List.of() : replacement.file().layers());
        return index -> new MergeMeetings.Rows(
                previous.get(index), merged.get(index), built.get(index), sent.get(index), own.has(index));
    }

    private List<@Nullable MergeStamp> stampsOf(SomeKeys keys) {
        return stamps.find(keys.slice(), keys.list());
    }

    private FileChanges changesBetween(List<byte @Nullable []> before, List<byte @Nullable []> after) {
        return node.compute(() -> IntStream.range(0, before.size())
                .mapToObj(index -> FileChanges.ofRow(
                        table.projection().shownIfAny(before.get(index)),
                        table.projection().shownIfAny(after.get(index))))
                .reduce(FileChanges.NONE, FileChanges::plus));
    }
}
