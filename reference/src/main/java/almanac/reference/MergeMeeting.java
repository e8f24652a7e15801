package almanac.reference;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a replace makes of a table's merges, and they of its file. The result then meets the edits. */
public final class MergeMeeting {
    /**
     * @param lapsedThrough the hours of the merges up to this version were over at its opening
     * @param overwrites whether it has {@code overwrite_merges}, {@code overwrite_edits} or a declared base
     */
    public record Terms(long base, long lapsedThrough, boolean overwrites) {
        /** The keys that the guards leave out, given the merges at the base. */
        public Set<String> leftOut(Merges atBase) {
            Map<String, Merges.Row> rows = new HashMap<>(atBase.byKey());
            rows.values().removeIf(row -> !protects(row));
            return rows.keySet();
        }

        /** Whether a merge from up to the base holds against the file. */
        private boolean protects(Merges.Row row) {
            return !overwrites && row.version() > lapsedThrough && row.version() <= base;
        }
    }

    private final Collection<String> columns;
    private final Incoming.Rows file;
    private final Map<String, Merges.Row> staying = new HashMap<>();

    /** The staying rows, without the carried cells whose hours are over. */
    private final Map<String, Merges.Row> standing = new HashMap<>();

    private final Set<String> kept = new TreeSet<>();
    private final Map<String, Merges.Row> overwritten = new TreeMap<>();
    private final Set<String> mayBeUncounted = new TreeSet<>();

    /** @param before with columns under the names that they are to have */
    public MergeMeeting(Merges before, Collection<String> columns, Incoming.Rows file, Terms terms) {
        this.columns = columns;
        this.file = file;
        before.byKey().forEach((key, row) -> meet(key, row.within(columns), terms));
    }

    private void meet(String key, Merges.Row row, Terms terms) {
        Map<String, String> sent = file.row(key);
        Function<Merges.Row, @Nullable Map<String, String>> result = merged -> merged.over(sent, columns);
        Merges.Row later = row.notCarrying(version -> version <= terms.base());
        boolean endsCarried = terms.overwrites() && !Objects.equals(result.apply(row), result.apply(later));
        Merges.Row left = endsCarried ? later : row;
        Merges.Row inTime = left.notCarrying(version -> version <= Math.min(terms.lapsedThrough(), terms.base()));
        boolean isLater = row.version() > terms.base();
        boolean differs = !Objects.equals(result.apply(inTime), sent);
        boolean agreesInTime = !differs && row.version() > terms.lapsedThrough();
        if (isLater || terms.protects(row) || agreesInTime) {
            staying.put(key, left);
            standing.put(key, inTime);
            if (differs) {
                kept.add(key);
            }
        }
        if (!isLater && !kept.contains(key) && !Objects.equals(result.apply(row), sent)) {
            overwritten.put(key, row);
            if (row.mayBeForgotten()) {
                mayBeUncounted.add(key);
            }
        }
    }

    /** The row of the file with what it keeps. */
    public @Nullable Map<String, String> row(String key) {
        Merges.Row merged = standing.get(key);
        return merged == null ? file.row(key) : merged.over(file.row(key), columns);
    }

    public Merges after() {
        return new Merges(staying);
    }

    /** The keys in which a merge makes the result differ from the file. */
    public Set<String> kept() {
        return kept;
    }

    public @Nullable Map<String, String> sent(String key) {
        return file.row(key);
    }

    public Set<String> overwritten() {
        return overwritten.keySet();
    }

    /** An overwritten row as it was merged, with empty cells in the columns that its merge lacked. */
    public @Nullable Map<String, String> overwrittenRow(String key) {
        return Objects.requireNonNull(overwritten.get(key)).over(null, columns);
    }

    public boolean allows(long keptRows, long overwrittenRows) {
        long uncounted = overwritten.size() - overwrittenRows;
        return keptRows == kept.size() && uncounted >= 0 && uncounted <= mayBeUncounted.size();
    }

    @Override
    public String toString() {
        return "keeps the merged rows %s, and overwrites %s, of which %s may be forgotten"
                .formatted(kept, overwritten(), mayBeUncounted);
    }
}
