package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadChecks;
import almanac.engine.rebase.LeftOut;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.SomeKeys;
import almanac.engine.storage.LocalTables;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * Holds a replace to {@code max_removed_percent}, which sets the file as it was sent against the file at its base. So no later
 * commit changes the verdict. A refusal always has the exact count. Tasks only.
 *
 * @param table the one that the file was built on, which may have merges from after the base
 * @param unsent picks those that were not sent among keys that the built file lacks
 */
record Removals(
        Node node, LocalTables local, Upload upload, Table table, UnaryOperator<List<Key>> unsent, LeftOut leftOut) {
    /** Takes a file that no merge has been put into. It comes back with its changes, if they had to be counted. */
    Replacement checked(Replacement sent) {
        UploadChecks checks = upload.checks();
        if (!checks.guardsRemovals(table)) {
            return sent;
        }
        long most = checks.mostRemoved(table, leftOut) + leftOut.removed();
        long named = new MergedKeys(node, upload, table).atMost();
        long growth = sent.file().rows() - table.base().file().rows();
        if (sent.knownChanges() == null
                && !WholeFileChanges.areCheap(table, sent)
                && explaining(() -> new RowSample(node, upload.table(), table, sent.file())
                        .addsSurelyAtMost(most - named + growth))) {
            return sent;
        }
        Replacement counted = WholeFileChanges.counted(node, local, upload, table, sent, true);
        long removed = requireNonNull(counted.knownChanges()).removed();
        if (removed + named > most) {
            checks.checkRemoved(
                    table, removed - leftOut.removed() + explaining(() -> moreAtBase(sent, most - removed)), leftOut);
        }
        return counted;
    }

    /** If the base has left the history, it may still be sure that they are no more than {@code allowed}. */
    private long moreAtBase(Replacement sent, long allowed) {
        try {
            return moreAtBase(sent, this::countAtBase);
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED
                    || moreAtBase(sent, keys -> keys.list().size()) > allowed) {
                throw e;
            }
            return allowed;
        }
    }

    /** How many more keys it takes out of the file at its base than out of the table's. Only named ones can differ. */
    private long moreAtBase(Replacement sent, ToIntFunction<SomeKeys> atBase) {
        return new MergedKeys(node, upload, table).sum(named -> {
            SomeKeys lacking = named.lackingIn(sent.fileOver(table));
            SomeKeys left = lacking.only(unsent.apply(lacking.list()));
            return atBase.applyAsInt(left) - lacking.countIn(table.base().file());
        });
    }

    private int countAtBase(SomeKeys keys) {
        if (keys.list().isEmpty() || upload.base() == 0) {
            return 0;
        }
        return History.unlessExpired(node, upload.table(), () -> {
            Table then = Origin.tableAtBase(node, upload, table);
            if (then == null) {
                throw upload.checks().expired();
            }
            return keys.countIn(then.base().file());
        });
    }

    private <T> T explaining(Supplier<T> read) {
        return node.damage().explaining(upload.table(), read);
    }
}
