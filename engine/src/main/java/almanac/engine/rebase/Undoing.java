package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.node.Node;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import almanac.format.rule.Notes;
import almanac.format.rule.RebaseRule;
import almanac.format.rule.Terms;
import almanac.format.rule.Trace;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an undo from taking back what came after its upload. An edit that a repeat has settled is held again, since the file that
 * had its value goes. An edit that a merge has ended stays so, since the merge's row stays,
 * but for the case that {@link Trace#leftOf} names. Tasks only.
 */
final class Undoing {
    private final Node node;
    private final Replacement replacement;
    private final Overlaid overlaid;
    private final Terms terms;
    private final int tableCells;
    private final int[] sources;
    private final LaterMerges.Output<RunBuffer> out;

    /** @param sources for each of the cells that come back, its position in the table */
    Undoing(Node node, Prepared was, Table table, int[] sources, LaterMerges.Output<RunBuffer> out) {
        this.node = node;
        this.replacement = was.replacement();
        this.overlaid = replacement.overlaid();
        this.terms = was.rebased().terms();
        this.tableCells = table.schema().cellCount();
        this.sources = sources;
        this.out = out;
    }

    /** Returns the others: the keys that a merge has named since the upload. */
    SomeKeys reviveUnnamed(SomeKeys keys) {
        List<Trace> traces = keys.tracesAfter(terms.base());
        IntPredicate isNamed = index -> traces.get(index).mergedAt() > terms.base();
        // The file has had the same row all along, so an edit can have settled only on that.
        Iterator<byte @Nullable []> rows =
                keys.where(isNamed.negate()).rowsIn(keys.table().base().file()).iterator();
        Values revived = keys.find(Run.layers(overlaid.revived()));
        node.compute(() -> {
            for (int index = 0; index < traces.size(); index++) {
                Row row = isNamed.test(index) ? null : Row.decode(rows.next(), tableCells);
                if (row != null) {
                    out.revived().add(keys.list().get(index), traces.get(index).settledAfter(terms.base(), row));
                } else if (revived.has(index)) {
                    out.revived().add(keys.list().get(index), Entry.clear(0, tableCells));
                }
            }
            return true;
        });
        return keys.where(isNamed);
    }

    /** The edits that come back meet the merges' rows as they would one merge under the default options, which ends none by time. */
    void meet(SomeKeys named, List<byte @Nullable []> merged) {
        Values all = named.find(Run.layers(Overlaid.beneath(replacement.carried(), overlaid.carried())));
        int[] positions = IntStream.range(0, merged.size()).filter(all::has).toArray();
        if (positions.length == 0) {
            return;
        }
        SomeKeys keys = named.where(all::has);
        // With those of a merge that is undone, since an edit's first end counts.
        List<Trace> traces = keys.tracesAfter(terms.base() - 1);
        Values notes = keys.find(Run.layers(Overlaid.beneath(replacement.notes(), overlaid.notes())));
        Values held = keys.find(Run.layers(keys.table().snapshot().edits()));
        FileLayer file = replacement.file();
        List<byte @Nullable []> rows =
                keys.rowsIn(file.withDifferences(Overlaid.beneath(file.differences(), overlaid.differences())));
        RebaseRule rule = standing(Long.MAX_VALUE / 2);
        // Its own file again settles at once just the places that it had agreed with.
        RebaseRule again = standing(0);
        boolean broughtFile = keys.table().lineage().tenure().version() == terms.base();
        int[] back = new int[sources.length];
        IntStream.range(0, sources.length).forEach(cell -> back[sources[cell]] = cell);
        node.compute(() -> {
            ValueAt none = new ValueAt();
            for (int index = 0; index < positions.length; index++) {
                Row row = Row.decode(rows.get(index), tableCells);
                Entry restored = requireNonNull(all.get(positions[index])).entry(tableCells, row);
                Value stored = held.get(index);
                Entry now = stored == null ? Entry.clear(0, tableCells) : stored.entry(tableCells, null);
                ValueAt own = at(rows.get(index));
                again.meet(ValueAt.of(restored.encode()), ValueAt.of(notes.get(index)), own, own, none, none);
                Entry unagreed =
                        broughtFile ? again.entry().toValue().entry(tableCells, row) : Entry.clear(0, tableCells);
                Entry left = traces.get(index)
                        .leftOf(restored.moved(back), unagreed.moved(back), terms.base(), now)
                        .moved(sources);
                rule.meet(
                        ValueAt.of(left.encode()),
                        ValueAt.of(notes.get(index)),
                        at(rows.get(index)),
                        at(merged.get(positions[index])),
                        none,
                        none);
                out.entries().add(keys.list().get(index), rule.entry().toValue());
                out.notes().add(keys.list().get(index), rule.notes().toValue());
            }
            return true;
        });
    }

    private RebaseRule standing(long settleMillis) {
        Terms standing =
                new Terms(terms.base(), Terms.Earlier.STAND, Terms.OnClash.EDIT, settleMillis, terms.nowMillis());
        return new RebaseRule(
                replacement.schema(), replacement.schema(), standing, replacement.presumed(), replacement.presumed());
    }

    /** How many of them a purge had taken out of the file that comes back. */
    long erasedAmong(SomeKeys named) {
        Values notes = named.find(replacement.file().erasedRows() == 0 ? List.of() : Run.layers(replacement.notes()));
        return IntStream.range(0, named.list().size())
                .mapToObj(notes::get)
                .filter(noted -> noted != null && Notes.areOfErasedRow(noted, tableCells))
                .count();
    }

    private static ValueAt at(byte @Nullable [] row) {
        return ValueAt.of(row == null ? null : new Value(Layer.Kind.BASE, row));
    }
}
