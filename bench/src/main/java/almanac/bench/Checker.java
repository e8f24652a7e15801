package almanac.bench;

import java.util.ArrayDeque;
import java.util.Queue;

/** Holds one thread's answers against the model. Those that ran ahead of an acknowledgement wait here for it. */
class Checker {
    static final String NO_TABLE = "table_not_found";

    private static final int MOST_WAITING = 4_000_000;

    /** One late acknowledgement holds up the head of the queue, so all of it is looked through after so many more. */
    static final int SWEEP_EVERY = 500_000;

    /** The lookups that are due meanwhile wait for these, and that would count as the cluster's latency. */
    private static final int STEPS_AT_ONCE = 256;

    /** @param isLabelled false if it may be of that version or any later one */
    private record Answer(int table, int copy, int key, long version, long row, boolean isLabelled) {}

    private final Model model;
    private final Queue<Answer> waiting = new ArrayDeque<>();
    private final long[] oneRow = new long[1];
    private int addedSinceSweep;
    private int leftToSweep;

    Checker(Model model) {
        this.model = model;
    }

    /** {@code rows} has the answer for each of the lookup's keys, and may be longer. */
    void check(Lookup lookup, long version, long[] rows) {
        model.sawVersion(lookup.table(), lookup.copy(), version);
        checkFromAnyCopy(lookup, version, rows);
    }

    /** The same, for an answer that need not have come from the lookup's copy. */
    void checkFromAnyCopy(Lookup lookup, long version, long[] rows) {
        if (version < Math.max(lookup.minVersion(), lookup.seenVersion())) {
            violation(
                    lookup,
                    "answered with version %d, when asked for %d and having answered with %d"
                            .formatted(version, lookup.minVersion(), lookup.seenVersion()));
        }
        TableModel table = model.table(lookup.table());
        int[] keys = lookup.keys();
        for (int i = 0; i < keys.length; i++) {
            long expected = table.expected(keys[i], version);
            if (expected != rows[i]) {
                differs(new Answer(lookup.table(), lookup.copy(), keys[i], version, rows[i], true), expected);
            }
        }
        model.findings.checked(keys.length);
    }

    /** The answers to an MGET. */
    void checkLabelled(Lookup[] parts, long[] versions, long[] rows) {
        model.loadToCheck(parts);
        for (int part = 0; part < parts.length; part++) {
            checkLabelled(parts[part], versions[part], rows[part]);
        }
    }

    /** The answer for a lookup of one key by MGET, where an absent row has no version. */
    void checkLabelled(Lookup part, long version, long row) {
        if (row != Row.ABSENT) {
            oneRow[0] = row;
            check(part, version, oneRow);
            return;
        }
        Answer answer = new Answer(part.table(), part.copy(), part.keys()[0], part.seenVersion(), row, false);
        long expected = expected(answer);
        if (expected != row) {
            differs(answer, expected);
        }
        model.findings.checked(1);
    }

    /** No table is dropped under lookups. So a node must not deny one that it has answered from, or is given a version of. */
    void checkError(Lookup lookup, String code) {
        if (code.equals(NO_TABLE) && Math.max(lookup.minVersion(), lookup.seenVersion()) > 0) {
            violation(
                    lookup,
                    "found no such table, when asked for version %d and having answered with %d"
                            .formatted(lookup.minVersion(), lookup.seenVersion()));
        }
    }

    /** Checks some of the waiting answers whose acknowledgements have come, and returns whether there may be more. */
    boolean catchUp() {
        if (addedSinceSweep >= SWEEP_EVERY && leftToSweep == 0) {
            leftToSweep = waiting.size();
        }
        for (int step = 0; step < STEPS_AT_ONCE; step++) {
            if (leftToSweep > 0) {
                Answer answer = waiting.remove();
                differs(answer, expected(answer));
                addedSinceSweep = --leftToSweep == 0 ? 0 : addedSinceSweep;
            } else if (!waiting.isEmpty() && expected(waiting.element()) != TableModel.UNDECIDED) {
                judge(waiting.remove());
            } else {
                return false;
            }
        }
        return true;
    }

    /** Call it once all writes have ended. */
    void finish() {
        leftToSweep = 0;
        while (!waiting.isEmpty()) {
            judge(waiting.remove());
        }
    }

    void violation(Lookup lookup, String description) {
        model.findings.violation(() -> model.describe(lookup.table(), lookup.copy()) + " " + description);
    }

    private void differs(Answer answer, long expected) {
        if (expected == TableModel.UNDECIDED && waiting.size() < MOST_WAITING) {
            waiting.add(answer);
            addedSinceSweep++;
        } else {
            judge(answer);
        }
    }

    private long expected(Answer answer) {
        TableModel table = model.table(answer.table());
        long expected = table.expected(answer.key(), answer.version());
        if (answer.isLabelled()) {
            return expected;
        }
        // The version after the latest is undecided if a write in flight may have made it.
        long last = Math.max(answer.version(), table.latest()) + 1;
        for (long later = answer.version() + 1; later <= last && expected != answer.row(); later++) {
            long then = table.expected(answer.key(), later);
            expected = then < 0 ? then : expected;
        }
        return expected;
    }

    private void judge(Answer answer) {
        long expected = expected(answer);
        if (expected == TableModel.UNDECIDED || expected == TableModel.FORGOTTEN) {
            model.findings.unchecked();
        } else if (expected != answer.row()) {
            model.findings.violation(() -> "%s gave %s for key %d at version %d, where the model has %s"
                    .formatted(
                            model.describe(answer.table(), answer.copy()),
                            Row.describe(answer.row()),
                            model.dataset.sku(answer.key()),
                            answer.version(),
                            Row.describe(expected)));
        }
    }
}
