package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.port.SkippedLines;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A line above the header of each part that a client cuts from one file. With it the upload's reply tells the skipped lines of
 * that file, by their own numbers, though the cluster sees only the parts.
 *
 * @param firstRowLine the file's line after its header
 * @param leftOut the lines that the client has left out since the part before
 * @param titles the lines above the file's header that would pass for rows if they came again
 * @param isHeaderUnlikeRows as the file's first rows show. It is written as a zero before the first number, which any release can read
 */
record CutNote(long firstRowLine, SkippedLines leftOut, List<String> titles, boolean isHeaderUnlikeRows) {
    static final String PATTERN =
            "#CUT \\d{1,12} \\d{1,12}(?: \\d{1,12} (?:TITLE|COMMENT))*+(?: =(?:[\\w-]{4})*+(?:[\\w-]{2,3})?+)*+";

    static final int MOST_BYTES = 2 * LinesAbove.MOST_TITLE_BYTES + 1024;

    /** The line matches {@link #PATTERN}. */
    static CutNote parse(String line) {
        String[] words = line.split(" ", -1);
        List<SkippedLines.Line> first = new ArrayList<>();
        List<String> titles = Stream.of(words)
                .filter(word -> word.startsWith("="))
                .map(word -> new String(Base64.getUrlDecoder().decode(word.substring(1)), UTF_8))
                .toList();
        for (int at = 3; at < words.length - titles.size(); at += 2) {
            first.add(new SkippedLines.Line(1, Long.parseLong(words[at]), SkippedLines.Reason.valueOf(words[at + 1])));
        }
        return new CutNote(
                Long.parseLong(words[1]),
                new SkippedLines(Long.parseLong(words[2]), first),
                titles,
                words[1].startsWith("0"));
    }

    String line() {
        return (isHeaderUnlikeRows ? "#CUT 0" : "#CUT ") + firstRowLine + " " + leftOut.count()
                + leftOut.first().stream()
                        .map(at -> " " + at.line() + " " + at.reason())
                        .collect(Collectors.joining())
                + titles.stream()
                        .map(title ->
                                " =" + Base64.getUrlEncoder().withoutPadding().encodeToString(title.getBytes(UTF_8)))
                        .collect(Collectors.joining());
    }
}
