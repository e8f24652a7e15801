package almanac.engine.rebase;

import almanac.engine.core.TableName;
import almanac.engine.history.MergeStamps;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Trace;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keys of one slice of a table, in order, and what any files have of them. Tasks only. */
public record SomeKeys(
        Node node, TableName name, Table table, SliceReader reader, Lane lane, Slice slice, List<Key> list) {
    /** Those at the positions that pass. */
    SomeKeys where(IntPredicate test) {
        List<Key> some = node.compute(() ->
                IntStream.range(0, list.size()).filter(test).mapToObj(list::get).toList());
        return only(some);
    }

    public SomeKeys only(List<Key> some) {
        return new SomeKeys(node, name, table, reader, lane, slice, some);
    }

    /** Those that have no row in a file. It holds only a slice's worth of their rows at a time. */
    public SomeKeys lackingIn(FileLayer file) {
        return picked(file.stack().likelyBytesOf(1), some -> {
            List<byte @Nullable []> rows = some.rowsIn(file);
            return some.where(index -> rows.get(index) == null);
        });
    }

    /** Those whose rows differ between a file and an earlier table's, within the same bound. Columns that the earlier table lacked count as empty. */
    public SomeKeys differingIn(FileLayer one, Table earlier) {
        FileLayer other = earlier.base().file();
        int[] sources = table.columns().plain().storedCellsIn(table.columnsOf(earlier));
        return picked(one.stack().likelyBytesOf(1) + other.stack().likelyBytesOf(1), some -> {
            List<byte @Nullable []> rows = some.rowsIn(one);
            List<byte @Nullable []> others = some.rowsIn(other);
            return some.where(index -> {
                Row was = Row.decode(others.get(index), earlier.columns().storedCells());
                Row row = Row.decode(table.projection().shownIfAny(rows.get(index)), sources.length);
                return !Objects.equals(row, was == null ? null : was.moved(sources));
            });
        });
    }

    SomeKeys picked(long bytesOfEach, UnaryOperator<SomeKeys> pick) {
        List<Key> picked = new ArrayList<>();
        inPortions(bytesOfEach).forEach(some -> picked.addAll(pick.apply(some).list()));
        return only(picked);
    }

    /** Each has a slice's worth of such rows. */
    List<SomeKeys> inPortions(long bytesOfEach) {
        int atOnce = (int) Math.max(1, node.sizes().sliceBytes() / Math.max(1, bytesOfEach));
        List<SomeKeys> portions = new ArrayList<>();
        for (int from = 0; from < list.size(); from += atOnce) {
            portions.add(only(list.subList(from, Math.min(list.size(), from + atOnce))));
        }
        return portions;
    }

    /** How many have a row in a file. */
    public int countIn(FileLayer file) {
        return list.size() - lackingIn(file).list().size();
    }

    Values find(List<Layer> layers) {
        return layers.isEmpty() || list.isEmpty() ? new Values() : reader.find(layers, slice, KeyBatch.of(list));
    }

    /** For each key its stored cells, or null. The list may be changed. */
    List<byte @Nullable []> rowsIn(FileLayer file) {
        Values keyed = find(file.layers());
        Value[] values = node.compute(
                () -> IntStream.range(0, list.size()).mapToObj(keyed::get).toArray(Value[]::new));
        FileRows.Source source = new FileRows.Source(name, table.snapshot().seed(), file);
        for (int from = 0; from < values.length; ) {
            from = node.fileRows().fillFirst(source, list, values, from, lane);
        }
        List<byte @Nullable []> rows = new ArrayList<>(values.length);
        for (Value value : values) {
            rows.add(value == null ? null : value.cellsOver(null));
        }
        return rows;
    }

    /** For each key, its last merge among those that may still be in the file. */
    List<@Nullable MergeStamp> stampsIn(Standing standing) {
        return MergeStamps.inFile(node, table.hash(), standing, lane).find(slice, list);
    }

    /** Each has all that came after that version, and may have more. */
    List<Trace> tracesAfter(long version) {
        return Traces.of(node, reader, table.lineage().trail().after(version), slice, list);
    }
}
