package almanac.engine.protocol;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.Replacement;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;

/** The refusals that follow from an upload's base, its guards and what was committed since. Builders run them early, and the committer last. */
public final class UploadChecks {
    private final UploadPlan plan;
    private final UploadOptions options;
    private final long base;
    private final TableName table;
    private final EditPolicy policy;
    private final UploadColumns columns;

    UploadChecks(Upload upload) {
        this.plan = upload.plan();
        this.options = upload.options();
        this.base = upload.base();
        this.table = upload.table();
        this.policy = upload.policy();
        this.columns = upload.columns();
    }

    /** Throws the refusal, if there is one, of the upload's base at its opening. */
    public void checkOpening(Table current, History history) {
        if (base > current.version()) {
            throw ErrorCode.INVALID_BASE.because("The base " + base + " is above the table's version, "
                    + current.version() + ". Give the version that the file was made from.");
        }
        if (options.base() != null && Math.max(1, base) < history.oldestVersion(current)) {
            throw expired();
        }
        check(current);
        if (!options.create()) {
            requireTable(current);
        }
    }

    /** Throws the refusal, if there is one, that follows from what was committed after the base. */
    public void check(Table current) {
        switch (plan) {
            case UploadPlan.Replace _, UploadPlan.Merge _, UploadPlan.Restore _ -> requireSameFile(current);
            case UploadPlan.AsEdits _ -> requireTable(current);
        }
        if (options.refuses() && current.version() > base) {
            throw conflict(
                    current,
                    "The table was edited after the base " + base
                            + ". Start again from the current version, or keep those edits with on_conflict=rebase.");
        }
        if (base < current.snapshot().purgedThrough()) {
            throw expired();
        }
    }

    private void requireSameFile(Table current) {
        if (current.base().replacedAt() > base) {
            throw conflict(
                    current,
                    "The table was replaced, restored or dropped at version "
                            + current.base().replacedAt() + ", after the base " + base
                            + ". Start again from the current version.");
        }
    }

    private void requireTable(Table current) {
        if (!current.exists()) {
            throw table.notFound();
        }
    }

    /** As {@link #check(Table)}, and for what is to replace the table's file. */
    public void check(Table current, Replacement replacement) {
        check(current);
        columns.check(current, replacement.renames(), replacement.schema());
        Merged merged = replacement.merged();
        if (merged != null && current.exists() && !current.schema().equals(replacement.schema())) {
            throw conflict(current, "The table was made while the file arrived. Send the file again.");
        }
        if ((plan instanceof UploadPlan.Replace || plan instanceof UploadPlan.Merge)
                && plan.commits()
                && current.exists()
                && current.base().version() > base
                && !columns.tableSchemaFor(current, replacement.schema().columns())
                        .equals(replacement.schema())) {
            // Its rows were read into the file's own columns. The next try reads them into the table's.
            throw ErrorCode.UNAVAILABLE.because("The table was made while the file arrived. Try again.");
        }
        FileGuards.checkExpected(
                options.ruleOptions().expectRows(),
                merged != null ? merged.keys() : replacement.file().rows());
        if (guardsShrink()) {
            FileLayer previous = current.base().file();
            FileGuards.checkShrink(
                    previous.rowsAsSent(), previous.endsWithLineBreak(), replacement.file(), merged != null);
        }
    }

    /** For a file that was exported with so many rows. */
    void checkRows(long exportedRows, FileLayer file) {
        FileGuards.checkExpected(options.ruleOptions().expectRows(), file.rows());
        if (guardsShrink()) {
            FileGuards.checkShrink(exportedRows, true, file, false);
        }
    }

    private boolean guardsShrink() {
        return !policy.allowsShrink() && !options.allowEmpty();
    }

    static AlmanacException conflict(Table current, String message) {
        return ErrorCode.CONFLICT.because(message).with("version", current.version());
    }

    private AlmanacException expired() {
        return ErrorCode.VERSION_EXPIRED.because(
                "The base " + base + " is older than the table's history. Start again from the current version.");
    }
}
