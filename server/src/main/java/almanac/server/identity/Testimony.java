package almanac.server.identity;

import org.jspecify.annotations.Nullable;

/**
 * What a node or a bucket says of the history.
 *
 * @param holder who, in words for the operator
 * @param following whether it has just heard from a pointer leader
 * @param objection why its pointer member won't start, or why it can't take part at all
 * @param standing of a store node's folder
 * @param tag of the same
 * @param run the {@link StoreRun} that a store node's process claims, or 0
 */
public record Testimony(
        String holder,
        @Nullable Point seen,
        boolean following,
        @Nullable String objection,
        Standing standing,
        @Nullable FolderTag tag,
        long run) {
    public Testimony(String holder, @Nullable Point seen, boolean following, @Nullable String objection) {
        this(holder, seen, following, objection, Standing.NEW, null, 0);
    }
}
