package almanac.client;

import java.util.List;

/**
 * The lines of a file that hold text but became no row. Its header is not among them.
 *
 * @param first the first few of each reason, in the file's order
 */
public record SkippedLines(long count, List<Line> first) {
    /** @param reason {@code title} for a line above the header, {@code comment}, {@code repeated_header}, or {@code report} for an underline or a count of rows */
    public record Line(int part, long line, String reason) {}

    static SkippedLines of(JsonTree json) {
        return new SkippedLines(
                json.path("count").asLong(0),
                Json.list(
                        json.path("first"),
                        at -> new Line(
                                (int) at.path("part").asLong(1),
                                at.path("line").asLong(0),
                                at.required("reason").asString())));
    }
}
