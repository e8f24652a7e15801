package almanac.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Where one table's lookups go. They keep to one copy, as another may not have reached the version last seen, and to the
 * client's zone while a copy there is well. Thread-safe.
 */
final class Route {
    /** Those in the client's zone come first. */
    final List<Routes.Target> targets;
    /** Empty for a route that many tables share, whose copies aren't known. */
    final List<String> holders;
    /** From 0 to 1: how late this table returns to a node that has come back. */
    final float wariness = ThreadLocalRandom.current().nextFloat();

    private final int near;
    private volatile int preferred;
    private volatile long returnAtNanos;

    /** @param near how many of the targets are in the client's zone */
    Route(List<String> holders, List<Routes.Target> targets, int near) {
        this.holders = holders;
        this.targets = targets;
        this.near = near;
        this.preferred = draw();
    }

    /** A route to the same copies, with a preference of its own. */
    Route another() {
        return new Route(holders, targets, near);
    }

    /** A route to just one of these targets, the same for every table, that is on none of those nodes. */
    Route toOneBesides(List<String> nodes) {
        return new Route(
                holders,
                targets.stream()
                        .filter(target -> !nodes.contains(target.node()))
                        .limit(1)
                        .toList(),
                0);
    }

    boolean goesLike(Route other) {
        return holders.equals(other.holders) && targets.equals(other.targets) && near == other.near;
    }

    private int draw() {
        return ThreadLocalRandom.current().nextInt(near > 0 ? near : Math.max(1, targets.size()));
    }

    /** The index of the target to try first. */
    int preferred() {
        if (near > 0 && preferred >= near && System.nanoTime() - returnAtNanos > 0) {
            preferred = draw();
        }
        return preferred;
    }

    /** The preferred copy, unless the table's copies aren't known or it is to return to the client's zone. */
    Routes.@Nullable Target lastingPreference() {
        int first = preferred;
        return holders.isEmpty() || targets.isEmpty() || (near > 0 && first >= near) ? null : targets.get(first);
    }

    /** The target to try after {@code rank} others, given what {@link #preferred()} said. */
    Routes.Target target(int first, int rank) {
        int ring = first < near ? near : targets.size();
        return targets.get(rank < ring ? (first + rank) % ring : rank);
    }

    /**
     * Moves on to the copy after that one, which need not be the preferred one: lookups pass over a copy that is down.
     *
     * @param awayNanos for how long, if that means leaving the client's zone
     */
    void avoid(Routes.Target target, long awayNanos) {
        moveTo(targets.indexOf(target), 1, awayNanos);
    }

    /** As {@link #avoid}, but to that very copy. */
    void prefer(Routes.Target target, long awayNanos) {
        moveTo(targets.indexOf(target), 0, awayNanos);
    }

    private void moveTo(int index, int steps, long awayNanos) {
        if (index >= 0) {
            returnAtNanos = System.nanoTime() + awayNanos;
            preferred = (index + steps) % targets.size();
        }
    }

    /** A table stays with its copy if it can, but a holder that is new takes its share. */
    void carryOn(Route old) {
        int kept = old.targets.isEmpty() ? -1 : targets.indexOf(old.targets.get(old.preferred));
        if (kept >= 0 && old.targets.contains(targets.get(preferred))) {
            returnAtNanos = System.nanoTime();
            preferred = kept;
        }
    }
}
