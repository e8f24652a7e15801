package almanac.engine.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What an upload does to its table. It follows from the upload's stored record, and is all that the steps of an upload go
 * by. A step that must treat each plan in its own way switches over them, so that a new plan can't be forgotten.
 */
public sealed interface UploadPlan {
    /** False for a dry run, which only reports. */
    boolean commits();

    /** Its rows are all of the table's next file. They may be named by a digest in place of being sent. */
    record Replace(boolean commits, boolean mayChangeColumns) implements UploadPlan {}

    /** Its rows go into the table's last file, or take rows out of it if {@code deleteColumn} marks them. */
    record Merge(boolean commits, @Nullable String deleteColumn) implements UploadPlan {}

    /** What differs from the version that it was exported from is committed as edits. */
    record AsEdits(boolean commits) implements UploadPlan {}

    /** An earlier version's rows, columns and edits come back. An undo also keeps the merges that came later. */
    record Restore(boolean isUndo) implements UploadPlan {
        @Override
        public boolean commits() {
            return true;
        }
    }

    static UploadPlan of(Upload.Kind kind, UploadOptions options) {
        if (kind == Upload.Kind.RESTORE || kind == Upload.Kind.UNDO || kind == Upload.Kind.COLUMNS) {
            return new Restore(kind == Upload.Kind.UNDO);
        }
        boolean commits = !options.dryRun();
        RuleOptions.Mode mode = options.ruleOptions().mode();
        if (mode == null) {
            return new Replace(commits, options.allowSchemaChange());
        }
        return switch (mode) {
            case MERGE -> new Merge(commits, options.ruleOptions().deleteColumn());
            case EDITS -> new AsEdits(commits);
        };
    }

    /** Whether the files that it builds become the table's, so that the copies should fetch them ahead. */
    default boolean stages() {
        return switch (this) {
            case Replace _, Merge _, Restore _ -> commits();
            case AsEdits _ -> false;
        };
    }

    /** Whether it commits a whole file that is new to the table. */
    default boolean replacesFile() {
        return this instanceof Replace && commits();
    }
}
