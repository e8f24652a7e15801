package almanac.engine.commit;

import almanac.engine.catalog.Horizon;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.protocol.ColumnChanges;
import almanac.engine.protocol.ColumnsTag;
import almanac.engine.protocol.EditRights;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Columns;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.Objects;

/**
 * Enters in a draft a change of columns, or its undo. The next base differs only in its {@link Columns}, and the next snapshot has the
 * same runs, so nothing is read, and the copies keep all their files. It carries the tenure on.
 */
record ColumnOperations(Node node, History history, Draft draft, DraftPlacement placement) {
    Outcome change(Operation.ChangeColumns operation) {
        return draft.onceAlone(operation.request(), () -> {
            Table table = draft.table();
            if (!table.exists()) {
                throw node.notFound(draft.name(), table.version());
            }
            if (EditRights.binds(node.catalog(), operation.request().credential())) {
                throw EditRights.lacking("change a table's columns");
            }
            ColumnsTag.check(table, operation.ifColumns());
            ColumnChange change = operation.change();
            commit(
                    operation,
                    change != null ? ColumnChanges.after(table, change) : afterUndoing(table, operation.undone()));
            return ended(operation.upload(), table.version());
        });
    }

    private Columns afterUndoing(Table table, long upload) {
        Columns next = ColumnChanges.afterUndoing(table, upload, history);
        ColumnHistory.Step undone =
                Objects.requireNonNull(table.lineage().columns().requestOf(upload));
        new FilledColumns(node, table, undone).requireNoneHiddenBy(next);
        new HiddenEdits(node, history, table).requireAllComeBackIn(next);
        new ReturningMerges(node, history, table).requireStampsOfCellsIn(next, undone, placement.settings());
        return next;
    }

    private void commit(Operation.ChangeColumns operation, Columns columns) {
        Table table = draft.table();
        ColumnSuccession next = ColumnSuccession.of(draft, placement, columns, false);
        long expiredBefore = Horizon.of(node.catalog()).history().expiredBefore();
        Base.Live content = ((Base.Live) table.base().content()).with(next.columns());
        Base base = table.base().carryOn(draft.nextVersion(), draft.revision(), content, expiredBefore);
        draft.replace(
                Commit.Kind.COLUMNS,
                operation.request(),
                null,
                operation.upload(),
                content.file().rows(),
                null,
                new Commit.Details(
                        operation.change() != null ? Commit.Action.COLUMNS : Commit.Action.UNDO,
                        0,
                        ColumnChanges.describe(next.changes())),
                next.applyTo(base, ColumnHistory.Cause.REQUEST, operation.upload()),
                table.snapshot().edits());
        placement.setRules(next.rules());
    }

    private Outcome.Ended ended(long upload, long base) {
        Table table = draft.table();
        UploadResult result = UploadResult.ofColumns(upload, table, base);
        Outcome.Ended end =
                new Outcome.Ended(upload, Upload.State.COMMITTED, base, result, null, null, table.schema(), List.of());
        draft.remember(Remembered.keyOfUpload(draft.hash(), upload), new Remembered(end));
        return end;
    }
}
