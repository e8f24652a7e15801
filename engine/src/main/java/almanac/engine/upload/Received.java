package almanac.engine.upload;

import almanac.engine.port.LineNumbers;
import almanac.engine.port.RowParser;
import almanac.format.FileRef;
import java.util.List;

/**
 * A file, or one part of it, that has been read to its end.
 *
 * @param files its rows. Those of a small file may still be inline
 * @param rows counts duplicates too
 */
public record Received(List<FileRef> files, long rows, LineNumbers lines, RowParser.Totals totals) {
    long recordBytes() {
        return files.stream().mapToLong(FileRef::recordBytes).sum();
    }
}
