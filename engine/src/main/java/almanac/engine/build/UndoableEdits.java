package almanac.engine.build;

import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Nearby;
import almanac.format.cells.Key;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Values;
import almanac.format.snapshot.Kept;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose edits an undo of the table's file may bring back, and whose merges must be logged for it. Only a kept version
 * that can be read tells which those are. While an undo may come without that, any key is one, since damage to a kept version stops no merge. Tasks only.
 */
final class UndoableEdits {
    private final Node node;
    private final Table table;

    /** Null if they aren't known. */
    private final @Nullable List<Layer> edits;

    UndoableEdits(Node node, TableName name, Table table) {
        this.node = node;
        this.table = table;
        this.edits = find(node, name, table);
    }

    /** By their positions. */
    IntPredicate among(Slice slice, List<Key> keys) {
        List<Layer> known = edits;
        if (known == null || known.isEmpty()) {
            return _ -> known == null;
        }
        Values found = Damage.unlessLost(
                () -> node.slices(table.hash(), Nearby.NONE, Lane.BULK).find(known, slice, KeyBatch.of(keys)));
        return index -> found == null || found.has(index);
    }

    private static @Nullable List<Layer> find(Node node, TableName name, Table table) {
        Tenure tenure = table.lineage().tenure();
        if (tenure.created() || (tenure.upload() == 0 && !table.mayHaveUnlistedUpload())) {
            return List.of();
        }
        History history = new History(node);
        for (Kept kept : history.kept(table)) {
            if (kept.version() == tenure.version() - 1) {
                return Damage.unlessLost(() ->
                        Run.layers(node.snapshots().snapshot(kept.snapshot()).edits()));
            }
        }
        // In this order: an undo that has pinned its version was opened before that expired, so the mirror has it by
        // now.
        return history.mayHaveEditsBeforeTenure(table) || isBeingUndone(node, name, tenure) ? null : List.of();
    }

    private static boolean isBeingUndone(Node node, TableName name, Tenure tenure) {
        return Upload.of(node.catalog(), name)
                .anyMatch(upload -> upload.kind() == Upload.Kind.UNDO && upload.base() == tenure.version());
    }
}
