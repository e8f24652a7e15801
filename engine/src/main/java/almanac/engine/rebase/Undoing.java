package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.history.LogPieces;
import almanac.engine.node.Node;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.rule.MergeLog;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Notes;
import almanac.format.rule.Replay;
import almanac.format.rule.Terms;
import almanac.format.rule.Trace;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an undo from taking back what came after its upload. An edit that a repeat has settled is held again, since the file that
 * had its value goes. The edits from before that upload meet the merges again, in a {@link Replay}. Tasks only.
 */
final class Undoing {
    private final Node node;
    private final Replacement replacement;
    private final Overlaid overlaid;
    private final Terms terms;
    private final Columns columns;
    private final int tableCells;

    /** For each of the stored cells that come back, its position in the table's rows, or -1. */
    private final int[] sources;

    private final UnfitMerges unfit;
    private final MergeMeetings out;

    Undoing(Node node, Prepared was, Table table, UnfitMerges unfit, MergeMeetings out) {
        this.unfit = unfit;
        this.node = node;
        this.replacement = was.replacement();
        this.overlaid = replacement.overlaid();
        this.terms = was.rebased().terms();
        this.columns = table.columns();
        this.tableCells = columns.storedCells();
        this.sources = replacement.columns().storedCellsIn(columns);
        this.out = out;
    }

    /** Returns the others: the keys that a merge has named since the upload. */
    SomeKeys reviveUnnamed(SomeKeys keys) {
        List<Trace> traces = keys.tracesAfter(terms.base());
        IntPredicate isNamed = index -> traces.get(index).mergedAt() > terms.base();
        // The file has had the same row all along, so an edit can have settled only on that.
        Iterator<byte @Nullable []> rows =
                keys.where(isNamed.negate()).rowsIn(keys.table().base().file()).iterator();
        IntPredicate isOnlyRemoved = index -> traces.get(index).isOnlyRemovedAfter(terms.base());
        Iterator<byte @Nullable []> returning =
                keys.where(isOnlyRemoved).rowsIn(fileWithoutMerges()).iterator();
        Values revived = keys.find(Run.layers(overlaid.revived()));
        node.compute(() -> {
            for (int index = 0; index < traces.size(); index++) {
                Row row = isNamed.test(index) ? null : Row.decode(rows.next(), tableCells);
                Row removed = isOnlyRemoved.test(index) ? Row.decode(returning.next(), sources.length) : null;
                if (removed != null) {
                    out.revived.add(keys.list().get(index), traces.get(index).copiesOf(removed, sources, terms.base()));
                } else if (row != null) {
                    out.revived.add(keys.list().get(index), traces.get(index).settledAfter(terms.base(), row));
                } else if (revived.has(index)) {
                    out.revived.add(keys.list().get(index), Entry.clear(0, tableCells));
                }
            }
            return true;
        });
        return keys.where(isNamed);
    }

    /**
     * Throws the refusal if a key's last merge came without a column, and has carried on another cell there than the file that comes
     * back has.
     *
     * @param merged gives each key's row in the table's file
     */
    void requireNoCarriedCell(
            SomeKeys named, List<@Nullable MergeStamp> stamps, IntFunction<byte @Nullable []> merged) {
        if (!unfit.mayHaveLackedAny(stamps)) {
            return;
        }
        List<Trace> traces = named.tracesAfter(terms.base());
        List<byte @Nullable []> returning = named.rowsIn(fileWithoutMerges());
        List<Long> ids = replacement.columns().cellIds();
        node.compute(() -> {
            for (int index = 0; index < traces.size(); index++) {
                long mergedAt = traces.get(index).mergedAt();
                Row row = Row.decode(merged.apply(index), tableCells);
                Row back = Row.decode(returning.get(index), sources.length);
                for (long column : unfit.lackedAt(mergedAt, stamps.get(index))) {
                    int cell = ids.indexOf(column);
                    byte[] right = back == null ? new byte[0] : back.cells()[cell];
                    if (row != null && !Arrays.equals(row.cells()[sources[cell]], right)) {
                        throw unfit.without(column, mergedAt);
                    }
                }
            }
            return true;
        });
    }

    /** The later merges' stamps, on top of those that come back. No cell of the undone upload stands any more. */
    List<@Nullable MergeStamp> overRestored(SomeKeys named, List<@Nullable MergeStamp> stamps) {
        if (stamps.stream().allMatch(stamp -> stamp == null || stamp.lacking().isEmpty())) {
            return stamps;
        }
        Standing restored = overlaid.merges().restored();
        List<@Nullable MergeStamp> hidden = named.stampsIn(restored);
        List<@Nullable MergeStamp> all = new ArrayList<>();
        for (MergeStamp stamp : stamps) {
            all.add(stamp == null ? null : unfit.fitted(stamp, hidden.get(all.size()), restored));
        }
        return all;
    }

