package almanac.readers.csv;

import almanac.engine.port.SkippedLines;
import almanac.format.codec.ChunkBuffer;

/** The rows of one chunk of a file, in any format. Methods throw {@link CsvFault}. Parquet's lines are its rows. */
public interface RowSource {
    /** Moves to the next row, or returns false at the chunk's end. */
    boolean next();

    /** Those of the whole chunk, once it has ended. */
    int lines();

    /** Those that it left out, counted from 0. Asked once, at the end. */
    default SkippedLines skipped() {
        return SkippedLines.NONE;
    }

    int linesBeforeRow();

    void addTo(ChunkBuffer rows);

    /** A shortcut that may add the next rows at once, one for each line that it adds to {@link #lines}. */
    default void addPlain(ChunkBuffer rows) {}
}
