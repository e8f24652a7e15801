package almanac.engine.port;

import almanac.engine.core.Encoding;
import almanac.engine.core.Limits;
import almanac.engine.core.RangeAnswer;
import almanac.format.cells.Schema;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns files into rows, on a builder's own cores and in bounded memory. Futures fail with {@code AlmanacException}; an
 * error in a file has {@code line} and {@code part}.
 */
public interface RowParser {
    /**
     * How to read a file. A null leaves the choice to the file itself.
     *
     * @param needsRows whether the upload is refused if this file has no rows, so that the reader may say why it has none
     * @param marksDeletions whether one of its columns only marks rows, and won't be the table's. Stored fingerprints of
     *     dialects leave it out
     */
    record Dialect(
            Encoding encoding,
            @Nullable String delimiter,
            CsvLayout layout,
            boolean needsRows,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean marksDeletions) {
        public Dialect(Encoding encoding, @Nullable String delimiter, CsvLayout layout, boolean needsRows) {
            this(encoding, delimiter, layout, needsRows, false);
        }

        /** For a part that was cut from a file in this dialect, and given a top that states its layout. */
        public Dialect ofCutPart() {
            return new Dialect(
                    encoding, delimiter, layout.skipping(CsvLayout.LINES_ABOVE_IN_PART), needsRows, marksDeletions);
        }

        public int mostColumns() {
            return Limits.COLUMNS + (marksDeletions ? 1 : 0);
        }
    }

    /** A file whose header has been read. Call one of {@code read} and {@code skip}, or neither, and then close it. */
    interface Source extends AutoCloseable {
        /** The column names: stripped of spaces, none empty, and no two alike under {@link Schema#fold}. Throws if they may be a title. */
        List<String> header();

        /** The same, but a name that is the table's only column is no title. A new table has no columns. */
        default List<String> headerFor(Supplier<List<String>> tableColumns) {
            return header();
        }

        /** The same file, whose keys without a length are read as its table remembers, unless its own options say how. */
        default Source recalling(RangeAnswer answer) {
            return this;
        }

        /**
         * Reads the rows into the schema's order. The schema has exactly the header's columns, in any order or case. Each
         * chunk of the file gets a handler of its own, and several run at once.
         */
        <T> Reading<T> read(Schema schema, Supplier<Handler<T>> handlers);

        /** Reads to the end without parsing, and returns the digest of what it read. */
        CompletableFuture<String> skip();

        /** Stops any reading, which fails its futures. */
        @Override
        void close();
    }

    /** Works on one chunk's rows, on the thread that parses them, while they are in its cache. */
    interface Handler<T> {
        /** Takes at least one row, and as a rule all. It must not keep the arrays. */
        void accept(almanac.format.codec.Chunk rows);

        /** Shows the first of the rows that {@link #accept} will get next, so that work on them can begin while they are in the cache. */
        default void lookAhead(almanac.format.codec.Chunk soFar) {}

        T finish();
    }

    /** What a handler made of a chunk, and the lines of the chunk's rows. */
    record Chunk<T>(T value, int rows, LineNumbers lines) {}

    /**
     * @param bytes the size of the file, unzipped
     * @param digest of some {@link DigestKind}
     * @param head the same hash of their first {@link #HEAD_BYTES}. Null in a part that an earlier release saved
     * @param endsInsideLine whether the file has no final line break, as one that was cut mostly hasn't
     * @param skipped null in a part that an earlier release saved
     * @param rows null unless it was cut from a longer file
     */
    record Totals(
            long bytes,
            String digest,
            @Nullable String head,
            boolean endsInsideLine,
            SkippedLines.@Nullable OfPart skipped,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RowBytes rows) {
        public static final int HEAD_BYTES = 1 << 20;

        public Totals with(SkippedLines.OfPart lines) {
            return new Totals(bytes, digest, head, endsInsideLine, lines, rows);
        }

        public Totals withRows(@Nullable RowBytes sum) {
            return new Totals(bytes, digest, head, endsInsideLine, skipped, sum);
        }

        /** Of the file that these parts were cut from, in order. Null unless all of them tell. */
        public static @Nullable RowBytes rowsIn(List<Totals> parts) {
            List<RowBytes> told = parts.stream()
                    .flatMap(part -> Stream.ofNullable(part.rows()))
                    .toList();
            return told.size() < parts.size() ? null : told.stream().reduce(RowBytes.NONE, RowBytes::then);
        }

        /** Of an upload's parts, in order. Null unless all of them tell. */
        public static @Nullable SkippedLines skippedIn(List<Totals> parts) {
            List<SkippedLines.OfPart> told = parts.stream()
                    .flatMap(part -> Stream.ofNullable(part.skipped()))
                    .toList();
            return told.size() < parts.size() ? null : SkippedLines.of(told);
        }
    }

    /** The file is read only a little ahead of {@link #next}. */
    interface Reading<T> {
        /** The chunks in the file's order, and then nothing. One call at a time. The file's first error fails it. */
        CompletableFuture<Optional<Chunk<T>>> next();

        /** Completes once every chunk has been parsed. */
        CompletableFuture<Totals> end();

        /** Reads on to the {@link #end} without keeping any more chunks. */
        void discardRest();
    }

    /**
     * Reads as far as the header. A file without even a header is {@code EMPTY_UPLOAD}.
     *
     * @param part counts from 1
     * @param quotaBytes the tenant's storage quota, which also bounds a file that must wait on the builder's disk
     */
    CompletableFuture<Source> open(Body body, Dialect dialect, int part, long quotaBytes);

    /** Only unzips a file, to compare it with a stored digest. {@link #open} always uses {@link DigestKind#PIECES}. */
    CompletableFuture<String> digest(Body body, Encoding.Compression compression, DigestKind kind);
}