    /** The edits that come back, and the later ones, meet the merges, whose last rows are given. Returns the {@link UnsureKeys}. */
    List<String> meet(SomeKeys named, List<byte @Nullable []> merged) {
        Base base = named.table().base();
        Values all = named.find(Run.layers(Overlaid.beneath(replacement.carried(), overlaid.carried())));
        Values held = named.find(Run.layers(named.table().snapshot().edits()));
        Values heldNotes = named.find(Run.layers(base.notes()));
        IntPredicate isEdited = index -> all.has(index) || held.has(index) || heldNotes.has(index);
        int[] positions = IntStream.range(0, merged.size()).filter(isEdited).toArray();
        if (positions.length == 0) {
            return List.of();
        }
        SomeKeys keys = named.where(isEdited);
        // With those of a merge that is undone, since an edit's first end counts.
        List<Trace> traces = keys.tracesAfter(terms.base() - 1);
        Values notes = keys.find(Run.layers(Overlaid.beneath(replacement.notes(), overlaid.notes())));
        List<byte @Nullable []> rows = keys.rowsIn(fileWithoutMerges());
        Replay replay = new Replay(replacement.columns(), replacement.presumed(), terms, columns, unfit::lackedBy);
        Map<Key, Replay.State> soFar = resumable(keys, traces, replay);
        List<Replay.OfKey> replays = new ArrayList<>();
        List<Integer> unfinished = new ArrayList<>();
        node.compute(() -> {
            for (int index = 0; index < positions.length; index++) {
                int position = positions[index];
                Replay.State restored = stateOf(all.get(position), notes.get(index), rows.get(index));
                Value stored = held.get(position);
                Replay.Present present = new Replay.Present(
                        stored == null ? Entry.clear(0, tableCells) : stored.entry(tableCells, null),
                        heldNotes.get(position),
                        base.presumed(),
                        traces.get(index),
                        Row.decode(merged.get(position), sources.length));
                Replay.State resumed = soFar.get(keys.list().get(index));
                replays.add(
                        resumed == null
                                ? replay.begin(restored, present)
                                : replay.resume(restored, resumed, overlaid.through(), present));
                if (replays.getLast().awaited() != null) {
                    unfinished.add(index);
                }
            }
            return true;
        });
        unfinished.forEach(index -> meetPieces(keys, keys.list().get(index), replays.get(index)));
        return node.compute(() -> {
            List<String> unsure = new ArrayList<>();
            for (int index = 0; index < positions.length; index++) {
                if (replays.get(index).isUnsure()) {
                    unsure.add(keys.list().get(index).text());
                }
                Replay.State left = replays.get(index).result();
                if (all.has(positions[index])) {
                    out.entries.add(keys.list().get(index), left.entry());
                }
                out.notes.add(keys.list().get(index), requireNonNull(left.notes()));
            }
            return unsure;
        });
    }

    /** What the earlier rounds left of the keys with long logs. Edits wait for the last round, so it must not read those again. */
    private Map<Key, Replay.State> resumable(SomeKeys all, List<Trace> traces, Replay replay) {
        SomeKeys keys = all.where(index ->
                traces.get(index).log().hasPieces() && replay.canResume(traces.get(index), overlaid.through()));
        Values entries = keys.find(Run.layers(replacement.carried()));
        Values notes = keys.find(Run.layers(replacement.notes()));
        List<byte @Nullable []> rows = keys.rowsIn(replacement.file());
        return IntStream.range(0, rows.size())
                .boxed()
                .collect(Collectors.toMap(
                        keys.list()::get, index -> stateOf(entries.get(index), notes.get(index), rows.get(index))));
    }

    private Replay.State stateOf(@Nullable Value entry, @Nullable Value notes, byte @Nullable [] row) {
        return new Replay.State(
                entry != null ? entry : Entry.clear(0, sources.length).encode(),
                notes,
                Row.decode(row, sources.length));
    }

    private void meetPieces(SomeKeys keys, Key key, Replay.OfKey replay) {
        for (MergeLog.Piece next = replay.awaited(); next != null; next = replay.awaited()) {
            Trace piece = LogPieces.read(node, keys.table(), key, next, keys.lane());
            node.compute(() -> {
                replay.take(piece);
                return true;
            });
        }
    }

    /** How many of them a purge had taken out of the file that comes back. */
    long erasedAmong(SomeKeys named) {
        Values notes = named.find(replacement.file().erasedRows() == 0 ? List.of() : Run.layers(replacement.notes()));
        SomeKeys noted = named.where(index -> {
            Value stored = notes.get(index);
            return stored != null && Notes.areOfErasedRow(stored, sources.length);
        });
        // A row that a purge put back still has such notes.
        return noted.list().isEmpty() ? 0 : Collections.frequency(noted.rowsIn(fileWithoutMerges()), null);
    }

    private FileLayer fileWithoutMerges() {
        FileLayer file = replacement.file();
        return file.withDifferences(Overlaid.beneath(file.differences(), overlaid.differences()));
    }
}
