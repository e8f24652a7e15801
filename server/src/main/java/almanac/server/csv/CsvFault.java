package almanac.server.csv;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;

/** A flaw in a file, found by code that knows only its own stretch of it. */
public final class CsvFault extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final long linesBefore;

    /** {@code linesBefore} counts the line breaks from the start of the stretch to the start of the flawed record. */
    CsvFault(long linesBefore, String message) {
        super(message, null, false, false);
        this.linesBefore = linesBefore;
    }

    /** The error for the user, given the line on which the stretch starts. */
    public AlmanacException locate(int part, long firstLine) {
        long line = firstLine + linesBefore;
        String place = (part > 1 ? "Part " + part + ", line " : "Line ") + line;
        return ErrorCode.INVALID_CSV
                .because(place + ": " + getMessage())
                .with("line", line)
                .with("part", part);
    }
}
