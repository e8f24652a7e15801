package almanac.engine.commit;

import almanac.engine.node.Node;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.format.cells.Key;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Enters in a draft the clears that a sweep has found due. Edits may have come since, so each key is looked at again. */
record ExpiredEdits(Node node, Draft draft) {
    Outcome clear(Operation.Expire expire) {
        Table table = draft.table();
        List<Key> keys = IntStream.range(0, expire.keys().count())
                .mapToObj(index -> Key.of(
                        table.hash(),
                        Arrays.copyOfRange(
                                expire.keys().bytes(),
                                expire.keys().start(index),
                                expire.keys().ends()[index])))
                .sorted()
                .toList();
        Map<Key, Value> entries = node.layers().find(Run.layers(table.snapshot().edits()), keys, draft.lane());
        if (!entries.isEmpty()) {
            Value cleared =
                    Entry.clear(table.version() + 1, table.schema().cellCount()).encode();
            // The sweep's time is from before these entries, and a node that restarted may have dated them with an
            // earlier one.
            long nowMillis = Math.min(expire.nowMillis(), node.clock().millis());
            entries.values().stream()
                    .mapToLong(Value::dueMillis)
                    .filter(due -> due > nowMillis && due <= expire.nowMillis())
                    .min()
                    .ifPresent(due -> draft.changeDeadlines(before -> before.and(due)));
            Run change = node.compute(() -> {
                RunBuffer clears = new RunBuffer();
                keys.stream()
                        .filter(key ->
                                entries.containsKey(key) && entries.get(key).dueMillis() <= nowMillis)
                        .forEach(key -> clears.add(key, cleared));
                return clears.toRun();
            });
            if (!change.isEmpty()) {
                draft.expire(change);
            }
        }
        Operation.Expire.End end = expire.end();
        if (end != null) {
            draft.changeDeadlines(before -> before.swept(end.sweepsBefore(), end.leftMillis()));
        }
        // The sweep's end counts on these keys, so an answer must not rest on a state that is out of date.
        draft.set(draft.table());
        return new Outcome.Done();
    }
}
