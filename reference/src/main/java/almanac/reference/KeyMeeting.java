package almanac.reference;

import almanac.reference.Incoming.Earlier;
import almanac.reference.Incoming.Restore;
import almanac.reference.Incoming.Upload;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rule, for one key: first the earlier edits meet the file, then those after the base are applied. */
final class KeyMeeting {
    final Set<Count> counts = EnumSet.noneOf(Count.class);

    /** Those that the API leaves open. */
    final Set<Count> openCounts = EnumSet.noneOf(Count.class);

    final Edited result;

    /** An edit that stays has a value in a column that goes. */
    boolean losesValue;

    /** So has one that a file without its column might be said to settle. */
    boolean mayLoseValue;

    /** Other than by settling it. */
    boolean endsAnEdit;

    private final Edited before;
    private final Incoming incoming;
    private final @Nullable Map<String, String> fileRow;
    private final Map<String, Place> earlier = new TreeMap<>();
    private final Map<String, Place> later = new TreeMap<>();
    private final Map<String, Place> inRemovedColumns = new TreeMap<>();
    private final Map<String, Place> settled = new TreeMap<>();
    private final Map<String, Place> held = new TreeMap<>();

    private Deletion deletion;

    /** @param isKept whether a merge makes the file's row differ from the one that was sent */
    KeyMeeting(String key, Edited before, Incoming incoming, boolean isKept, @Nullable Map<String, String> sent) {
        this.before = before;
        this.incoming = incoming;
        fileRow = incoming.file().row(key);
        deletion = before.deletion();
        before.places().forEach(this::sort);
        if (before.editedAt() > incoming.base()) {
            counts.add(Count.REBASED);
        }
        result = switch (incoming.way()) {
            case Upload upload ->
                isKept && upload.earlier() != Earlier.SEEN && upload.earlier() != Earlier.OVERWRITTEN
                        ? spare()
                        : upload(upload, isKept, isKept ? sent : fileRow);
            case Restore(Map<String, Edited> edits) -> restore(edits.getOrDefault(key, Edited.not(fileRow)));
        };
    }

    private void sort(String name, Place place) {
        if (Place.isRemoved(name)) {
            inRemovedColumns.put(name, place.succeeding(before.met().get(name)));
            return;
        }
        boolean isLater = place.version() > incoming.base();
        if (name.equals(Place.ROW) || incoming.columns().contains(name)) {
            (isLater ? later : earlier).put(name, place.succeeding(before.met().get(name)));
            return;
        }
        boolean stays = isLater
                || incoming.way() instanceof Upload upload
                        && (upload.earlier() == Earlier.EDIT_WINS || upload.earlier() == Earlier.CLASH_REFUSES);
        if (stays && !place.has("")) {
            mayLoseValue = true;
            losesValue |= place.agreedMillis() == null;
        } else if (!stays) {
            openCounts.add(Count.OVERWRITTEN);
            if (incoming.way() instanceof Upload upload && upload.earlier() == Earlier.FILE_WINS) {
                openCounts.add(Count.CLASHED);
            }
        }
    }

    /** The edits stay exactly as they are, in the columns that stay. */
    private Edited spare() {
        held.putAll(before.places());
        held.keySet().removeIf(name -> !earlier.containsKey(name) && !later.containsKey(name));
        held.replaceAll((name, place) -> place.leftAlone(inFile(name)));
        Map<String, Place> met = new TreeMap<>(before.met());
        held.forEach((name, place) -> {
            if (!place.has(inFile(name)) || !place.succeeds(met.get(name))) {
                met.put(name, place);
            }
        });
        if (earlier.entrySet().stream().anyMatch(place -> !place.getValue().has(inFile(place.getKey())))) {
            counts.add(Count.KEPT);
        }
        keepRemovedColumns();
        return before.over(held.isEmpty() ? fileRow : orWhole(fileRow), incoming.columns(), held, met, deletion);
    }

    /** Their edits last as long as their row, but don't keep it from going. */
    private void keepRemovedColumns() {
        if (fileRow != null || !held.isEmpty()) {
            held.putAll(inRemovedColumns);
        } else {
            endsAnEdit |= !inRemovedColumns.isEmpty();
        }
    }

