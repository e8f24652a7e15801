package almanac.engine.upload;

import almanac.format.Address;
import almanac.format.FileRef;
import almanac.format.FileSet;
import almanac.format.Layer;
import almanac.format.Run;
import almanac.format.Schema;
import almanac.format.Table;
import java.util.List;

/** What takes a base's place: columns and data files. A restore also carries the edits that its version had. */
public record Replacement(Schema schema, FileSet data, List<Run> carried) {
    public long inlineBytes() {
        return data.files().stream()
                .filter(file -> file.address() instanceof Address.Inline)
                .mapToLong(FileRef::length)
                .sum();
    }

    List<Layer> layers() {
        return Table.layers(carried, data);
    }
}
