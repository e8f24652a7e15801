package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of the last merge that saved a key. The merge's row is not here, since the last file has it.
 *
 * <pre>
 * the format's version; the time, or 0 if that is its run's; the state; the opening; the number of lacking columns, and each;
 * in version 2, the number of carried cells, and the column and the time of each
 * </pre>
 *
 * @param millis the steady time of its commit. No two merges of a table have the same
 * @param opening its place in the order of the table's openings
 * @param lacking the ids of the columns that it came without: those that were added while it was open, and removed ones
 * @param carried those of them in which its row has an earlier merge's cell, which stands for that merge's hours
 */
public record MergeStamp(long millis, State state, long opening, List<Long> lacking, List<Carried> carried) {
    /** From this level on, a stamp may have carried cells. */
    public static final int CARRYING_LEVEL = 7;

    private static final int PLAIN_VERSION = 1;
    private static final int FORMAT_VERSION = 2;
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

    /** @param millis the time of the merge that saved the cell */
    public record Carried(long column, long millis) {}

    /** Of a merge that is under way. */
    public static MergeStamp pending(boolean isRemoval, long opening, List<Long> lacking) {
        return new MergeStamp(0, isRemoval ? State.REMOVAL : State.ROW, opening, lacking, List.of());
    }

    /** Once its row has carried on the other cells of an earlier merge, which it hides. Each keeps its own time. */
    public MergeStamp over(@Nullable MergeStamp earlier, long endedMillis) {
        if (earlier == null || earlier.state != State.ROW) {
            return this;
        }
        List<Carried> all = new ArrayList<>(carried);
        for (long column : lacking) {
            if (!has(column) && earlier.savedAt(column) > endedMillis) {
                all.add(new Carried(column, earlier.savedAt(column)));
            }
        }
        return new MergeStamp(millis, state, opening, lacking, List.copyOf(all));
    }

    /** Without the cells that it has carried on from the merges up to that time. */
    public MergeStamp carryingAfter(long through) {
        return carried.isEmpty()
                ? this
                : new MergeStamp(
                        millis,
                        state,
                        opening,
                        lacking,
                        carried.stream().filter(cell -> cell.millis > through).toList());
    }

    /** Without any carried cell. */
    public MergeStamp alone() {
        return carryingAfter(Long.MAX_VALUE);
    }

    public MergeStamp in(State next) {
        return new MergeStamp(millis, next, opening, List.of(), List.of());
    }

    /** Whether the last file still has what the merge saved, given the time up to which replaces have ended all merges. */
    public boolean isInFile(long endedMillis) {
        return millis > endedMillis && (state == State.ROW || state == State.REMOVAL);
    }

    /** Whether it stands for the column with that id. */
    public boolean has(long column) {
        return savedAt(column) > 0;
    }

    /** The time of the merge that saved a cell, or 0. See {@link almanac.format.cells.Columns} for how ids and times compare. */
    private long savedAt(long column) {
        for (Carried cell : carried) {
            if (cell.column == column) {
                return cell.millis;
            }
        }
        return column < millis && !lacking.contains(column) ? millis : 0;
    }

    /**
     * The merge's cells in the columns that it stands for, and the file's or empty ones in the others.
     *
     * @param columns the id of each cell's column
     */
    public Row laidOver(Row merged, @Nullable Row file, List<Long> columns) {
        return merged.withCellsOf(file, cell -> !has(columns.get(cell)));
    }

    @SuppressWarnings("EnumOrdinal")
    public Value encode() {
        Encoder out = new Encoder(16)
                .number(carried.isEmpty() ? PLAIN_VERSION : FORMAT_VERSION)
                .number(millis)
                .number(state.ordinal())
                .number(opening)
                .list(lacking, (column, to) -> to.number(column));
        if (!carried.isEmpty()) {
            out.list(carried, (cell, to) -> to.number(cell.column).number(cell.millis));
        }
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public static MergeStamp decode(Value stored, Run run) {
        return decode(new Decoder(stored.bytes()), run);
    }

    public static MergeStamp decode(Decoder in, Run run) {
        int format = Math.clamp(in.array()[in.position()], PLAIN_VERSION, FORMAT_VERSION);
        in.expectFormat(format, "a merge's stamp");
        long own = in.number();
        return new MergeStamp(
                own == 0 ? run.newest() : own,
                STATES[in.count()],
                in.number(),
                in.list(Decoder::number),
                format == PLAIN_VERSION ? List.of() : in.list(from -> new Carried(from.number(), from.number())));
    }
}
