package almanac.engine.upload;

import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.rebase.SomeKeys;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.keyed.Slice;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Bounds how many of a whole file's keys are of some kind, such as those that the table's last one lacks, by looking up rows that are drawn at random. The draws
 * are independent of the file, so no order or choice of its rows can mislead them. Tasks only.
 */
record RowSample(Node node, TableName name, Table table, FileLayer file) {
    /** The first shows that 1% is under 5%, and the last that it is under 1.25%. */
    private static final int[] SAMPLE_ROWS = {2 << 10, 16 << 10, 128 << 10};

    /** A sample misleads less often than once in 2^40, which is rarer than damage that passes a block's check. */
    private static final double LOG_ODDS = 40 * Math.log(2);

    private static final int HEAP_BYTES_PER_KEY = 120;
    private static final int FILES_AT_ONCE = 16;

    boolean addsSurelyAtMost(long most) {
        return hasSurelyAtMost(most, keys -> keys.lackingIn(table.base().file()));
    }

    /** False if more keys would be picked, or too nearly so many to tell. */
    boolean hasSurelyAtMost(long most, UnaryOperator<SomeKeys> pick) {
        if (most <= 0 || most >= file.rows() || !file.hasRowFiles()) {
            return most >= file.rows();
        }
        double limit = (double) most / file.rowSet().rows();
        for (int rows : SAMPLE_ROWS) {
            if (rows * divergence(0, limit) >= LOG_ODDS) {
                double share = (double) pickedAmong(rows, pick) / rows;
                if (rows * divergence(share, limit) >= LOG_ODDS) {
                    return share < limit;
                }
            }
        }
        return false;
    }

    /** By Chernoff's bound, n draws stray from the true share as far as to the one seen with a chance under exp(-n times this). */
    private static double divergence(double seen, double share) {
        return (seen == 0 ? 0 : seen * Math.log(seen / share))
                + (seen == 1 ? 0 : (1 - seen) * Math.log((1 - seen) / (1 - share)));
    }

    private long pickedAmong(int rows, UnaryOperator<SomeKeys> pick) {
        long keyBytes = Math.min(
                Limits.KEY_BYTES, file.rowSet().recordBytes() / file.rowSet().rows());
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
        node.fileRows().openIfUnheld(FileRows.Source.of(name, table));
        return node.workspace().with(name.tenant(), rows * (HEAP_BYTES_PER_KEY + keyBytes), () -> {
            List<Key> drawn = draw(rows);
            List<Key> sorted =
                    node.compute(() -> drawn.stream().sorted().distinct().toList());
            SomeKeys picked = pick.apply(new SomeKeys(node, name, table, reader, Lane.BULK, Slice.ALL, sorted));
            return node.compute(() ->
                    drawn.stream().filter(Set.copyOf(picked.list())::contains).count());
        });
    }

    /** A row may be drawn several times. */
    private List<Key> draw(int rows) {
        RowSet set = file.rowSet();
        long stored = set.rows();
        long[] numbers = LongStream.generate(node.scheduler()::random)
                .limit(rows)
                .map(bits -> Math.floorMod(bits, stored))
                .toArray();
        FileRows.Source source = new FileRows.Source(name, table.snapshot().seed(), file);
        List<Key> drawn = new ArrayList<>();
        Tasks.forEach(node.scheduler(), set.files().size(), FILES_AT_ONCE, index -> {
            long first = set.firstRow(index);
            long end = set.firstRow(index + 1);
            long[] own = node.compute(() -> Arrays.stream(numbers)
                    .filter(row -> row >= first && row < end)
                    .sorted()
                    .toArray());
            if (own.length > 0) {
                long[] distinct = Arrays.stream(own).distinct().toArray();
                List<byte[]> keys = node.fileRows().keysOf(source, index, distinct);
                Arrays.stream(own)
                        .forEach(row -> drawn.add(Key.of(table.hash(), keys.get(Arrays.binarySearch(distinct, row)))));
            }
        });
        return drawn;
    }
}
