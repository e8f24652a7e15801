package almanac.engine.simulation;

import almanac.engine.commit.Edit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an upload makes of a table, by the documented rule: first the earlier edits, then those after the base. */
final class Meeting {
    final Model result;
    long rebased;
    long kept;
    long overwritten;

    /** Overwritten deletions of keys that the previous file lacks, by version. Old ones may have been forgotten. */
    final List<Long> forgettable = new ArrayList<>();

    /** An edit that stays has a value in a column that goes. */
    boolean mustConflict;

    /** An edit that stays wrote a column that goes, though nothing might be lost. */
    boolean mayConflict;

    private final Model atBase;
    private final Model now;
    private final Model incoming;
    private final boolean overwrite;
    private final Map<String, Map<String, String>> rows;
    private final Map<String, Model.Mark> marks;

    Meeting(Model atBase, List<Edit> since, Model now, Model incoming, boolean overwrite) {
        this.atBase = atBase;
        this.now = now;
        this.incoming = incoming;
        this.overwrite = overwrite;
        rows = new TreeMap<>(incoming.rows());
        marks = new TreeMap<>(incoming.edited());
        Map<String, List<Edit>> later = since.stream().collect(Collectors.groupingBy(Edit::key));
        for (String key : now.edited().keySet()) {
            if (later.containsKey(key)) {
                applyLast(key, later.get(key));
            } else {
                meetEarlierEdit(key);
            }
        }
        long version = now.version() + 1;
        result = new Model(version, incoming.key(), incoming.columns(), rows, incoming.file(), marks, version);
    }

    /** The row that the upload leaves, before the edits after the base. */
    private Map<String, String> left(String key) {
        Map<String, String> fresh = incoming.rows().get(key);
        if (!earlierEditStays(key)) {
            return fresh;
        }
        Map<String, String> old = project(atBase.file().get(key));
        Map<String, String> row = project(atBase.rows().get(key));
        if (!Objects.equals(old, fresh)) {
            row.replaceAll((column, value) -> fresh.get(column).equals(old.get(column)) ? value : fresh.get(column));
        }
        return row;
    }

    private boolean earlierEditStays(String key) {
        Map<String, String> old = project(atBase.file().get(key));
        Map<String, String> fresh = incoming.rows().get(key);
        return !overwrite
                && atBase.edited().containsKey(key)
                && (Objects.equals(old, fresh)
                        || (old != null && fresh != null && atBase.rows().containsKey(key)));
    }

    private void meetEarlierEdit(String key) {
        Map<String, String> before = now.rows().get(key);
        Map<String, String> left = left(key);
        boolean changed = before == null || left == null
                ? (before == null) != (left == null)
                : before.keySet().stream()
                        .anyMatch(column ->
                                left.containsKey(column) && !left.get(column).equals(before.get(column)));
        boolean differsFromFile = !Objects.equals(left, incoming.rows().get(key));
        if (changed && before == null && !now.file().containsKey(key)) {
            forgettable.add(now.edited().get(key).version());
        }
        overwritten += changed ? 1 : 0;
        kept += !changed && differsFromFile ? 1 : 0;
        checkEarlierColumns(key);
        if (differsFromFile) {
            keep(key, left);
        }
    }

    private void applyLast(String key, List<Edit> edits) {
        rebased++;
        Map<String, String> before = project(now.rows().get(key));
        Map<String, String> left = left(key);
        if (left == null || edits.stream().anyMatch(edit -> edit.op() != Edit.Op.PATCH)) {
            checkColumns(key, _ -> true, _ -> true);
            keep(key, before);
            return;
        }
        Set<String> patched = new HashSet<>();
        edits.forEach(edit -> patched.addAll(edit.row().keySet()));
        Map<String, String> after = new TreeMap<>(left);
        after.replaceAll((column, value) -> patched.contains(column) ? before.get(column) : value);
        Set<String> written = now.file().containsKey(key)
                ? now.edited().get(key).written().keySet()
                : now.rows().get(key).keySet();
        overwritten +=
                written.stream().anyMatch(column -> !Objects.equals(before.get(column), after.get(column))) ? 1 : 0;
        checkColumns(key, patched::contains, _ -> true);
        checkEarlierColumns(key);
        keep(key, after);
    }

    private void checkEarlierColumns(String key) {
        Map<String, String> old = now.file().getOrDefault(key, Map.of());
        checkColumns(
                key,
                _ -> earlierEditStays(key),
                column -> !now.rows().get(key).get(column).equals(old.get(column)));
    }

    private void checkColumns(String key, Predicate<String> stays, Predicate<String> matters) {
        now.edited().get(key).written().forEach((column, onPurpose) -> {
            if (onPurpose && !incoming.columns().contains(column) && stays.test(column)) {
                mayConflict = true;
                mustConflict |=
                        matters.test(column) && !now.rows().get(key).get(column).isEmpty();
            }
        });
    }

    private void keep(String key, Map<String, String> row) {
        Model.Mark mark = now.edited().get(key);
        Map<String, Boolean> written = new TreeMap<>(mark.written());
        written.keySet().removeIf(column -> !now.rows().get(key).get(column).equals(row.get(column)));
        // What a restore brings back beside its file was written by edits too.
        if (row != null) {
            incoming.file().getOrDefault(key, Map.of()).forEach((column, value) -> {
                if (row.containsKey(column) && !value.equals(row.get(column))) {
                    written.putIfAbsent(column, !row.get(column).isEmpty());
                }
            });
        }
        marks.put(key, new Model.Mark(mark.version(), written));
        rows.compute(key, (_, _) -> row);
    }

    private Map<String, String> project(Map<String, String> row) {
        return Model.project(row, incoming.columns());
    }
}
