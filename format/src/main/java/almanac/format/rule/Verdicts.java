package almanac.format.rule;

import almanac.format.cells.Columns;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Entry.Presence;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the {@link RebaseRule} has decided for each place of a key, and the entry and the rows that follow from that. */
final class Verdicts {

    enum Verdict {
        STAYS,
        SETTLES,
        ENDS
    }

    /** The key's entry, and the table's row before and after, in the upload's columns. */
    record Result(
            Entry entry, @Nullable Row before, @Nullable Row after, boolean overwritten, boolean settled) {}

    /** For each stored cell of the upload, its position in the table's rows, or -1 if it has no edits there that may stay. */
    final int[] sources;

    /** The cells that the table shows and the upload lacks. */
    final int[] removed;

    final boolean keepsPositions;

    /** Of the upload's rows. */
    final Projection shown;

    /** By the upload's cells. */
    final Verdict[] cells;

    Verdict row = Verdict.SETTLES;

    private final long base;

    /** As {@link RebaseRule} takes them. */
    Verdicts(Columns from, Columns to, boolean carriesOn, long base) {
        this.base = base;
        shown = to.projection();
        int[] same = IntStream.range(0, from.storedCells()).toArray();
        sources = carriesOn ? same : to.storedCellsIn(from);
        keepsPositions = carriesOn || (from.isPlain() && Arrays.equals(sources, same));
        removed = keepsPositions ? new int[0] : removed(from, to);
        cells = new Verdict[sources.length];
    }

    private static int[] removed(Columns from, Columns to) {
        int[] targets = from.storedCellsIn(to);
        List<Long> ids = from.cellIds();
        // A restore may bring another key. The old one's cells go with their rows, as a plain key does.
        List<Long> key = from.keyIds();
        return IntStream.range(0, targets.length)
                .filter(cell -> targets[cell] < 0 && !from.projection().removes(cell) && !key.contains(ids.get(cell)))
                .toArray();
    }

    /** @param returning has the cells with which a row that stays whole is filled first */
    Result carryOut(
            Entry now, @Nullable Row old, @Nullable Row fresh, @Nullable Entry restored, @Nullable Entry returning) {
        Row before = move(now.over(old));
        Entry entry = whatStays(now);
        Row left = restored == null ? fresh : restored.over(fresh);
        if (restored != null && now.rowEditedAt() <= base) {
            entry = laidOver(restored, entry, left != null);
        } else if (restored != null && now.presence() == Presence.PRESENT) {
            entry = withReturningCells(restored, entry);
        } else if (restored != null && now.presence() == Presence.ABSENT) {
            entry = now.deletionOver(restored, base);
        }
        boolean lacksRow = now.rowEditedAt() <= base ? left == null : fresh == null;
        if (lacksRow && entry.presence() != Presence.ABSENT && entry.holdsAnything() && before != null) {
            entry = entry.filledFrom(
                    returning == null
                            ? before
                            : new Row(returning.filledFrom(before).cells()));
        }
        entry = entry.tagged(restored == null || entry.version() == now.version() ? now.tags() : restored.tags());
        Row after = entry.over(fresh);
        return new Result(entry, before, after, isOverwritten(now, after), changesBy(Verdict.SETTLES, now, after));
    }

    private Entry whatStays(Entry now) {
        long[] versions = new long[sources.length];
        byte[][] values = new byte[sources.length][];
        for (int cell = 0; cell < sources.length; cell++) {
            if (cells[cell] == Verdict.STAYS) {
                versions[cell] = now.cellVersions()[sources[cell]];
                values[cell] = now.cell(sources[cell]);
            }
        }
        return row == Verdict.STAYS || now.presence() == Presence.FREE
                ? new Entry(now.version(), now.presence(), now.rowVersion(), versions, values)
                : new Entry(now.version(), Presence.FREE, 0, versions, values);
    }

    /** Patches after the base join the restored edits, unless those leave no row to patch. */
    private static Entry laidOver(Entry restored, Entry later, boolean hasRow) {
        if (later.holdsAnything() && !hasRow) {
            return later;
        }
        long[] versions = restored.cellVersions().clone();
        byte[][] values = restored.cells().clone();
        for (int cell = 0; cell < values.length; cell++) {
            if (later.holds(cell)) {
                versions[cell] = later.cellVersions()[cell];
                values[cell] = later.cell(cell);
            }
        }
        long version = restored.presence() == Presence.ABSENT ? restored.version() : later.version();
        return new Entry(version, restored.presence(), restored.rowVersion(), versions, values);
    }

    /** A put never wrote the columns that the table lacked then, even if it has them by now. The restored edits of those stay. */
    private Entry withReturningCells(Entry restored, Entry put) {
        long[] versions = put.cellVersions().clone();
        byte[][] values = put.cells().clone();
        for (int cell = 0; cell < values.length; cell++) {
            if (!put.holds(cell)) {
                versions[cell] = restored.cellVersions()[cell];
                values[cell] = restored.cells()[cell];
            }
        }
        return new Entry(put.version(), put.presence(), put.rowVersion(), versions, values);
    }

    /** Whether a place that was held, and has that verdict, has another value afterwards. */
    private boolean changesBy(Verdict verdict, Entry now, @Nullable Row after) {
        boolean changed = row == verdict && now.presence() == (after == null ? Presence.PRESENT : Presence.ABSENT);
        for (int cell = 0; cell < sources.length && !changed; cell++) {
            changed = cells[cell] == verdict
                    && sources[cell] >= 0
                    && !shown.removes(cell)
                    && now.holds(sources[cell])
                    && (after == null || !Arrays.equals(now.cell(sources[cell]), after.cells()[cell]));
        }
        return changed;
    }

    private boolean isOverwritten(Entry now, @Nullable Row after) {
        boolean changed = changesBy(Verdict.ENDS, now, after);
        for (int cell : removed) {
            changed |= now.holds(cell) && now.cell(cell).length > 0 && now.cellVersions()[cell] <= base;
        }
        return changed;
    }

    private @Nullable Row move(@Nullable Row cellsBefore) {
        return cellsBefore == null || keepsPositions ? cellsBefore : cellsBefore.moved(sources);
    }
}
