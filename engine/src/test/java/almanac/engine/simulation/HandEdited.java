package almanac.engine.simulation;

import almanac.engine.protocol.Edit;
import almanac.reference.Edited;
import almanac.reference.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a file that is saved as edits does to a table, by the documented rules. */
final class HandEdited {
    final List<Batch.Step> steps = new ArrayList<>();
    boolean changesARemovedColumn;

    /** Whether a place that the file changes has a third value by now. */
    boolean isContested;

    /** Whether such a place is in a row that the table has. */
    boolean isContestedInARow;

    /** Whether a later edit holds a place that the file changes, with another value than the file's. */
    boolean reversesAnEdit;

    HandEdited(Model base, Model file, Model now) {

        Set<String> keys = new TreeSet<>(base.rows().keySet());
        keys.addAll(file.rows().keySet());
        for (String key : keys) {
            Map<String, String> before = base.rows().get(key);
            Map<String, String> after = file.rows().get(key);
            if (!Objects.equals(before, after)) {
                changesARemovedColumn |= after != null
                        && after.keySet().stream()
                                .anyMatch(column -> Place.isRemoved(column)
                                        && !after.get(column).equals(before == null ? "" : before.get(column)));
                steps.add(new Batch.Step(edit(key, before, after, now), null));
                Edited held = now.edited().getOrDefault(key, Edited.not(null));
                Place presence = held.places().get(Place.ROW);
                reversesAnEdit |=
                        presence != null && presence.version() > base.version() && held.isDeletion() == (after != null);
                held.places().forEach((column, place) -> {
                    String mine = after == null ? null : after.get(column);
                    boolean isChanged =
                            after == null || (mine != null && (before == null || !mine.equals(before.get(column))));
                    reversesAnEdit |= !column.equals(Place.ROW)
                            && !Place.isRemoved(column)
                            && isChanged
                            && place.version() > base.version()
                            && !Objects.equals(mine, place.value());
                });
            }
        }
    }

    private Edit edit(String key, Map<String, String> before, Map<String, String> after, Model table) {
        Map<String, String> now = table.rows().get(key);
        Map<String, String> patch = new TreeMap<>();
        for (String column : after == null ? table.columns() : after.keySet()) {
            String was = before == null ? null : before.getOrDefault(column, "");
            String mine = after == null ? null : after.get(column);
            String theirs = now == null ? null : now.get(column);
            if (!Objects.equals(was, mine) && table.columns().contains(column)) {
                boolean isThird = !Objects.equals(theirs, was) && !Objects.equals(theirs, mine);
                isContested |= isThird;
                isContestedInARow |= isThird && now != null;
                patch.put(column, mine);
            }
        }
        if (after == null) {
            return Edit.of(Edit.Op.DELETE, key, Map.of());
        }
        Map<String, String> whole = new TreeMap<>(Objects.requireNonNullElse(now, Map.of()));
        whole.putAll(after);
        return before == null || now == null
                ? Edit.of(Edit.Op.PUT, key, Model.project(whole, table.columns()))
                : Edit.of(Edit.Op.PATCH, key, patch);
    }
}
