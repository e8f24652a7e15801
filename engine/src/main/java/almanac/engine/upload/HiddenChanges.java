package almanac.engine.upload;

import almanac.engine.node.Node;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.SomeKeys;
import almanac.engine.storage.Damage;
import almanac.format.cells.Key;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Tells a repeat from a new file whose changes all lie under later merges. The undo of such a merge would lose them. Tasks only.
 *
 * @param unrepeated see {@link NextFile#unrepeatedAmong}
 */
record HiddenChanges(Node node, Upload upload, Table table, UnaryOperator<List<Key>> unrepeated) {
    /** Takes a file that no merge has been put into. True if the file at the base is gone. */
    boolean areIn(FileLayer sent) {
        try {
            return new MergedKeys(node, upload, table).sum(named -> countAmong(named, sent)) > 0;
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return true;
        }
    }

    private int countAmong(SomeKeys named, FileLayer sent) {
        Table then = named.list().isEmpty() || upload.base() == 0 ? null : Origin.tableAtBase(node, upload, table);
        if (then == null || !then.exists()) {
            return named.list().size();
        }
        return unrepeated.apply(named.differingIn(sent, then).list()).size();
    }
}
