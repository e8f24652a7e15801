package almanac.engine.clean;

import almanac.engine.catalog.Ids;
import almanac.format.keyed.FileRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The owners whose objects a snapshot that can't be read may name. They are spared, in case it can be read again, and
 * the cleaning of all others goes on. A snapshot names only objects that were there before its swap, so any pass of
 * listings begun after the swap bounds them.
 */
final class Suspects {
    private static final class Bound {
        final Set<Long> owners = new HashSet<>();
        int passes;
    }

    private final Map<FileRef, Bound> bounds = new HashMap<>();

    /**
     * Call it for every {@link Window}.
     *
     * @param listed the owners in the round's listings, which came before its marks
     * @param unreadable the snapshots, each with the generation of its pointer
     * @param ofOtherTables the owners that are known to serve just one table, which is not theirs
     */
    Set<Long> among(Set<Long> listed, boolean endsPass, Map<FileRef, Long> unreadable, Set<Long> ofOtherTables) {
        bounds.keySet().retainAll(unreadable.keySet());
        Set<Long> suspects = new HashSet<>();
        unreadable.forEach((snapshot, generation) -> {
            Bound bound = bounds.computeIfAbsent(snapshot, _ -> new Bound());
            // The first pass may be older than the swap, and the second is not.
            if (bound.passes < 2) {
                bound.owners.addAll(listed);
                bound.passes += endsPass ? 1 : 0;
            }
            // An upload, a fold or a purge serves one table, though that may also be pinned.
            bound.owners.removeIf(owner -> generation != Marks.PIN && ofOtherTables.contains(owner));
            // A claim's id is the revision that opened it.
            bound.owners.removeIf(owner -> !Ids.isRandom(owner) && owner > generation);
            suspects.addAll(bound.owners);
        });
        return suspects;
    }
}
