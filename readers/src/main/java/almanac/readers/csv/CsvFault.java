package almanac.readers.csv;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import java.util.ArrayList;
import java.util.List;

/** A flaw in a file of any format, found by code that knows only its own stretch of it. */
public final class CsvFault extends RuntimeException {
    private static final long serialVersionUID = 1L;
    /** Not -1, which is the last line to a fault that counts from the end. */
    private static final long NO_LINE = Long.MIN_VALUE;

    private final long linesBefore;

    /** {@code linesBefore} counts the line breaks from the start of the stretch to the start of the flawed record. */
    public CsvFault(long linesBefore, String message) {
        super(message, null, false, false);
        this.linesBefore = linesBefore;
    }

    /** One that has no place among the rows. */
    public static CsvFault ofFile(String message) {
        return new CsvFault(NO_LINE, message);
    }

    /** The same in a stretch that starts so many lines earlier. */
    public CsvFault after(long lines) {
        return linesBefore == NO_LINE ? this : new CsvFault(linesBefore + lines, String.valueOf(getMessage()));
    }

    public AlmanacException locate(int part, long firstLine) {
        return locate(FileFormat.CSV, part, firstLine);
    }

    /** The error for the user, given the line on which the stretch starts. */
    public AlmanacException locate(FileFormat format, int part, long firstLine) {
        ErrorCode code = format == FileFormat.CSV ? ErrorCode.INVALID_CSV : ErrorCode.INVALID_FILE;
        long line = firstLine + linesBefore;
        List<String> place = new ArrayList<>(part > 1 ? List.of("part " + part) : List.of());
        if (linesBefore != NO_LINE) {
            place.add((format == FileFormat.PARQUET ? "row " : "line ") + line);
        }
        String message = (place.isEmpty() ? "" : String.join(", ", place) + ": ") + getMessage();
        AlmanacException error = code.because(Character.toUpperCase(message.charAt(0)) + message.substring(1));
        return (linesBefore == NO_LINE ? error : error.with("line", line)).with("part", part);
    }
}
