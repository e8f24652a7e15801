package almanac.bench;

import almanac.engine.core.Settings;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some of a dataset's tables, among which lookups choose. */
final class TableSet {
    /** About what a narrow row takes as a record, in a keyed file, and in a row file with its index. */
    private static final int RECORD_BYTES = 28;

    private static final int KEYED_ROW_BYTES = 32;
    private static final int PACKED_ROW_BYTES = 17;

    private final Dataset dataset;
    private final int[] tables;
    /** Of each table and those before it. */
    private final long[] bytes;

    private TableSet(Dataset dataset, int[] tables) {
        this.dataset = dataset;
        this.tables = tables;
        bytes = Arrays.stream(tables)
                .mapToLong(table -> copyBytes(dataset.rows(table)))
                .toArray();
        Arrays.parallelPrefix(bytes, Long::sum);
    }

    /** All but the one that is replaced. */
    static TableSet ordinary(Dataset dataset) {
        return new TableSet(dataset, IntStream.range(1, dataset.tableCount()).toArray());
    }

    static TableSet of(Dataset dataset, int table) {
        return new TableSet(dataset, new int[] {table});
    }

    static long copyBytes(long rows) {
        return rows * (rows * RECORD_BYTES <= Settings.Sizes.DEFAULT.keyedBytes() ? KEYED_ROW_BYTES : PACKED_ROW_BYTES);
    }

    /** Random ones of them, whose copies take up to so many bytes. */
    TableSet some(long mostBytes, RandomGenerator random) {
        List<Integer> inTurn = Arrays.stream(tables).boxed().collect(Collectors.toList());
        Collections.shuffle(inTurn, random);
        IntStream.Builder chosen = IntStream.builder();
        long left = mostBytes;
        for (int table : inTurn) {
            long size = copyBytes(dataset.rows(table));
            if (size <= left) {
                chosen.add(table);
                left -= size;
            }
        }
        return new TableSet(dataset, chosen.build().toArray());
    }

    TableSet without(TableSet other) {
        Set<Integer> gone = Arrays.stream(other.tables).boxed().collect(Collectors.toSet());
        return new TableSet(
                dataset,
                Arrays.stream(tables).filter(table -> !gone.contains(table)).toArray());
    }

    long rows() {
        return Arrays.stream(tables).mapToLong(dataset::rows).sum();
    }

    long bytes() {
        return tables.length == 0 ? 0 : bytes[tables.length - 1];
    }

    /** Half of the time every table has the same chance, and otherwise every byte. */
    int pick(RandomGenerator random) {
        if (random.nextBoolean()) {
            return tables[random.nextInt(tables.length)];
        }
        int found = Arrays.binarySearch(bytes, 1 + random.nextLong(bytes()));
        return tables[found < 0 ? -found - 1 : found];
    }
}
