package almanac.readers.csv;

import almanac.engine.port.SkippedLines;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A line above the header of each part that a client cuts from one file. With it the upload's reply tells the skipped lines of
 * that file, by their own numbers, though the cluster sees only the parts.
 *
 * @param firstRowLine the file's line after its header
 * @param leftOut the lines that the client has left out since the part before
 */
record CutNote(long firstRowLine, SkippedLines leftOut) {
    static final String PATTERN = "#CUT \\d{1,12} \\d{1,12}(?: \\d{1,12} (?:TITLE|COMMENT))*+";

    /** The line matches {@link #PATTERN}. */
    static CutNote parse(String line) {
        String[] words = line.split(" ", -1);
        List<SkippedLines.Line> first = new ArrayList<>();
        for (int at = 3; at < words.length; at += 2) {
            first.add(new SkippedLines.Line(1, Long.parseLong(words[at]), SkippedLines.Reason.valueOf(words[at + 1])));
        }
        return new CutNote(Long.parseLong(words[1]), new SkippedLines(Long.parseLong(words[2]), first));
    }

    String line() {
        return "#CUT " + firstRowLine + " " + leftOut.count()
                + leftOut.first().stream()
                        .map(at -> " " + at.line() + " " + at.reason())
                        .collect(Collectors.joining());
    }
}
