package almanac.engine.port;

import almanac.format.KeyHash;
import almanac.format.Schema;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns CSV into data files, on a builder's own cores and scratch disk and in bounded memory. What it holds is only a
 * cache: a restart loses it. Futures fail with {@code AlmanacException}; an error in a file has {@code line} and {@code
 * part}.
 */
public interface RowSorter {
    /**
     * How to read a file. A null leaves the choice to the file itself.
     *
     * @param needsRows whether the upload is refused if this file has no rows, so that the reader may say why it has none
     */
    record Dialect(Encoding encoding, @Nullable String delimiter, CsvLayout layout, boolean needsRows) {}

    /** What to do with differing rows of one key. First and last go by part, then line. */
    enum Duplicates {
        REFUSE,
        FIRST,
        LAST
    }

    /** A file whose header has been read. Call one of {@code spill} and {@code skip}, or neither, and then close it. */
    interface Source extends AutoCloseable {
        /** The column names: stripped of spaces, none empty, and no two alike under {@link Schema#fold}. */
        List<String> header();

        /** Reads the rows into the schema's order. The schema has exactly the header's columns, in any order or case. */
        CompletableFuture<Spill> spill(Schema schema, KeyHash hash);

        /** Reads to the end without parsing, and returns what {@link Spill#digest} would. */
        CompletableFuture<String> skip();

        /** Stops any reading, which fails its future. A finished spill stays. */
        @Override
        void close();
    }

    /** The rows of one file, partitioned by hash. Closing it frees its memory and disk. */
    interface Spill extends AutoCloseable {
        /** Counts duplicates too. */
        long rows();

        /** The size of the file, unzipped. */
        long bytes();

        /** A hash of the file's unzipped bytes, the same however they were cut into pieces. */
        String digest();

        /** Whether the file stops inside a line, with no final line break, as one that was cut mostly does. */
        boolean endsInsideLine();

        @Override
        void close();
    }

    /** Spills on their way to becoming the 2^{@code partitionBits} unfiltered keyed files of a base. */
    interface Sort {
        /** Depends only on the rows, so that another builder makes the same choice. 0 for a small table. */
        int partitionBits();

        /** How many files may be in the making or waiting to be stored at once, given the cores and the memory. */
        int parallelism();

        /** One keyed file, as {@link KeyedFileWriter} writes it. Fails with {@code DUPLICATE_KEY}. */
        CompletableFuture<byte[]> file(int partition);
    }

    /** False while the scratch disk fails, and for a while after. Another builder had better take the work. Any thread. */
    boolean isSound();

    /** Reads as far as the header. {@code part} counts from 1. A file without even a header is {@code EMPTY_UPLOAD}. */
    CompletableFuture<Source> open(Body body, Dialect dialect, int part);

    /** The spills are in order of part, and share a schema and a hash. */
    Sort sort(List<Spill> spills, Duplicates duplicates);
}
