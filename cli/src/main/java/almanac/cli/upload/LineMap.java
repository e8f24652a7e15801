package almanac.cli.upload;

import almanac.engine.port.CsvLayout;
import almanac.readers.csv.Header;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** Turns the server's "part 7, line 12" into a line of the user's own file. Thread-safe. */
final class LineMap {
    private static final int HEADER_LINE = CsvLayout.LINES_ABOVE_IN_PART + 1;

    private static final Pattern LINE = Pattern.compile("line (\\d+)(?: of part (\\d+))?");

    private final Header header;
    private final long topLines;
    private final Map<Integer, LongSupplier> rowLines = new ConcurrentHashMap<>();

    LineMap(Header header, long topLines) {
        this.header = header;
        this.topLines = topLines;
    }

    /** The lines are counted only for an error. */
    void note(int part, LongSupplier lines) {
        rowLines.put(part, lines);
    }

    /** Rewrites an error that names a place, if all parts before it have been counted. */
    ObjectNode relocate(ObjectNode error) {
        int part = error.path("part").asInt(1);
        if (!error.has("line") || !IntStream.range(1, part).allMatch(rowLines::containsKey)) {
            return error;
        }
        long line = fileLine(part, error.required("line").asLong());
        String cause = error.path("message").asString("").replaceFirst("^(Part \\d+, line|Line) \\d+: ", "");
        // A repeated key's message names an earlier row, and any other the header.
        cause = error.has("key")
                ? LINE.matcher(cause)
                        .replaceFirst(found -> "line "
                                + fileLine(
                                        found.group(2) == null ? part : Integer.parseInt(found.group(2)),
                                        Long.parseLong(found.group(1))))
                : inFileTerms(cause);
        return error.put("line", line).put("part", 1).put("message", "Line " + line + ": " + cause);
    }

    private String inFileTerms(String cause) {
        return header.line() == 0
                ? cause.replace("the header on line " + HEADER_LINE + " has", "columns= names")
                        .replaceAll(" If line \\d+ is a title.*", "")
                : cause.replaceAll("\\bline " + HEADER_LINE + "\\b", "line " + header.line());
    }

    private long fileLine(int part, long inPart) {
        long before = IntStream.range(1, part)
                .parallel()
                .mapToLong(number -> rowLines.getOrDefault(number, () -> 0).getAsLong())
                .sum();
        return inPart <= topLines ? header.line() : header.firstRowLine() + before + inPart - topLines - 1;
    }
}
