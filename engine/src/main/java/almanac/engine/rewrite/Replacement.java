package almanac.engine.rewrite;

import almanac.format.Address;
import almanac.format.FileLayer;
import almanac.format.FileRef;
import almanac.format.Rename;
import almanac.format.Run;
import almanac.format.Schema;
import java.util.List;

/**
 * What takes a base's place: columns and a file. A restore also carries the edits and notes that its version had.
 *
 * @param renames turn the table's columns into their namesakes in {@code schema}
 */
public record Replacement(Schema schema, List<Rename> renames, FileLayer file, List<Run> carried, List<Run> notes) {
    public static Replacement of(Schema schema, List<Rename> renames, FileLayer file) {
        return new Replacement(schema, renames, file, List.of(), List.of());
    }

    public long inlineBytes() {
        return file.files().stream()
                .filter(file -> file.address() instanceof Address.Inline)
                .mapToLong(FileRef::length)
                .sum();
    }
}
