package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an upload did to an edited or a merged row, as its report lists it. The cells are in the upload's columns.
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
        @Nullable Row after,
        Merge merge) {
    /** What a replace did with the row of a merge. Such rows are in runs of their own. Stored by position. */
    public enum Merge {
        NONE,
        /** One from before the base makes the row differ from the file's, which is {@code before}. The key's edits stay as they are. */
        KEPT_EARLIER,
        /** The same of one from after the base. */
        KEPT_LATER,
        OVERWRITTEN
    }

    private static final int MERGE_SHIFT = 3;

    /** Room for all but the cells. */
    private static final int HEAD_BYTES = 24;

    /** Of an edited row. */
    public Fate(
            boolean rebased,
            boolean kept,
            boolean clashed,
            boolean overwritten,
            boolean settled,
            @Nullable Row before,
            @Nullable Row after) {
        this(rebased, kept, clashed, overwritten, settled, before, after, Merge.NONE);
    }

    /** As {@link #encode}, for a merged row's stored cells. A replace may list millions, so it decodes none. */
    @SuppressWarnings("EnumOrdinal")
    public static Value encodeMerged(Merge merge, byte @Nullable [] before, byte @Nullable [] after, int cellCount) {
        byte[] first = before == null ? null : Cells.resized(before, cellCount);
        byte[] second = after == null ? null : Cells.resized(after, cellCount);
        int bytes = HEAD_BYTES + (first == null ? 0 : first.length) + (second == null ? 0 : second.length);
        Encoder out = encodeHead(false, merge.ordinal() << MERGE_SHIFT, false, new Encoder(bytes));
        encodeCells(first, cellCount, out);
        boolean unchanged = Arrays.equals(first, second);
        out.flag(unchanged);
        if (!unchanged) {
            encodeCells(second, cellCount, out);
        }
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public boolean keptMerged() {
        return merge == Merge.KEPT_EARLIER || merge == Merge.KEPT_LATER;
    }

    public boolean overwrittenMerged() {
        return merge == Merge.OVERWRITTEN;
    }

    public boolean isCounted() {
        return rebased || kept || clashed || overwritten || settled || merge != Merge.NONE;
    }

    /** As a value in a run: it starts like an {@link Entry}, with a version of 0. */
    @SuppressWarnings("EnumOrdinal")
    public Value encode() {
        int earlier = (kept ? 1 : 0) | (clashed ? 2 : 0) | (settled ? 4 : 0) | merge.ordinal() << MERGE_SHIFT;
        Encoder out = encodeHead(rebased, earlier, overwritten, new Encoder());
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
                rebased,
                (earlier & 1) != 0,
                (earlier & 2) != 0,
                overwritten,
                (earlier & 4) != 0,
                before,
                after,
                Merge.values()[earlier >> MERGE_SHIFT]);
    }

    private static Encoder encodeHead(boolean rebased, int earlier, boolean overwritten, Encoder out) {
        return out.number(1).number(0).flag(rebased).number(earlier).flag(overwritten);
    }

    private static void encodeCells(byte @Nullable [] cells, int count, Encoder out) {
        out.flag(cells != null);
        if (cells != null) {
            out.number(count).raw(cells, 0, cells.length);
        }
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
