package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the merges of one table from running on the hours of another of its name. A line is the merges that follow each other in a
 * table. A drop or a restore sets it aside, and a restore of any of its versions takes it up again.
 *
 * @param present the version that began the line which the table is on, or {@link #NO_LINE}
 * @param aside newest first
 */
public record Lines(long present, List<Line> aside) {
    /** From this level on, a merge begins a line. */
    public static final int LEVEL = 7;

    /** Of a table that has no merges, or only some from before that level. */
    public static final long NO_LINE = 0;

    static final Lines NONE = new Lines(NO_LINE, List.of());

    /**
     * @param lapsedMillis as in {@link Standing}
     * @param droppedHours those that its table had when it was dropped. Null while that table is there
     */
    public record Line(long id, long lapsedMillis, @Nullable Double droppedHours) {
        private void encode(Encoder out) {
            out.number(id).number(lapsedMillis).flag(droppedHours != null);
            if (droppedHours != null) {
                out.text(droppedHours.toString());
            }
        }

        private static Line decode(Decoder in) {
            return new Line(in.number(), in.number(), in.flag() ? Double.valueOf(in.text()) : null);
        }
    }

    /** The present line is set aside, with the time up to which it has lapsed. So many stay aside. */
    Lines takingUp(long id, long lapsedMillis, int most) {
        Stream<Line> left = present == NO_LINE ? Stream.empty() : Stream.of(new Line(present, lapsedMillis, null));
        return new Lines(
                id,
                Stream.concat(left, aside.stream())
                        .filter(line -> line.id != id)
                        .limit(most)
                        .toList());
    }

    /** Changes those aside whose table is there. */
    Lines changingOwn(UnaryOperator<Line> change) {
        return new Lines(
                present,
                aside.stream()
                        .map(line -> line.droppedHours == null ? change.apply(line) : line)
                        .toList());
    }

    public void encode(Encoder out) {
        out.number(present).list(aside, Line::encode);
    }

    public static Lines decode(Decoder in) {
        return new Lines(in.number(), in.list(Line::decode));
    }
}
