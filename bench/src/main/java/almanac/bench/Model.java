package almanac.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** All that a run knows of the cluster's content, shared by its threads. Serving nodes are numbers here. */
final class Model {
    final Dataset dataset;
    final Findings findings;
    private final List<String> servingIds;
    private final TableModel[] tables;
    private final byte[][] names;
    private final AtomicLongArray seenVersions;

    Model(Dataset dataset, List<String> servingIds, Findings findings) {
        this.findings = findings;
        this.dataset = dataset;
        this.servingIds = servingIds;
        tables = new TableModel[dataset.tableCount()];
        names = new byte[tables.length][];
        for (int table = 0; table < tables.length; table++) {
            tables[table] = new TableModel(dataset, table, findings);
            names[table] = dataset.name(table).getBytes(US_ASCII);
        }
        seenVersions = new AtomicLongArray(tables.length * servingIds.size());
    }

    TableModel table(int table) {
        return tables[table];
    }

    byte[] nameBytes(int table) {
        return names[table];
    }

    /**
     * Brings into the processor's cache what it takes to ask a copy for these tables. In a loop that does nothing else the misses overlap.
     * One after another they took longer than the node did to answer.
     */
    void loadToAsk(int[] wanted, int copy) {
        long sum = 0;
        for (int table : wanted) {
            sum += seenVersion(table, copy) + dataset.rows(table) + names[table].length;
        }
        keep(sum);
    }

    /** The same for checking their answers. */
    void loadToCheck(Lookup[] parts) {
        long sum = 0;
        for (int steps = 0; steps < TableModel.STEPS_TO_A_ROW; steps++) {
            for (Lookup part : parts) {
                sum += tables[part.table()].load(part.keys()[0], steps);
            }
        }
        keep(sum);
    }

    /** The compiler would drop loads whose sum nobody uses. */
    private static void keep(long sum) {
        if (sum == Long.MIN_VALUE) {
            Thread.onSpinWait();
        }
    }

    /** The highest version that this copy has answered with. */
    long seenVersion(int table, int copy) {
        return seenVersions.get(table * servingIds.size() + copy);
    }

    void sawVersion(int table, int copy, long version) {
        if (version > seenVersion(table, copy)) {
            seenVersions.accumulateAndGet(table * servingIds.size() + copy, version, Math::max);
        }
    }

    /** Call it once all writes have ended: each version that was acknowledged or answered with must be a write's. */
    void checkVersions(int table) {
        tables[table].checkVersionsAreExplained(IntStream.range(0, servingIds.size())
                .mapToLong(copy -> seenVersion(table, copy))
                .max()
                .orElse(0));
    }

    String describe(int table, int copy) {
        return dataset.name(table) + " on " + servingIds.get(copy);
    }
}
