package almanac.format.rule;

import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Has the edits that an undo brings back meet the merges since, in their order and on their own terms. Any thread. */
public final class Replay {
    /** A key's entry and notes, and its row in the file beneath them, all in the columns that come back. */
    public record State(
            Value entry, @Nullable Value notes, @Nullable Row row) {}

    /**
     * A key as the table has it.
     *
     * @param entry in the table's columns, as are its notes
     * @param merged its row since the last merge, in the columns that come back
     */
    public record Present(
            Entry entry,
            @Nullable Value notes,
            Presumptions presumed,
            Trace trace,
            @Nullable Row merged) {}

    private final Columns columns;
    private final Presumptions presumed;
    private final long undone;
    private final long nowMillis;

    private final int[] sources;
    private final int[] back;
    private final List<Long> cellIds;
    private final Function<MergeLog.Merge, List<Long>> lacked;

    /**
     * @param presumed those of the version that comes back
     * @param table show the same columns as those that come back
     * @param lacked gives the ids of the columns that a merge came without
     */
    public Replay(
            Columns columns,
            Presumptions presumed,
            Terms ofUndo,
            Columns table,
            Function<MergeLog.Merge, List<Long>> lacked) {
        this.lacked = lacked;
        this.columns = columns;
        this.presumed = presumed;
        undone = ofUndo.base();
        nowMillis = ofUndo.nowMillis();
        sources = columns.storedCellsIn(table);
        back = table.storedCellsIn(columns);
        cellIds = columns.cellIds();
    }

    /** @param restored the key just before the undone upload */
    public OfKey begin(State restored, Present present) {
        return new OfKey(
                changed(restored, entry -> present.trace.leftOf(entry, undone, present.entry)),
                undone,
                present,
                new LaterNotes(restored, restored.notes, present, sources, undone));
    }

    /**
     * Whether a replay up to a version has met the key, and would still come to the same. It would not if an edit that took a
     * restored one's place has ended since.
     */
    public boolean canResume(Trace trace, long through) {
        List<MergeLog.Step> steps = trace.log().unbrokenAfter(undone);
        return !steps.isEmpty()
                && steps.getFirst().version() <= through
                && steps.getLast().version() == trace.mergedAt()
                && trace.ended().stream().noneMatch(edit -> edit.version() > undone && edit.endedAt() > through);
    }

    /** Goes on from what {@linkplain #canResume such a replay} left. */
    public OfKey resume(State restored, State soFar, long through, Present present) {
        return new OfKey(soFar, through, present, new LaterNotes(restored, soFar.notes, present, sources, undone));
    }

    /** One key's replay, which stops for each piece of its log. One thread at a time. */
    public final class OfKey {
        private final long after;
        private final Trace trace;
        private final Entry now;
        private final @Nullable Row merged;
        private final LaterNotes later;
        private final Deque<MergeLog.Step> steps;
        private State state;
        private MergeLog.@Nullable Merge last;

        /** Has the key's first merge, while a resumed replay needs to know which that is. */
        private MergeLog.@Nullable Piece first;

        private OfKey(State state, long after, Present present, LaterNotes later) {
            this.state = state;
            this.after = after;
            this.trace = present.trace;
            this.now = present.entry;
            this.merged = present.merged;
            this.later = later;
            steps = new ArrayDeque<>(trace.log().unbrokenAfter(after));
            if (after > undone) {
                goOnFromFirstOf(trace);
            } else {
                advance();
            }
        }

        private void goOnFromFirstOf(Trace some) {
            MergeLog.Step step = some.log().unbrokenAfter(undone).getFirst();
            first = step instanceof MergeLog.Piece piece && later.hasAnyBefore(piece.version()) ? piece : null;
            if (first == null) {
                later.firstMergeIs(step.version());
                advance();
            }
        }

        /** The piece that it must {@link #take} to go on, or null at the end. */
        public MergeLog.@Nullable Piece awaited() {
            return first != null ? first : (MergeLog.Piece) steps.peek();
        }

        private void advance() {
            while (steps.peek() instanceof MergeLog.Merge merge) {
                steps.remove();
                Row row = rowOf(merge, state.row);
                later.meet(merge, state.row, row, Replay.this);
                state = meet(state, row, merge.terms());
                last = merge;
            }
        }

        public void take(Trace piece) {
            if (first != null) {
                goOnFromFirstOf(piece);
                return;
            }
            steps.remove();
            piece.log().unbrokenAfter(after).reversed().forEach(steps::addFirst);
            advance();
        }

        /** At the end. From a gap in the log on, what the merges ended stays so, and the rest meets only their last row. */
        public State result() {
            State left = isAtGap()
                    ? meet(changed(state, entry -> trace.withoutEnded(entry, undone, last, now)), merged, standing())
                    : state;
            return new State(left.entry, later.over(left, isAtGap()), left.row);
        }

        /** At the end. Whether edits are left at a gap, so that the {@link #result} may not be what the merges would have made of them. */
        public boolean isUnsure() {
            return isAtGap() && state.entry.entry(sources.length, state.row).holdsAnything();
        }

        private boolean isAtGap() {
            return (last == null ? after : last.version()) < trace.mergedAt();
        }

        /** The last merge's sender with the default options, under which nothing settles by time. */
        private Terms standing() {
            List<MergeLog.Step> all = trace.log().steps();
            long sender = !all.isEmpty() && all.getLast() instanceof MergeLog.Merge merge
                    ? merge.terms().sender()
                    : Terms.EVERYBODY;
            return new Terms(undone, Terms.Earlier.STAND, Terms.OnClash.EDIT, Long.MAX_VALUE / 2, nowMillis, sender);
        }
    }

    /** In the columns that it lacked, its log has cells of the undone file or none. It would have carried on those beneath it. */
    private @Nullable Row rowOf(MergeLog.Merge merge, @Nullable Row beneath) {
        Row logged = merge.row(back.length);
        if (logged == null) {
            return null;
        }
        Row row = logged.moved(sources);
        List<Long> ids = lacked.apply(merge);
        return ids.isEmpty() ? row : row.withCellsOf(beneath, cell -> ids.contains(cellIds.get(cell)));
    }

    State meet(State state, @Nullable Row row, Terms terms) {
        RebaseRule rule = new RebaseRule(columns, columns, /* carriesOn= */ true, terms, presumed, presumed);
        ValueAt none = new ValueAt();
        rule.meet(ValueAt.of(state.entry), ValueAt.of(state.notes), at(state.row), at(row), none, none);
        return new State(rule.entry().toValue(), rule.notes().toValue(), row);
    }

    /** The change sees the entry in the table's columns, as a trace does. */
    private State changed(State state, UnaryOperator<Entry> change) {
        Entry entry = state.entry.entry(sources.length, state.row);
        return new State(change.apply(entry.moved(back)).moved(sources).encode(), state.notes, state.row);
    }

    private static ValueAt at(@Nullable Row row) {
        return ValueAt.of(row == null ? null : new Value(Layer.Kind.BASE, row.encode()));
    }
}
