package almanac.engine.storage;

import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.StoredRows;
import almanac.format.rows.RowFile;

/** Reads a row file from the store a window at a time, and blames the store for any damage. Tasks only. */
public record RowFileWindows(FileRef file, StoredRows stored) {
    public static RowFileWindows open(Scheduler scheduler, StoredFiles files, FileRef file, ObjectStore.Lane lane) {
        StoredRows.Ranges ranges = (offset, length) -> scheduler.await(files.range(file, offset, length, lane));
        return new RowFileWindows(file, StoredFiles.checked(file, () -> RowFile.inStore(file, ranges)));
    }

    /** See {@link StoredRows#window}. */
    public StoredRows.Window at(int place, int recordBytes) {
        StoredRows.Window window = StoredFiles.checked(file, () -> stored.window(place, recordBytes));
        return new StoredRows.Window(
                each -> StoredFiles.checked(file, () -> {
                    window.rows().forEach(each);
                    return true;
                }),
                window.nextPlace());
    }
}
