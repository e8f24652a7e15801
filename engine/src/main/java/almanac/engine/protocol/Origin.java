package almanac.engine.protocol;

import almanac.engine.history.History;
import almanac.engine.port.MissingObjectException;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Lineage;
import almanac.format.snapshot.Table;
import org.jspecify.annotations.Nullable;

/**
 * What an upload must know of its table at its base. It is in the upload's record, since the history may not last as long.
 *
 * @param merges how many the table had had
 * @param purges how many it had had when the upload was opened
 */
public record Origin(long merges, long purges, long rows, long rowsAsSent, boolean endsWithLineBreak) {
    static Origin of(Base base, long purges) {
        FileLayer file = base.file();
        return new Origin(
                base.lineage().trail().merges(), purges, file.rows(), file.rowsAsSent(), file.endsWithLineBreak());
    }

    /** Null if the history no longer tells, or if the upload has no use for it. */
    public static @Nullable Origin find(Upload upload, Table current, History history) {
        Lineage lineage = current.lineage();
        long base = upload.base();
        if (current.base().replacedAt() <= base || upload.plan() instanceof UploadPlan.Merge) {
            return of(current.base(), lineage.purges());
        }
        if (upload.plan() instanceof UploadPlan.AsEdits || upload.checks().rivalAt(current) > base) {
            return null;
        }
        if (upload.plan() instanceof UploadPlan.Restore
                && base == lineage.tenure().version()) {
            // No guard holds an undo.
            return new Origin(lineage.tenure().merges(), lineage.purges(), 0, 0, false);
        }
        try {
            Table then = base == 0 ? new Table(current.snapshot(), Base.NONE) : history.recorded(current, base);
            return then == null ? null : of(then.base(), lineage.purges());
        } catch (MissingObjectException _) {
            return null;
        }
    }
}
