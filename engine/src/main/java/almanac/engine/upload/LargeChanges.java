package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.node.Node;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.AtBase;
import almanac.engine.rebase.ChangedRows;
import almanac.engine.rebase.LeftOut;
import almanac.engine.rebase.Replacement;
import almanac.engine.storage.LocalTables;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Table;

/**
 * Holds a replace to {@code max_changed_percent}. Like {@link Removals}, it sets the file as it was sent against the file at its
 * base, and a refusal has the exact counts. Tasks only.
 *
 * @param table the one that the file was built on, which may have merges from after the base
 */
record LargeChanges(Node node, LocalTables local, Upload upload, Table table, AtBase atBase, LeftOut leftOut) {

    /** A sample shows first that the keys which only change places take no more than this part of the limit. */
    private static final int EXCHANGED_PARTS = 10;

    /** Takes a file that no merge has been put into. It comes back with its changes, if they had to be counted. */
    Replacement checked(Replacement sent) {
        return upload.checks().guardsChanges(table, leftOut)
                ? node.damage().explaining(upload.table(), () -> counted(sent))
                : sent;
    }

    private Replacement counted(Replacement sent) {
        ChangedRows rows = new ChangedRows(node, upload.table(), table, sent, atBase);
        MergedKeys named = new MergedKeys(node, upload, table);
        long surelyAllowed = upload.checks().mostChanged(table, leftOut) - named.atMost();
        boolean isCheap =
                (sent.knownChanges() != null && rows.keepsColumns()) || WholeFileChanges.areCheap(table, sent);
        if (!isCheap && areSurelyAtMost(surelyAllowed, sent, rows)) {
            return sent;
        }
        Replacement counted =
                rows.keepsColumns() ? WholeFileChanges.counted(node, local, upload, table, sent, true) : sent;
        FileChanges changes = rows.keepsColumns() ? requireNonNull(counted.knownChanges()) : rows.againstTable(local);
        if (changes.total() > surelyAllowed) {
            FileChanges exact = named.bySlice(keys -> rows.moreAtBase(keys, tableAtBase())).stream()
                    .reduce(changes.minus(rows.ofKeptMerges()), FileChanges::plus);
            upload.checks().checkChanged(table, exact, leftOut);
        }
        return counted;
    }

    /** Rows are drawn from the new file alone. Those that it removes are as many as it adds, less its growth. */
    private boolean areSurelyAtMost(long most, Replacement whole, ChangedRows rows) {
        long growth = whole.file().rows() - table.base().file().rows();
        if (most <= Math.abs(growth)) {
            return false;
        }
        RowSample sample = new RowSample(node, upload.table(), table, whole.file());
        long mostAdded = Math.max(0, growth) + (most - Math.abs(growth)) / EXCHANGED_PARTS;
        return sample.addsSurelyAtMost(mostAdded) && sample.hasSurelyAtMost(most - (mostAdded - growth), rows::among);
    }

    private Table tableAtBase() {
        Table then = atBase.table().get();
        if (then == null) {
            throw upload.checks().expired();
        }
        return then;
    }
}
