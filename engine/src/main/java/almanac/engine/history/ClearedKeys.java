package almanac.engine.history;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Key;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.snapshot.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Finds the entries that hold nothing, and that a table's oldest run can do without. */
public final class ClearedKeys {
    private ClearedKeys() {}

    /**
     * @param through the newest version that may go
     * @param isNeeded whether a key's notes, for rows of so many cells, need its entry
     */
    public static Set<Key> needless(
            Node node,
            Table table,
            List<Layer> entries,
            Slice slice,
            long through,
            BiPredicate<Value, Integer> isNeeded) {
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
        KeyBatch cleared = reader.walk(
                        entries,
                        slice,
                        at -> at.version() <= through && at.value().holdsNothing())
                .keys();
        Values notes = reader.find(Run.layers(table.base().notes()), slice, cleared);
        return node.compute(() -> {
            Set<Key> keys = new HashSet<>();
            for (int index = 0; index < cleared.count(); index++) {
                Value noted = notes.get(index);
                if (noted == null || !isNeeded.test(noted, table.columns().storedCells())) {
                    keys.add(cleared.key(index));
                }
            }
            return keys;
        });
    }
}
