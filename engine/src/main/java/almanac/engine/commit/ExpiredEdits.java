package almanac.engine.commit;

import almanac.engine.catalog.Deadlines;
import almanac.engine.node.Node;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.storage.Nearby;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.keyed.Entry;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Enters in a draft the clears that a sweep has found due. Edits may have come since, so each key is looked at again. */
record ExpiredEdits(Node node, Draft draft) {
    Outcome clear(Operation.Expire expire) {
        if (expire.keys().count() > 0 && draft.table().exists()) {
            clearThoseDue(expire);
        }
        Operation.Expire.End end = expire.end();
        if (end != null) {
            draft.changeDeadlines(before -> before.swept(end.sweepsBefore(), end.leftMillis()));
        }
        // The sweep's end counts on these keys, so an answer must not rest on a state that is out of date.
        draft.set(draft.table());
        return new Outcome.Done();
    }

    private void clearThoseDue(Operation.Expire expire) {
        Table table = draft.table();
        List<Key> keys = node.compute(() -> keysOf(expire.keys(), table));
        // A sweep sends neighbouring keys, so one read of each layer finds them all.
        Values entries = node.slices(table.hash(), Nearby.NONE, draft.lane())
                .find(
                        Run.layers(Operation.Expire.runsAfter(table, expire.after())),
                        Slice.around(keys.getFirst().hash(), keys.getLast().hash()),
                        node.compute(() -> KeyBatch.of(keys)));
        Value cleared =
                Entry.clear(table.version() + 1, table.columns().storedCells()).encode();
        // The sweep's time is from before these entries, and a node that restarted may have dated them with an earlier
        // one.
        long nowMillis = Math.min(expire.nowMillis(), node.clock().millis());
        Clears clears = node.compute(() -> {
            RunBuffer due = new RunBuffer();
            long leftMillis = Deadlines.NEVER;
            for (int index = 0; index < keys.size(); index++) {
                Value entry = entries.get(index);
                long dueMillis = entry == null ? Deadlines.NEVER : entry.dueMillis();
                if (dueMillis <= nowMillis) {
                    due.add(keys.get(index), cleared);
                } else if (dueMillis <= expire.nowMillis()) {
                    leftMillis = Math.min(leftMillis, dueMillis);
                }
            }
            return new Clears(due.toRun(), leftMillis);
        });
        if (clears.leftMillis() != Deadlines.NEVER) {
            draft.changeDeadlines(before -> before.and(clears.leftMillis()));
        }
        if (!clears.run().isEmpty()) {
            draft.expire(clears.run());
        }
    }

    /** @param leftMillis the first deadline of the keys that are due only by the sweep's time */
    private record Clears(Run run, long leftMillis) {}

    private static List<Key> keysOf(Keys stored, Table table) {
        return IntStream.range(0, stored.count())
                .mapToObj(index -> Key.of(
                        table.hash(), Arrays.copyOfRange(stored.bytes(), stored.start(index), stored.ends()[index])))
                .sorted()
                .toList();
    }
}
