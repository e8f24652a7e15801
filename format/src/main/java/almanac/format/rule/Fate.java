package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an upload did to an edited row, as its report lists it. The cells are in the upload's columns.
 *
 * @param rebased edited after the base
 * @param kept an earlier edit makes it differ from the file
 * @param clashed an earlier edit clashed, whichever side won
 * @param overwritten the upload changed a place that an earlier edit held, other than by settling it
 * @param settled an earlier edit settled, and its place has another value now
 */
public record Fate(
        boolean rebased,
        boolean kept,
        boolean clashed,
        boolean overwritten,
        boolean settled,
        @Nullable Row before,
        @Nullable Row after) {

    public boolean isCounted() {
        return rebased || kept || clashed || overwritten || settled;
    }

    /** As a value in a run: it starts like an {@link Entry}, with a version of 0. */
    public Value encode() {
        Encoder out = new Encoder().number(1).number(0);
        out.flag(rebased)
                .number((kept ? 1 : 0) | (clashed ? 2 : 0) | (settled ? 4 : 0))
                .flag(overwritten);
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
        int earlier = in.count();
        boolean overwritten = in.flag();
        Row before = decodeRow(in);
        Row after = in.flag() ? before : decodeRow(in);
        return new Fate(
                rebased, (earlier & 1) != 0, (earlier & 2) != 0, overwritten, (earlier & 4) != 0, before, after);
    }

    private static void encodeRow(@Nullable Row row, Encoder out) {
        out.flag(row != null);
        if (row != null) {
            row.write(out.number(row.cells().length));
        }
    }

    private static @Nullable Row decodeRow(Decoder in) {
        return in.flag() ? Row.read(in, in.count()) : null;
    }
}
