package almanac.engine.protocol;

import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.history.EditTags;
import almanac.engine.history.History;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.SkippedLines;
import almanac.engine.rebase.Comparison;
import almanac.engine.rebase.HandEditing;
import almanac.engine.rebase.HandEdits;
import almanac.engine.rebase.MergedRows;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Replacement;
import almanac.engine.storage.Damage;
import almanac.engine.storage.LocalTables;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file that is to be saved as edits, compared with the version that it was made from.
 *
 * @param rows its distinct keys
 * @param bytes about what its edits take in memory
 */
public record ChangedExport(
        HandEdits edits,
        long rows,
        long bytes,
        Preview preview,
        @Nullable SkippedLines skipped) {
    /** Throws the refusal, if there is one, that follows from the base and the file alone. Tasks only. */
    public static ChangedExport of(Node node, LocalTables local, Upload upload, Replacement sent, Charge charge) {
        Schema schema = sent.schema();
        FileLayer file = sent.file();
        Columns columns;
        Gathered gathered;
        Preview preview;
        try (History.Pinned base = new History(node).pin(upload.table(), upload.base())) {
            Table exported = base.table();
            if (!exported.schema().hasShapeOf(schema)) {
                throw upload.columns().mismatch(exported.schema(), schema.columns());
            }
            gathered = new Gathered(exported.schema(), schema, charge);
            Replacement changed = Replacement.of(inOrderOf(schema, exported.columns()), file);
            preview = node.damage()
                    .explaining(
                            upload.table(), () -> Comparison.of(node, local, exported, changed, List.of(), gathered));
            columns = inOrderOf(schema, node.table(upload.table()).columnsOf(exported));
        }
        ChangedExport export = new ChangedExport(
                new HandEdits(columns, gathered.changes),
                file.rows(),
                gathered.bytes + (long) HandEdits.CHANGE_BYTES * gathered.changes.size(),
                preview,
                sent.skipped());
        upload.checks().checkRows(export.baseRows(), preview.removed(), file);
        gathered.checkLimits(preview);
        // The edits keep all of the table's files, and this node may still have what the store has lost.
        List<FileRef> kept = node.table(upload.table()).files();
        node.damage().requireSound(upload.table(), kept, Damage.Check.ofLate(node.nowMillis(), kept));
        return export;
    }

    /** The file's columns, with the ids of their namesakes. */
    private static Columns inOrderOf(Schema file, Columns exported) {
        List<Long> ids = exported.ids();
        return Columns.of(
                file,
                file.columns().stream()
                        .map(name -> ids.get(Schema.indexOf(exported.schema().columns(), name)))
                        .toList());
    }

    /** Those of the table's next version. Throws the refusal, if there is one. */
    public Run entries(Node node, Upload upload, Table table, EditTags tags, Lane lane) {
        return run(editing(node, upload, table, tags), lane);
    }

    /** The end of a dry run, whose report has the changed rows that the table has changed too. Throws the refusal, if there is one. */
    public Outcome.Ended tryOn(
            Node node, Upload upload, Table table, Supplier<ObjectWriter> objects, @Nullable String digest) {
        HandEditing editing = editing(node, upload, table, new EditTags(node, EditPolicy.UNSET, false));
        run(editing, Lane.BULK);
        Run report = editing.report(objects);
        Outcome.Ended end = end(upload, table, digest);
        return report.isEmpty()
                ? end
                : new Outcome.Ended(
                        end.upload(),
                        end.state(),
                        end.base(),
                        end.result(),
                        null,
                        digest,
                        edits.columns().schema(),
                        List.of(report));
    }

    private HandEditing editing(Node node, Upload upload, Table table, EditTags tags) {
        upload.checks().check(table);
        if (!table.columns().hasKeyOf(edits.columns())) {
            throw UploadChecks.conflict(table, "The table has another key column by now. Export it again.");
        }
        return new HandEditing(
                node,
                upload.table(),
                table,
                upload.base(),
                edits,
                upload.columns().rulesNow(table),
                tags,
                upload.request());
    }

    private Run run(HandEditing editing, Lane lane) {
        try {
            return editing.run(lane);
        } catch (AlmanacException e) {
            throw e.code() != ErrorCode.CONFLICT
                    ? e
                    : e.with("previous_rows", baseRows())
                            .with("added", preview.added())
                            .with("changed", preview.changed())
                            .with("removed", preview.removed());
        }
    }

    /** The table is the one that it has made, or for a dry run the one that it was tried on. */
    public Outcome.Ended end(Upload upload, Table table, @Nullable String digest) {
        boolean isDry = !upload.plan().commits();
        UploadResult result = new UploadResult(
                upload.id(),
                table.version(),
                upload.base(),
                false,
                rows,
                baseRows(),
                table.schema(),
                Rebased.Counts.ZERO,
                changes(),
                isDry ? preview : null,
                RuleOptions.Mode.EDITS,
                skipped,
                0,
                null,
                null,
                MergedRows.NONE,
                /* inReview= */ false,
                /* onlyColumns= */ false);
        Upload.State state = isDry ? Upload.State.ABORTED : Upload.State.COMMITTED;
        return new Outcome.Ended(upload.id(), state, upload.base(), result, null, digest, null, List.of());
    }

    public FileChanges changes() {
        return new FileChanges(preview.added(), preview.changed(), preview.removed());
    }

    private long baseRows() {
        return rows - preview.added() + preview.removed();
    }

    /** It stops at the limits, and leaves the refusal until the guards have had their say. */
    private static final class Gathered implements Comparison.Listener {
        /** The changes are held as they are, and then as a message or as entries. */
        private static final int COPIES = 2;

        final Charge charge;

        /** For each of the file's cells, its position in the base. */
        final int[] sources;

        final List<HandEdits.Change> changes = new ArrayList<>();
        long bytes;

        Gathered(Schema base, Schema file, Charge charge) {
            this.charge = charge;
            this.sources = file.cellsIn(base);
        }

        @Override
        public synchronized void differs(byte[] key, byte @Nullable [] old, byte @Nullable [] fresh) {
            long rowBytes = (long) key.length + (old == null ? 0 : old.length) + (fresh == null ? 0 : fresh.length);
            bytes += rowBytes;
            if (changes.size() < Limits.HAND_EDITED_ROWS && bytes <= Limits.JSON_BYTES) {
                charge.add(COPIES * (rowBytes + HandEdits.CHANGE_BYTES));
                changes.add(new HandEdits.Change(key, old == null ? null : inFileOrder(old), fresh));
            }
        }

        void checkLimits(Preview all) {
            long count = all.added() + all.changed() + all.removed();
            if (count > changes.size()) {
                throw ErrorCode.TOO_LARGE.because(
                        "The file differs from its base in " + count + " rows. As edits, at most "
                                + Limits.HAND_EDITED_ROWS + " rows and " + (Limits.JSON_BYTES >> 20)
                                + " MiB may, old and new together. Upload it with its base alone, so that it replaces the table.");
            }
        }

        private byte[] inFileOrder(byte[] stored) {
            List<String> cells = Cells.decode(stored);
            return Cells.encode(Arrays.stream(sources).mapToObj(cells::get).toList());
        }
    }
}
