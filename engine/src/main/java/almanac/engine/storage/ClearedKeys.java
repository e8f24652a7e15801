package almanac.engine.storage;

import almanac.engine.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.Key;
import almanac.format.KeyBatch;
import almanac.format.Layer;
import almanac.format.Run;
import almanac.format.Slice;
import almanac.format.Table;
import almanac.format.Value;
import almanac.format.Values;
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
                if (noted == null || !isNeeded.test(noted, table.schema().cellCount())) {
                    keys.add(cleared.key(index));
                }
            }
            return keys;
        });
    }
}
