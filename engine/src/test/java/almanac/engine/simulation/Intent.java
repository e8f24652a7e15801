package almanac.engine.simulation;

import almanac.engine.protocol.UploadOptions;
import almanac.format.cells.ColumnChange;
import java.util.List;

/** What a client's write asks for. */
sealed interface Intent
        permits Batch,
                Intent.ChangeColumns,
                Intent.UndoColumns,
                Intent.Create,
                Intent.Drop,
                Intent.Replace,
                Intent.Restore {
    record ChangeColumns(ColumnChange change) implements Intent {}

    /** Of the change that made a version. */
    record UndoColumns(long version, long upload) implements Intent {}

    record Create(Model shape) implements Intent {}

    record Drop() implements Intent {}

    /** The list of parts is filled in as they are sent. */
    record Replace(UploadOptions options, String key, List<Csv> parts) implements Intent {}

    /** An undo restores the version before an upload, with that upload's version as its base. */
    record Restore(long version, Long base, Boolean refuse, boolean isUndo) implements Intent {}
}
