package almanac.format.rule;

import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has the edits that an undo brings back meet the merges since, in their order and on their own terms. Any thread. */
public final class Replay {
    /** A key's entry and notes, and its row in the file beneath them, all in the columns that come back. */
    public record State(
            Value entry, @Nullable Value notes, @Nullable Row row) {}

    private final Schema schema;
    private final Presumptions presumed;
    private final long undone;

    /** The default options, under which nothing settles by time. */
    private final Terms standing;

    private final int[] sources;
    private final int[] back;

    /**
     * @param presumed those of the version that comes back
     * @param sources for each of its cells, the position in the table
     */
    public Replay(Schema schema, Presumptions presumed, Terms ofUndo, int[] sources) {
        this.schema = schema;
        this.presumed = presumed;
        this.sources = sources;
        undone = ofUndo.base();
        standing = new Terms(undone, Terms.Earlier.STAND, Terms.OnClash.EDIT, Long.MAX_VALUE / 2, ofUndo.nowMillis());
        back = new int[sources.length];
        IntStream.range(0, sources.length).forEach(cell -> back[sources[cell]] = cell);
    }

    /**
     * From a gap in the log on, what the merges ended stays so, and the rest meets only their last row.
     *
     * @param restored the key just before the undone upload
     * @param now its entry in the table, in the table's columns
     * @param merged its row since the last merge
     */
    public State of(State restored, Trace trace, Entry now, @Nullable Row merged) {
        State state = changed(restored, entry -> trace.leftOf(entry, undone, now));
        List<MergeLog.Merge> merges = trace.log().unbrokenAfter(undone);
        for (MergeLog.Merge merge : merges) {
            Row row = merge.row(sources.length);
            state = meet(state, row == null ? null : row.moved(sources), merge.terms());
        }
        MergeLog.Merge last = merges.isEmpty() ? null : merges.getLast();
        if (last != null && last.version() == trace.mergedAt()) {
            return state;
        }
        return meet(changed(state, entry -> trace.withoutEnded(entry, undone, last, now)), merged, standing);
    }

    private State meet(State state, @Nullable Row row, Terms terms) {
        RebaseRule rule = new RebaseRule(schema, schema, terms, presumed, presumed);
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
