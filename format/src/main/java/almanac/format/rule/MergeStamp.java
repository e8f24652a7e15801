package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of the last merge that saved a key. The merge's row is not here, since the last file has it.
 *
 * <pre>
 * the format's version; the time, or 0 if that is its run's; the state; the opening; the number of lacking columns, and each
 * </pre>
 *
 * @param millis the steady time of its commit. No two merges of a table have the same
 * @param opening its place in the order of the table's openings
 * @param lacking the ids of the columns that it came without: those that were added while it was open, and removed ones.
 *     Not among them are those whose cells it carried on from a merge that stood
 */
public record MergeStamp(long millis, State state, long opening, List<Long> lacking) {
    private static final int FORMAT_VERSION = 1;
    private static final State[] STATES = State.values();

    /** Stored by position. The last two only keep a merge that was opened earlier away from the key. */
    public enum State {
        ROW,
        REMOVAL,
        /** A file has overwritten it. */
        ENDED,
        /** A purge has erased its row or its key, so it is stored under a digest of the key. */
        ERASED
    }

    /** Of a merge that is under way. */
    public static MergeStamp pending(boolean isRemoval, long opening, List<Long> lacking) {
        return new MergeStamp(0, isRemoval ? State.REMOVAL : State.ROW, opening, lacking);
    }

    /** Once its row has carried on the other cells of an earlier merge, which it hides. That one's columns go on standing. */
    public MergeStamp over(@Nullable MergeStamp earlier, long endedMillis) {
        return earlier == null || earlier.state != State.ROW || !earlier.isInFile(endedMillis)
                ? this
                : new MergeStamp(
                        millis,
                        state,
                        opening,
                        lacking.stream().filter(id -> !earlier.has(id)).toList());
    }

    public MergeStamp in(State next) {
        return new MergeStamp(millis, next, opening, List.of());
    }

    /** Whether the last file still has what the merge saved, given the time up to which replaces have ended all merges. */
    public boolean isInFile(long endedMillis) {
        return millis > endedMillis && (state == State.ROW || state == State.REMOVAL);
    }

    /** Whether the merge had the column with that id. See {@link almanac.format.cells.Columns} for how ids and times compare. */
    public boolean has(long column) {
        return column < millis && !lacking.contains(column);
    }

    /**
     * The merge's cells in the columns that it had, and the file's or empty ones in the others.
     *
     * @param columns the id of each cell's column
     */
    public Row laidOver(Row merged, @Nullable Row file, List<Long> columns) {
        return merged.withCellsOf(file, cell -> !has(columns.get(cell)));
    }

    @SuppressWarnings("EnumOrdinal")
    public Value encode() {
        Encoder out = new Encoder(16)
                .number(FORMAT_VERSION)
                .number(millis)
                .number(state.ordinal())
                .number(opening)
                .list(lacking, (column, to) -> to.number(column));
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public static MergeStamp decode(Value stored, Run run) {
        return decode(new Decoder(stored.bytes()), run);
    }

    public static MergeStamp decode(Decoder in, Run run) {
        in.expectFormat(FORMAT_VERSION, "a merge's stamp");
        long own = in.number();
        return new MergeStamp(own == 0 ? run.newest() : own, STATES[in.count()], in.number(), in.list(Decoder::number));
    }
}
