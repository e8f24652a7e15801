package almanac.engine.upload;

import almanac.engine.history.History;
import almanac.engine.protocol.Received;
import almanac.format.cells.Schema;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.Table;
import java.util.List;

/** What an upload commits, however it came. {@link NextFile} builds the table's next file from it, as often as it takes. */
sealed interface Contents {

    /**
     * A file that was sent. One request is a single part.
     *
     * @param parts in their order
     * @param fresh their rows, but for those that only repeat the previous file's
     */
    record Parts(Schema schema, List<Received> parts, RowSet fresh) implements Contents {}

    /** A part that is given by its digest, which is that of this table's last file. */
    record Digest(LastFiles.Known file, Table table) implements Contents {}

    /** The rows and edits of an earlier version. */
    record Version(History.Pinned source) implements Contents {}

    /** No rows, for an undo of the upload that made the table. */
    record Nothing() implements Contents {}
}
