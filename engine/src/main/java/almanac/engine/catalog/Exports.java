package almanac.engine.catalog;

import almanac.engine.core.Sha256;
import almanac.engine.port.RowBytes;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's latest exports, by which an upload of one is recognised. Such a file repeats the table's edits without any source having
 * taken them over, and is as old as its version. Only nodes with the whole map get these records. A drop deletes them.
 *
 * @param latest newest first
 */
public record Exports(List<Export> latest) {
    public static final Family<Exports> FAMILY =
            Family.of("exports/", Exports.class).decodedForEachRead();
    public static final Exports NONE = new Exports(List.of());
    public static final int LEVEL = 7;

    /** With fewer, a source's own file may have an export's very bytes, since its rows come in the same order by chance. */
    public static final int LEAST_ROWS = 12;

    private static final int MOST = 16;

    /**
     * @param print of its digest
     * @param rows by which it is known if it comes cut into parts. Null unless it is CSV
     * @param mergedMillis the time of the last merge that its version had
     */
    public record Export(long print, @Nullable RowBytes rows, long mergedMillis) {}

    public Optional<Export> find(String digest) {
        long print = printOf(digest);
        return latest.stream().filter(export -> export.print() == print).findAny();
    }

    /** The earliest, since exports under other column names may have the same rows. */
    public Optional<Export> find(RowBytes rows) {
        return latest.stream()
                .filter(export -> rows.equals(export.rows()))
                .min(Comparator.comparingLong(Export::mergedMillis));
    }

    /** Bytes that were exported before keep their earlier time, since a file may be either export. */
    public Exports and(String digest, @Nullable RowBytes rows, long mergedMillis) {
        Export newest = new Export(
                printOf(digest),
                rows,
                Math.min(mergedMillis, find(digest).map(Export::mergedMillis).orElse(mergedMillis)));
        return new Exports(Stream.concat(
                        Stream.of(newest), latest.stream().filter(other -> other.print() != newest.print()))
                .limit(MOST)
                .toList());
    }

    private static long printOf(String digest) {
        return ByteBuffer.wrap(Sha256.of(digest)).getLong();
    }
}
