package almanac.reference;

import static java.util.Objects.requireNonNull;

import almanac.reference.Incoming.Earlier;
import almanac.reference.Incoming.Upload;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an undo keeps of the clashes and agreements of one key's later edits. Those from before its first merge meet the merges again,
 * over the file that comes back. The others were compared with merged rows, and stay as they are.
 */
final class LaterPlaces {
    private final long undone;
    private final Edited earlier;
    private final Edited now;
    private final @Nullable Map<String, String> fileRow;
    private final Map<String, Place> replayed = new TreeMap<>();
    private final boolean deletesNothing;

    /** The last edit that a merge has met. */
    private long metThrough;

    /**
     * @param earlier the key just before the undone upload
     * @param fileRow its row in that version's file
     * @param lastRow the same, even if a purge had erased it
     * @param first the key just before its first merge
     */
    LaterPlaces(
            long undone,
            Edited earlier,
            Edited now,
            @Nullable Map<String, String> fileRow,
            @Nullable Map<String, String> lastRow,
            Edited first) {
        this.undone = undone;
        this.earlier = earlier;
        this.now = now;
        this.fileRow = fileRow;
        lastMet(first.editedAt())
                .forEach((name, place) -> replayed.put(
                        name,
                        Place.written(place.value(), place.version(), valueIn(lastRow, name))
                                .succeeding(earlier.met().get(name))));
        deletesNothing = now.editedAt() <= first.editedAt() && lastRow == null;
    }

    /** The later places up to a version. One that the file took over counts even if it was saved again or cleared since. */
    private Map<String, Place> lastMet(long through) {
        Map<String, Place> places = new TreeMap<>(now.places());
        now.met().forEach((name, met) -> {
            if (met.agreedMillis() != null && !met.has(null) && !met.has(met.before())) {
                places.put(name, met);
            }
        });
        places.keySet().removeIf(Place::isRemoved);
        places.values().removeIf(place -> place.version() <= undone || place.version() > through);
        return places;
    }

    /** @param before the key just before that merge */
    void meet(Edited before, @Nullable Map<String, String> row, Incoming merge) {
        metThrough = before.editedAt();
        replayed.replaceAll((name, place) -> outlasting(place, valueIn(row, name), merge));
    }

    /** It stays whatever the merge would have made of it. */
    private static Place outlasting(Place place, @Nullable String inFile, Incoming merge) {
        Upload own = (Upload) merge.way();
        Upload upload = new Upload(own.earlier(), own.nowMillis(), Long.MAX_VALUE, own.sender());
        Place blank = Place.written(place.value(), place.version(), inFile);
        if (place.version() > merge.base()) {
            return place.outrun(inFile, upload);
        }
        if (own.earlier() == Earlier.SEEN) {
            return place.has(inFile) ? place.leftAlone(inFile) : blank;
        }
        return !place.has(null) && place.settles(inFile, upload) ? blank : place.meet(inFile, upload);
    }

    /** The key that comes back, with what the merges have shown of the later edits. */
    Edited over(Edited back) {
        Map<String, Place> met = new TreeMap<>(back.met());
        lastMet(metThrough)
                .forEach((name, place) -> met.put(
                        name, replayed.containsKey(name) ? requireNonNull(replayed.get(name)) : kept(name, place)));
        Deletion deletion = back.deletion();
        if (now.isDeletion() && now.editedAt() > undone) {
            boolean repeats = back.isDeletion() && now.deletion().since() <= undone;
            deletion = new Deletion(
                    (repeats ? deletion : now.deletion()).uploadsAgainst(),
                    deletesNothing,
                    now.deletion().since());
        }
        return new Edited(back.row(), back.places(), met, deletion, back.editedAt(), back.replacedAt());
    }

    /** The value from before that the returning version would have given it settles it no more than its own does. */
    private Place kept(String name, Place place) {
        Place was = earlier.met().get(name);
        boolean lasts = was != null && !was.has(null) && (was.agreedMillis() != null || was.remembers());
        return place.has(null) || place.agreed().isEmpty()
                ? place
                : place.notSettledBy(lasts ? requireNonNull(was).before() : valueIn(fileRow, name));
    }

    /** A column that came since is empty. */
    private static @Nullable String valueIn(@Nullable Map<String, String> row, String name) {
        return row == null ? null : Objects.requireNonNullElse(Place.valueIn(row, name), "");
    }
}
