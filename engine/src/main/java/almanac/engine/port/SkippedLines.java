package almanac.engine.port;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The lines of a file that hold text but became no row. Its header is not among them.
 *
 * @param first the first few of each reason, in the file's order, so that many comments hide no other line
 */
public record SkippedLines(long count, List<Line> first) {
    public static final SkippedLines NONE = new SkippedLines(0, List.of());

    private static final int LISTED_PER_REASON = 5;

    public enum Reason {
        /** Anything else above the header. */
        TITLE,
        COMMENT,
        REPEATED_HEADER,
        /** An underline, a count of rows, or what a tool writes above a later shard's header. */
        REPORT
    }

    /** Stored without its names, since every node holds the records of all open parts. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Line(int part, long line, Reason reason) {}

    /**
     * Those of one part of an upload.
     *
     * @param placed those whose numbers are final
     * @param adrift in a part that was cut from a longer file, those among its rows, numbered as if it were the first part
     * @param cutLines how many of that file's lines such a part holds. 0 for a part that is a file of its own
     */
    public record OfPart(SkippedLines placed, SkippedLines adrift, long cutLines) {
        public static final OfPart NONE = new OfPart(SkippedLines.NONE, SkippedLines.NONE, 0);
    }

    /** The parts are in order. */
    public static SkippedLines of(List<OfPart> parts) {
        SkippedLines all = NONE;
        long linesBefore = 0;
        for (OfPart part : parts) {
            all = all.plus(part.placed()).plus(part.adrift().after(linesBefore));
            linesBefore += part.cutLines();
        }
        return all;
    }

    public SkippedLines plus(SkippedLines others) {
        Tally listed = new Tally();
        Stream.concat(first.stream(), others.first.stream())
                .sorted(Comparator.comparingInt(Line::part).thenComparingLong(Line::line))
                .forEach(line -> listed.add(line.part(), line.line(), line.reason()));
        return new SkippedLines(count + others.count, listed.take().first());
    }

    /** The same, where so many lines come before those that were counted. */
    public SkippedLines after(long lines) {
        return new SkippedLines(
                count,
                first.stream()
                        .map(at -> new Line(at.part(), at.line() + lines, at.reason()))
                        .toList());
    }

    /** Gathers lines in the file's order. One thread. */
    public static final class Tally {
        private final List<Line> first = new ArrayList<>();
        private final long[] counts = new long[Reason.values().length];

        public void add(int part, long line, Reason reason) {
            if (counts[reason.ordinal()]++ < LISTED_PER_REASON) {
                first.add(new Line(part, line, reason));
            }
        }

        /** Those that were added since the last call. */
        public SkippedLines take() {
            SkippedLines taken = new SkippedLines(Arrays.stream(counts).sum(), List.copyOf(first));
            first.clear();
            Arrays.fill(counts, 0);
            return taken;
        }
    }
}
