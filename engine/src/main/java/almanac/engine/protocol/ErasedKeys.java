package almanac.engine.protocol;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Key;
import almanac.format.keyed.Entry;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys whose rows a purge that is under way leaves out of the table's file.
 *
 * @param differences oldest first: their removal, and then the rows that were put back
 */
public record ErasedKeys(List<Run> differences) {
    /** Those, in key order, whose deletion these later edits have cleared, so that the file's row shows again. */
    public List<Key> neededBy(Node node, Table table, List<Run> edits, Lane lane) {
        List<Key> needed = new ArrayList<>();
        if (differences.isEmpty() || edits.isEmpty()) {
            return needed;
        }
        List<Layer> entries = Run.layers(edits);
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, lane);
        int cellCount = table.columns().storedCells();
        for (Slice slice : Slice.ALL.split(Slice.bitsFor(entries, node.sizes().sliceBytes()))) {
            KeyBatch followers = reader.walk(
                            entries,
                            slice,
                            at -> at.value().entry(cellCount, null).presence() == Entry.Presence.FREE)
                    .keys();
            Values rows = reader.find(FileLayer.layersOf(differences), slice, followers);
            for (int index = 0; index < followers.count(); index++) {
                Value row = rows.get(index);
                if (row != null && row.kind().deletes()) {
                    needed.add(followers.key(index));
                }
            }
        }
        return needed;
    }

    /** Without the keys of these rows. */
    public ErasedKeys without(Run putBack) {
        return new ErasedKeys(
                Stream.concat(differences.stream(), Stream.of(putBack)).toList());
    }
}
