package almanac.format;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How an upload and the edits of one key meet. Below, {@code now} is the key's entry, {@code old} its row in the previous
 * file and {@code fresh} its row in the uploaded one.
 *
 * <ul>
 *   <li>A put or delete after the upload's base stays as it is.
 *   <li>Cells patched after the base stay, and the others are what the upload leaves.
 *   <li>Of earlier edits the upload leaves nothing if it overwrites. Otherwise it changes only what the file changed.
 * </ul>
 */
public final class RebaseRule {
    private final Schema from;
    private final long base;
    private final boolean overwrite;
    /** For each cell of the upload's schema, its position in the table's, or -1 if it is added. */
    private final int[] sources;

    private final List<Integer> removed = new ArrayList<>();

    /**
     * What becomes of a key.
     *
     * @param entry what stays in the edit layer, or null if the file says it all
     * @param lostColumn a column that the upload removes although a staying edit wrote it
     */
    public record Result(
            @Nullable Entry entry, Fate fate, @Nullable String lostColumn) {}

    public RebaseRule(Schema from, Schema to, long base, boolean overwrite) {
        this.from = from;
        this.base = base;
        this.overwrite = overwrite;
        List<String> before = from.cellNames();
        List<String> after = to.cellNames();
        sources = after.stream().mapToInt(name -> Schema.indexOf(before, name)).toArray();
        for (int cell = 0; cell < before.size(); cell++) {
            if (Schema.indexOf(after, before.get(cell)) < 0) {
                removed.add(cell);
            }
        }
    }

    /** Whether {@link #apply} looks at {@code fresh}. */
    public boolean needsFresh(Entry now) {
        return now.wholeVersion() <= base;
    }

    /** Whether {@link #apply} looks at {@code old}. */
    public boolean needsOld(Entry now) {
        return needsFresh(now) && (!overwrite || now.version() > base);
    }

    public Result apply(Entry now, @Nullable List<String> old, @Nullable List<String> fresh) {
        Entry moved = move(now);
        if (!needsFresh(now)) {
            return staysWhole(now, moved, null);
        }
        List<String> before = moved.cells();
        List<String> oldMoved = old == null ? null : move(old, "");
        boolean fileWins = overwrite || fileWins(oldMoved, fresh, before);
        List<String> left = fileWins ? fresh : merge(oldMoved, fresh, before);
        if (now.version() > base) {
            return left == null ? staysWhole(now, moved, old) : patchOver(now, moved, left, fileWins, old);
        }
        boolean differsFromFile = !Objects.equals(left, fresh);
        boolean changed = changesExistingCells(before, left);
        Fate fate = new Fate(false, !changed && differsFromFile, changed, before, left);
        String lost = fileWins ? null : lostColumn(now, old, cell -> differsFromFile || differs(now, old, cell));
        return new Result(differsFromFile ? withCells(moved, left) : null, fate, lost);
    }

    /** The file has added, removed or rewritten a row in a way that can't be merged cell by cell. */
    private static boolean fileWins(
            @Nullable List<String> old, @Nullable List<String> fresh, @Nullable List<String> now) {
        return !Objects.equals(old, fresh) && (old == null || fresh == null || now == null);
    }

    private static @Nullable List<String> merge(
            @Nullable List<String> old, @Nullable List<String> fresh, @Nullable List<String> now) {
        if (old == null || fresh == null || now == null) {
            return now;
        }
        List<String> merged = new ArrayList<>(now);
        for (int cell = 0; cell < merged.size(); cell++) {
            if (!fresh.get(cell).equals(old.get(cell))) {
                merged.set(cell, fresh.get(cell));
            }
        }
        return merged;
    }

    private Result staysWhole(Entry now, Entry moved, @Nullable List<String> old) {
        Fate fate = new Fate(true, false, false, moved.cells(), moved.cells());
        return new Result(moved, fate, lostColumn(now, old, _ -> true));
    }

    private Result patchOver(Entry now, Entry moved, List<String> left, boolean fileWins, @Nullable List<String> old) {
        List<String> before = requireNonNull(moved.cells());
        List<String> after = new ArrayList<>(left);
        boolean overwritten = false;
        for (int cell = 0; cell < after.size(); cell++) {
            long written = moved.cellVersions().get(cell);
            if (written > base) {
                after.set(cell, before.get(cell));
            } else {
                // What the previous file doesn't hold is there only through an edit, even one that a restore brought
                // back.
                boolean edited = written > 0 || (sources[cell] >= 0 && differs(now, old, sources[cell]));
                overwritten |= edited && !after.get(cell).equals(before.get(cell));
            }
        }
        String lost = lostColumn(
                now, old, cell -> now.cellVersions().get(cell) > base || (!fileWins && differs(now, old, cell)));
        return new Result(withCells(moved, after), new Fate(true, false, overwritten, before, after), lost);
    }

    /** Cells that the file changes no longer count as written by an edit. */
    private static Entry withCells(Entry entry, @Nullable List<String> cells) {
        List<String> before = entry.cells();
        if (cells == null || before == null) {
            return entry;
        }
        List<Long> versions = new ArrayList<>(entry.cellVersions());
        for (int cell = 0; cell < cells.size(); cell++) {
            if (!cells.get(cell).equals(before.get(cell))) {
                versions.set(cell, 0L);
            }
        }
        return new Entry(entry.version(), entry.wholeVersion(), versions, cells);
    }

    private boolean changesExistingCells(@Nullable List<String> before, @Nullable List<String> after) {
        if (before == null || after == null) {
            return (before == null) != (after == null);
        }
        for (int cell = 0; cell < sources.length; cell++) {
            if (sources[cell] >= 0 && !before.get(cell).equals(after.get(cell))) {
                return true;
            }
        }
        return false;
    }

    /** A put that left a column empty loses nothing when the column goes. */
    private @Nullable String lostColumn(Entry now, @Nullable List<String> old, Predicate<Integer> stays) {
        List<String> cells = now.cells();
        if (cells == null) {
            return null;
        }
        for (int cell : removed) {
            long written = now.cellVersions().get(cell);
            boolean edited = written > 0 || (old != null && differs(now, old, cell));
            if (edited && (written > now.wholeVersion() || !cells.get(cell).isEmpty()) && stays.test(cell)) {
                return from.cellNames().get(cell);
            }
        }
        return null;
    }

    private static boolean differs(Entry now, @Nullable List<String> old, int cell) {
        return old == null || !old.get(cell).equals(requireNonNull(now.cells()).get(cell));
    }

    private Entry move(Entry entry) {
        List<String> cells = entry.cells();
        return cells == null
                ? entry
                : new Entry(entry.version(), entry.wholeVersion(), move(entry.cellVersions(), 0L), move(cells, ""));
    }

    private <T> List<T> move(List<T> cells, T added) {
        List<T> moved = new ArrayList<>(sources.length);
        for (int source : sources) {
            moved.add(source < 0 ? added : cells.get(source));
        }
        return moved;
    }
}
