package almanac.engine.build;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Damage;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Tasks;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import org.jspecify.annotations.Nullable;

/** Holds a table's last file open on this builder for one upload, from its first use until it is closed. Tasks only. */
public final class PreviousFile implements AutoCloseable {
    /** @param rows as they were laid out when it was opened. Its differences may have been merged since */
    record Open(NumberedFile rows, long baseVersion) {
        FileLayer file() {
            return rows.file();
        }

        LocalTables.Local local() {
            return rows.local();
        }
    }

    private final Damage damage;
    private final PreviousFiles files;
    private final TableName name;
    private final Damage.Check check;
    private @Nullable Open open;
    private boolean isClosed;

    public PreviousFile(Damage damage, PreviousFiles files, Upload upload) {
        this.damage = damage;
        this.files = files;
        this.name = upload.table();
        this.check = checkFor(upload);
    }

    /** How the table is checked before an upload rests on it. Asking to overwrite is the cure for damage, so it must find all. */
    public static Damage.Check checkFor(Upload upload) {
        return Boolean.TRUE.equals(upload.options().overwriteEdits()) ? Damage.Check.WHOLE : Damage.Check.LAST_BYTE;
    }

    /** Null if this builder can't open it, or if the store has lost any of the table. */
    @Nullable
    Open tryToOpen(Table table) {
        Tasks.attempt("open the previous file", () -> {
            if (open == null && damage.survey(name, check) != null) {
                throw Damage.error();
            }
            open(table);
        });
        return open;
    }

    /** As {@link #open}, and with the merges that have come since that. The row files are the same, and stay open. */
    Open openAsOf(Table table) {
        Open was = open(table);
        if (was.baseVersion() != table.base().version()) {
            open = null;
            try (LocalTables.Local _ = was.local()) {
                return open(table);
            }
        }
        return was;
    }

    Open open(Table table) {
        if (open == null) {
            NumberedFile opened = damage.explaining(name, () -> files.open(name, table));
            if (open != null || isClosed) {
                opened.close();
            } else {
                open = new Open(opened, table.base().version());
            }
        }
        if (open == null) {
            throw Upload.overtaken();
        }
        return open;
    }

    /** Has the next use fetch the file again, and returns what to tell the upload that met the damage. */
    public AlmanacException damaged() {
        AlmanacException failure =
                open == null ? Upload.overtaken() : open.local().damaged();
        release();
        return failure;
    }

    @Override
    public void close() {
        isClosed = true;
        release();
    }

    private void release() {
        if (open != null) {
            open.local().close();
            open = null;
        }
    }
}
