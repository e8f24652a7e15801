package almanac.format;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an upload did to an edited row, as its report lists it. The cells are in the upload's columns.
 *
 * @param rebased edited after the base
 * @param kept edited earlier, and kept although the file differs
 * @param overwritten edited earlier, and now changed by the file
 */
public record Fate(
        boolean rebased,
        boolean kept,
        boolean overwritten,
        @Nullable List<String> before,
        @Nullable List<String> after) {

    public boolean isWorthReporting() {
        return rebased || kept || overwritten;
    }

    /** As a value in a run: it starts like an {@link Entry}, with a version of 0. */
    public Value encode() {
        Encoder out = new Encoder().number(1).number(0).flag(rebased).flag(kept).flag(overwritten);
        encodeRow(before, out);
        boolean unchanged = Objects.equals(before, after);
        out.flag(unchanged);
        if (!unchanged) {
            encodeRow(after, out);
        }
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public static Fate decode(Value value) {
        Decoder in = new Decoder(value.bytes(), 2);
        boolean rebased = in.flag();
        boolean kept = in.flag();
        boolean overwritten = in.flag();
        List<String> before = decodeRow(in);
        return new Fate(rebased, kept, overwritten, before, in.flag() ? before : decodeRow(in));
    }

    private static void encodeRow(@Nullable List<String> cells, Encoder out) {
        out.flag(cells != null);
        if (cells != null) {
            out.list(cells, (cell, to) -> to.text(cell));
        }
    }

    private static @Nullable List<String> decodeRow(Decoder in) {
        return in.flag() ? in.list(Decoder::text) : null;
    }
}