    private Edited upload(Upload upload, boolean isKept, @Nullable Map<String, String> sent) {
        Map<String, Place> ended = new TreeMap<>();
        earlier.forEach((name, place) -> {
            if (upload.earlier() == Earlier.SEEN
                    && place.has(sent == null ? null : Objects.requireNonNullElse(Place.valueIn(sent, name), ""))) {
                held.put(name, place.leftAlone(inFile(name)));
            } else if (upload.earlier() == Earlier.SEEN || upload.earlier() == Earlier.OVERWRITTEN) {
                ended.put(name, place);
            } else {
                meet(name, place, upload);
            }
        });
        if (upload.earlier() == Earlier.FILE_WINS && counts.contains(Count.CLASHED)) {
            held.forEach((name, place) -> {
                if (place.clashes() || fileRow == null) {
                    ended.put(name, place);
                }
            });
            held.keySet().removeAll(ended.keySet());
        }
        held.forEach((name, place) -> {
            if (!place.has(inFile(name))) {
                counts.add(Count.KEPT);
            }
        });
        later.forEach((name, place) ->
                held.put(name, isKept ? place.leftAlone(inFile(name)) : place.outrun(inFile(name), upload)));
        if (before.isDeletion() && fileRow != null) {
            deletion = deletion.metByKey(later.isEmpty());
        }
        keepRemovedColumns();
        Edited after =
                before.over(held.isEmpty() ? fileRow : orWhole(fileRow), incoming.columns(), held, held, deletion);
        endsAnEdit |= !ended.isEmpty();
        countChanged(Count.OVERWRITTEN, ended, after);
        countChanged(Count.SETTLED, settled, after);
        return after;
    }

    private void meet(String name, Place place, Upload upload) {
        if (place.settles(inFile(name), upload) && deletion.maySettle()) {
            settled.put(name, place);
            return;
        }
        Place met = place.meet(inFile(name), upload);
        held.put(name, met);
        if (met.clashes()) {
            counts.add(Count.CLASHED);
        }
    }

    private Edited restore(Edited source) {
        boolean replaced = before.replacedAt() > incoming.base();
        // A delete or a clear ends all places. Cells of columns that the table lacked at a later put come back.
        boolean emptied = replaced && (before.isDeletion() || !later.containsKey(Place.ROW));
        if (!emptied) {
            held.putAll(source.places());
        }
        if (source.isDeletion() && !later.isEmpty()) {
            held.clear();
        }
        later.forEach((name, place) -> held.put(
                name,
                Objects.requireNonNullElse(
                        metIn(source, name), Place.written(place.value(), place.version(), inFile(name)))));
        // A patch of no cells is an edit too, but takes nothing from a deletion.
        boolean isLater = source.isDeletion() ? !later.isEmpty() || replaced : before.editedAt() > incoming.base();
        // Only a patch leaves in force a deletion that comes back, and so stays whole.
        boolean overFile = emptied || replaced && source.row() == null;
        // A later deletion repeats the one that comes back, unless a put or a clear came between them.
        long since = before.deletion().since();
        Deletion repeated =
                since > Math.max(incoming.base(), source.deletion().since()) ? Deletion.NONE : source.deletion();
        Deletion ofLater = repeated.saved(fileRow == null
                || before.deletion().ofNothing()
                || (metIn(source, Place.ROW) != null && repeated.ofNothing()));
        Edited after = (isLater ? before : source)
                .over(
                        held.isEmpty() ? fileRow : orWhole(overFile ? fileRow : source.row()),
                        incoming.columns(),
                        held,
                        source.met(),
                        isLater ? ofLater : source.deletion());
        countChanged(Count.OVERWRITTEN, earlier, after);
        return after;
    }

    /** What an undo's merges have made of a later edit, or null. */
    private @Nullable Place metIn(Edited source, String name) {
        Place met = source.met().get(name);
        Place place = later.get(name);
        return met != null && place != null && met.version() == place.version() ? met : null;
    }

    /** A held row with nothing beneath it stays whole. */
    private @Nullable Map<String, String> orWhole(@Nullable Map<String, String> beneath) {
        return beneath == null ? before.row() : beneath;
    }

    private void countChanged(Count count, Map<String, Place> ended, Edited after) {
        ended.forEach((name, place) -> {
            if (!Objects.equals(place.value(), Place.valueIn(after.row(), name))) {
                counts.add(count);
            }
        });
    }

    private @Nullable String inFile(String place) {
        return Place.valueIn(fileRow, place);
    }
}
