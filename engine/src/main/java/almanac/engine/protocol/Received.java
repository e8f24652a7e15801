package almanac.engine.protocol;

import almanac.engine.port.LineNumbers;
import almanac.engine.port.RowParser;
import almanac.format.keyed.FileRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file, or one part of it, that has been read to its end.
 *
 * @param files its rows, but for those that are {@code repeated}. Those of a small file may still be inline
 * @param rows counts duplicates too
 * @param repeated which rows of the previous file it repeats, if it was compared with that
 * @param dialect a fingerprint of the options that it was read with
 */
public record Received(
        List<FileRef> files,
        long rows,
        LineNumbers lines,
        RowParser.Totals totals,
        @Nullable FileRef repeated,
        long dialect) {
    public long recordBytes() {
        return files.stream().mapToLong(FileRef::recordBytes).sum();
    }
}
