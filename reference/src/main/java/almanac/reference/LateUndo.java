package almanac.reference;

import almanac.reference.Incoming.Earlier;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an undo starts from, if merges and repeats have come after the upload that it takes back. */
public final class LateUndo {
    /**
     * One of those.
     *
     * @param named by a merge. Null for a repeat
     */
    public record Later(
            @Nullable Predicate<String> named,
            Map<String, Edited> before,
            Map<String, Edited> after,
            Map<String, Set<String>> settled) {
        /** @param names the new name of each column that gets one */
        public Later renamed(Map<String, String> names) {
            UnaryOperator<Map<String, Edited>> rename = edits -> {
                Map<String, Edited> all = new TreeMap<>(edits);
                all.replaceAll((_, held) -> held.renamed(names));
                return all;
            };
            Map<String, Set<String>> places = new TreeMap<>(settled);
            places.replaceAll((_, old) ->
                    old.stream().map(name -> names.getOrDefault(name, name)).collect(Collectors.toSet()));
            return new Later(named, rename.apply(before), rename.apply(after), places);
        }
    }

    private final long undone;
    private final Predicate<String> isMerged;
    private final Map<String, Edited> present;
    private final Map<String, Edited> returning;

    /**
     * @param undone the upload's version
     * @param broughtFile whether it was a replace or a restore
     * @param earlier the edits just before it
     * @param now the edits as they are. All have their columns under the names that come back
     */
    public LateUndo(
            long undone,
            boolean broughtFile,
            Map<String, Edited> earlier,
            List<Later> uploads,
            Map<String, Edited> now) {
        this.undone = undone;
        isMerged = key -> uploads.stream()
                .anyMatch(upload -> upload.named() != null && upload.named().test(key));
        present = new TreeMap<>(now);
        returning = new TreeMap<>(earlier);
        Predicate<String> isMergedOnce = key -> uploads.stream()
                        .filter(upload ->
                                upload.named() != null && upload.named().test(key))
                        .count()
                == 1;
        for (Later upload : uploads) {

            upload.before()
                    .forEach((key, held) -> held.places().forEach((name, place) -> {
                        Place was = earlier.getOrDefault(key, Edited.not(null))
                                .places()
                                .get(name);
                        // Then only the undone upload, or a repeat of it, can have agreed with it.
                        // Like the product, this gives up on a key that several merges have named.
                        boolean owesItsEnd = broughtFile
                                && was != null
                                && was.version() == place.version()
                                && was.agreedMillis() == null
                                && isMergedOnce.test(key)
                                && upload.settled().getOrDefault(key, Set.of()).contains(name);
                        if (!owesItsEnd
                                && !upload.after()
                                        .getOrDefault(key, Edited.not(null))
                                        .places()
                                        .containsKey(name)) {
                            ended(key, name, place, upload.named() != null);
                        }
                    }));
        }
    }

    /** The edits as they are, with the later ones that settled on the file that is taken back. */
    public Map<String, Edited> present() {
        return present;
    }

    /** The earlier edits that come back, once they have met the merges' rows in that file. */
    public Map<String, Edited> returning(Collection<String> columns, Incoming.Rows merged, long nowMillis) {
        Incoming asOneMerge = new Incoming(
                columns, merged, undone, new Incoming.Upload(Earlier.EDIT_WINS, nowMillis, Long.MAX_VALUE));
        return new Meeting(returning, asOneMerge, isMerged).edits();
    }

    private void ended(String key, String name, Place place, boolean byMerge) {
        boolean isLater = place.version() > undone;
        if (!isMerged.test(key)) {
            present.computeIfPresent(key, (_, now) -> {
                Place held = now.places().get(name);
                boolean isLast =
                        place.version() >= now.replacedAt() && (held == null || held.version() < place.version());
                return isLater && isLast ? with(now, places -> places.put(name, place)) : now;
            });
        } else if (byMerge || isLater) {
            returning.computeIfPresent(key, (_, was) -> {
                boolean endsAll = isLater && (name.equals(Place.ROW) || was.isDeletion());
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
