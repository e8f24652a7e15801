package almanac.engine.protocol;

import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Lineage;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an upload must know of its table at its base. It is in the upload's record, since the history may not last as long.
 *
 * @param merges how many the table had had
 * @param purges how many it had had when the upload was opened
 * @param opening null in a record of 0.3.0-preview
 * @param base the file that holds a replace's {@link Base}. The cleaner keeps all that it names while the upload is open
 * @param mergedMillis the time of its last merge
 * @param lapsedMillis the hours of its merges up to this time had ended at the opening
 * @param openedAt null in a record of 0.3.0
 * @param isExport whether its file has turned out to be one of the table's {@link almanac.engine.catalog.Exports}
 */
public record Origin(
        long merges,
        long purges,
        long rows,
        long rowsAsSent,
        boolean endsWithLineBreak,
        @Nullable Opening opening,
        @Nullable FileRef base,
        long mergedMillis,
        long lapsedMillis,
        @Nullable OpenedAt openedAt,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isExport) {
    /**
     * The table's versions when the upload was opened, whatever base it declared.
     *
     * @param first at its first try. It may lack the columns that were added later
     * @param last at this try, which took its rules from that version
     */
    public record Opening(long first, long last) {}

    /** {@code lapsed} is the time up to which the table's merges no longer stand. */
    public Origin opened(Opening versions, OpenedAt at, long lapsed) {
        return new Origin(
                merges,
                purges,
                rows,
                rowsAsSent,
                endsWithLineBreak,
                versions,
                base,
                mergedMillis,
                Math.min(lapsed, mergedMillis),
                at,
                false);
    }

    /** For a file that is an export. The merges after {@code lapsed} stand against it, whatever their hours. */
    Origin ofExport(long lapsed) {
        return new Origin(
                merges,
                purges,
                rows,
                rowsAsSent,
                endsWithLineBreak,
                opening,
                base,
                mergedMillis,
                Math.min(lapsed, lapsedMillis),
                openedAt,
                true);
    }

    static Origin of(Base base, long purges) {
        FileLayer file = base.file();
        return new Origin(
                base.lineage().trail().merges(),
                purges,
                file.rows(),
                file.rowsAsSent(),
                file.endsWithLineBreak(),
                null,
                null,
                base.lineage().standing().lastMillis(),
                0,
                null,
                false);
    }

    private static Origin of(Upload upload, Table then, long purges) {
        Origin counts = of(then.base(), purges);
        FileRef stored = then.snapshot().base();
        // One that is inline was made by the very swap that opens the upload.
        boolean keeps = upload.plan() instanceof UploadPlan.Replace
                && then.exists()
                && !(stored.address() instanceof Address.Inline);
        return new Origin(
                counts.merges,
                purges,
                counts.rows,
                counts.rowsAsSent,
                counts.endsWithLineBreak,
                null,
                keeps ? stored : null,
                counts.mergedMillis,
                0,
                null,
                false);
    }

    /** The table at a replace's base, of which only the columns, the file and the merges are of any use. Null if that is gone. Tasks only. */
    public static @Nullable Table tableAtBase(Node node, Upload upload, Table current) {
        Origin origin = upload.origin();
        try {
            return origin == null || origin.base == null
                    ? new History(node).recorded(current, upload.base())
                    : node.snapshots()
                            .withBase(Snapshot.none(current.snapshot().seed())
                                    .numbered(upload.base())
                                    .move(origin.base, UnaryOperator.identity(), UnaryOperator.identity()));
        } catch (MissingObjectException _) {
            return null;
        }
    }

    /** Null if the history no longer tells, or if a rival has come since its base. */
    public static @Nullable Origin find(Upload upload, Table current, History history) {
        Lineage lineage = current.lineage();
        long base = upload.base();
        if (current.base().replacedAt() <= base
                || upload.plan() instanceof UploadPlan.Merge
                || upload.plan() instanceof UploadPlan.AsEdits) {
            return of(upload, current, lineage.purges());
        }
        if (upload.checks().rivalAt(current) > base) {
            return null;
        }
        if (upload.plan() instanceof UploadPlan.Restore
                && base == lineage.tenure().version()) {
            // No guard holds an undo.
            return new Origin(lineage.tenure().merges(), lineage.purges(), 0, 0, false, null, null, 0, 0, null, false);
        }
        try {
            Table then = base == 0 ? new Table(current.snapshot(), Base.NONE) : history.recorded(current, base);
            return then == null ? null : of(upload, then, lineage.purges());
        } catch (MissingObjectException _) {
            return null;
        }
    }
}
