package almanac.reference;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an undo starts from, if merges and repeats have come after the upload that it takes back. The edits from before that upload
 * meet every one of the merges again, as if neither it nor the repeats had been sent.
 */
public final class LateUndo {
    /**
     * A merge or a repeat.
     *
     * @param saved a merge's own rows, in the columns that it had. Null for a repeat
     * @param renames the names that its columns have once the undo is committed
     */
    public record Later(
            @Nullable Merges saved, Map<String, Edited> before, Meeting meeting, Map<String, String> renames) {
        private boolean names(String key) {
            return saved != null && saved.byKey().containsKey(key);
        }

        private Merges rows() {
            return saved == null ? Merges.NONE : saved.renamed(renames);
        }
    }

    private final long undone;
    private final Map<String, Edited> earlier;
    private final List<Later> uploads;

    private final Predicate<String> isMerged;
    private final Map<String, Edited> present;
    private final Map<String, Edited> returning;

    /** The key and the place of each later edit that has ended. */
    private final Set<List<String>> endedLater = new HashSet<>();

    /**
     * @param undone the upload's version
     * @param earlier the edits just before it
     * @param now the edits as they are. Both have their columns under the names that come back
     */
    public LateUndo(long undone, Map<String, Edited> earlier, List<Later> uploads, Map<String, Edited> now) {
        this.undone = undone;
        this.earlier = earlier;
        this.uploads = uploads;

        isMerged = key -> uploads.stream().anyMatch(upload -> upload.names(key));
        present = new TreeMap<>(now);
        returning = new TreeMap<>(earlier);
        for (Later upload : uploads) {
            upload.before()
                    .forEach((key, held) -> held.places().forEach((name, place) -> {
                        Edited after = upload.meeting().edits().getOrDefault(key, Edited.not(null));
                        if (!after.places().containsKey(name)) {
                            ended(key, upload.renames().getOrDefault(name, name), place);
                        }
                    }));
        }
    }

    /**
     * The edits as they are, with the later ones that settled on the file that is taken back. A row that stayed whole when merges
     * took it out of that file has its unedited cells from the one that comes back.
     *
     * @param file the one that comes back, without the merges
     */
    public Map<String, Edited> present(Incoming.Rows file) {
        Map<String, Edited> edits = new TreeMap<>(present);
        edits.replaceAll((key, now) -> {
            Map<String, String> row = now.row() != null && isOnlyRemoved(key) ? file.row(key) : null;
            if (row == null) {
                return now;
            }
            Map<String, String> filled = new TreeMap<>(Objects.requireNonNull(now.row()));
            filled.replaceAll(
                    (column, cell) -> now.places().containsKey(column) || endedLater.contains(List.of(key, column))
                            ? cell
                            : row.getOrDefault(column, ""));
            return new Edited(filled, now.places(), now.met(), now.deletion(), now.editedAt(), now.replacedAt());
        });
        return edits;
    }

    private boolean isOnlyRemoved(String key) {
        return isMerged.test(key)
                && uploads.stream()
                        .filter(upload -> upload.names(key))
                        .allMatch(merge -> merge.meeting().incoming().file().row(key) == null);
    }

    /**
     * The earlier edits that come back, once they have met the merges, and the {@link LaterPlaces}. In a column that it lacked, a merge
     * has the cell beneath it.
     *
     * @param file the one that comes back, without the merges
     * @param erased the rows that a purge had taken out of it
     */
    public Map<String, Edited> returning(Incoming.Rows file, Incoming.Rows erased, Collection<String> columns) {
        Map<String, Edited> edits = returning;
        Map<String, LaterPlaces> later = new HashMap<>();
        Map<String, @Nullable Map<String, String>> merged = new HashMap<>();
        for (Later upload : uploads) {
            Merges rows = upload.rows();
            Incoming sent = upload.meeting().incoming();
            for (String key : rows.byKey().keySet()) {
                merged.put(key, rows.rowOver(key, merged.containsKey(key) ? merged.get(key) : file.row(key), columns));
                Edited now = present.get(key);
                if (now != null) {
                    Edited before = upload.before().getOrDefault(key, Edited.not(null));
                    Map<String, String> row = file.row(key);
                    later.computeIfAbsent(
                                    key,
                                    _ -> new LaterPlaces(
                                            undone,
                                            earlier.getOrDefault(key, Edited.not(null)),
                                            now,
                                            row,
                                            row != null ? row : erased.row(key),
                                            before))
                            .meet(before, merged.get(key), sent);
                }
            }
            edits = new Meeting(edits, new Incoming(columns, merged::get, sent.base(), sent.way()), upload::names)
                    .edits();
        }
        Map<String, Edited> all = new TreeMap<>(edits);
        later.forEach((key, places) -> all.put(key, places.over(all.getOrDefault(key, Edited.not(merged.get(key))))));
        return all;
    }

    /**
     * Whether the undo must be refused, since a key's last merge came without a column and has carried on another cell there than
     * the file that comes back has.
     *
     * @param older the columns that the table had before the upload too
     */
    public boolean keepsCarriedCell(Incoming.Rows file, Incoming.Rows lastFile, Collection<String> older) {
        Merges last = uploads.stream().map(Later::rows).reduce(Merges.NONE, Merges::then);
        return last.byKey().keySet().stream()
                .anyMatch(key -> !Objects.equals(
                        last.rowOver(key, file.row(key), older), last.rowOver(key, lastFile.row(key), older)));
    }

    private void ended(String key, String name, Place place) {
        boolean isLater = place.version() > undone;
        if (!isMerged.test(key)) {
            present.computeIfPresent(key, (_, now) -> {
                Place held = now.places().get(name);
                boolean isLast =
                        place.version() >= now.replacedAt() && (held == null || held.version() < place.version());
                return isLater && isLast ? with(now, places -> places.put(name, place)) : now;
            });
        } else if (isLater) {
            endedLater.add(List.of(key, name));
            returning.computeIfPresent(key, (_, was) -> {
                boolean endsAll = name.equals(Place.ROW) || was.isDeletion();
                return with(was, places -> places.keySet().removeIf(each -> endsAll || each.equals(name)));
            });
        }
    }

    private static Edited with(Edited edited, Consumer<Map<String, Place>> change) {
        Map<String, Place> places = new TreeMap<>(edited.places());
        change.accept(places);
        return new Edited(
                edited.row(), places, edited.met(), edited.deletion(), edited.editedAt(), edited.replacedAt());
    }
}
