package almanac.engine.rebase;

import almanac.engine.core.TableName;
import almanac.engine.history.MergeStamps;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Key;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows in which a replace, as it was sent, differs from the file at its base. Only the columns that both have count.
 * It starts from the table's present file, and puts right the keys that merges have named. Tasks only.
 *
 * @param table the one that the file was built on
 * @param built a file that no merge has been put into
 */
public record ChangedRows(Node node, TableName name, Table table, Replacement built, AtBase atBase) {

    /** Whether each change of a row is one in the columns that count. */
    public boolean keepsColumns() {
        return table.columns().hasShapeOf(built.columns());
    }

    /** Against the table's file. It takes as long as a dry run. */
    public FileChanges againstTable(LocalTables local) {
        return Comparison.ofFiles(node, local, table, built, sharedWith(table));
    }

    /** Those of some keys in which it differs from the table's file. */
    public SomeKeys among(SomeKeys keys) {
        SharedColumns shared = sharedWith(table);
        return keys.picked(rowBytes(), some -> {
            List<byte @Nullable []> old = some.rowsIn(table.base().file());
            List<byte @Nullable []> fresh = some.rowsIn(built.fileOver(table));
            return some.where(
                    index -> !shared.between(old.get(index), fresh.get(index)).equals(FileChanges.NONE));
        });
    }

    /** What to add to {@link #againstTable} for some keys that merges have named since the base, which was that table. */
    public FileChanges moreAtBase(SomeKeys named, Table then) {
        FileChanges more = FileChanges.NONE;
        for (SomeKeys some : named.inPortions(rowBytes())) {
            List<byte @Nullable []> rows = some.rowsIn(built.fileOver(table));
            List<@Nullable MergeStamp> kept = atBase.kept(some);
            more = more.plus(count(then, some, atBase.sent(some, rows), index -> kept.get(index) == null))
                    .minus(count(table, some, rows, _ -> true));
        }
        return more;
    }

    /** What {@link #againstTable} has of the keys whose last merges came up to the base, and are kept. The guards leave those out. */
    public FileChanges ofKeptMerges() {
        MergeTerms terms = atBase.terms();
        long endedMillis = table.standing().endedMillis();
        MergeStamps stamps =
                new MergeStamps(node, table.hash(), table.standing().after(endedMillis), Lane.BULK);
        if (!terms.keepsAny() || stamps.runs().isEmpty()) {
            return FileChanges.NONE;
        }
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
        int bits = stamps.sliceBits();
        FileChanges all = FileChanges.NONE;
        for (Slice slice : Slice.ALL.split(bits)) {
            all = all.plus(node.workspace()
                    .with(name.tenant(), Traces.HEAP_FACTOR * (Run.bytes(stamps.runs()) >> bits), () -> {
                        KeyBatch kept = stamps.walk(
                                        slice,
                                        stamp -> stamp.isInFile(endedMillis)
                                                && stamp.millis() <= terms.baseMillis()
                                                && terms.keeps(stamp))
                                .keys();
                        List<Key> keys = node.compute(() -> IntStream.range(0, kept.count())
                                .mapToObj(kept::key)
                                .toList());
                        return new SomeKeys(node, name, table, reader, Lane.BULK, slice, keys)
                                .inPortions(rowBytes()).stream()
                                        .map(some -> count(table, some, some.rowsIn(built.fileOver(table)), _ -> true))
                                        .reduce(FileChanges.NONE, FileChanges::plus);
                    }));
        }
        return all;
    }

    private FileChanges count(Table earlier, SomeKeys keys, List<byte @Nullable []> fresh, IntPredicate counts) {
        List<byte @Nullable []> old = keys.rowsIn(earlier.base().file());
        SharedColumns shared = sharedWith(earlier);
        return node.compute(() -> IntStream.range(0, fresh.size())
                .filter(counts)
                .mapToObj(index -> shared.between(old.get(index), fresh.get(index)))
                .reduce(FileChanges.NONE, FileChanges::plus));
    }

    private SharedColumns sharedWith(Table earlier) {
        return new SharedColumns(table.columnsOf(earlier), built.columns());
    }

    /** A key's rows in the table's file, the base's and the upload's. */
    private long rowBytes() {
        return 2 * table.base().file().stack().likelyBytesOf(1)
                + built.fileOver(table).stack().likelyBytesOf(1);
    }
}
