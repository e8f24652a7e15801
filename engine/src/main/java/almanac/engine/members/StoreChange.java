package almanac.engine.members;

import almanac.engine.catalog.Membership;
import almanac.engine.port.Scheduler;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a new list of store nodes to where it is the only one. Tasks only.
 *
 * <ol>
 *   <li>The new list and the old are in one epoch. Nodes put under the new, and their listings cover both.
 *   <li>The epoch is fenced, so no put under the old list can succeed any more, whoever missed the news.
 *   <li>The old list is struck once the nodes have copied all that the others held after that.
 * </ol>
 */
final class StoreChange {
    /** Time for every node to hear of an epoch, so that the fence turns no call away. Nothing's safety rests on it. */
    private static final long NEWS_MILLIS = 1000;

    private final Scheduler scheduler;
    private final StoreNodes nodes;
    private @Nullable StoreEpoch watched;
    private long seenMillis;
    /** A time by which every source had the fence. */
    private @Nullable Long fencedMillis;

    StoreChange(Scheduler scheduler, StoreNodes nodes) {
        this.scheduler = scheduler;
        this.nodes = nodes;
    }

    /** The present epoch until it is time for the next step. */
    StoreEpoch next(Membership membership) {
        StoreEpoch now = membership.stores();
        if (!now.equals(watched)) {
            watched = now;
            seenMillis = scheduler.monotonicMillis();
            fencedMillis = null;
        }
        if (!now.isFenced()) {
            return scheduler.monotonicMillis() - seenMillis < NEWS_MILLIS ? now : now.fenced();
        }
        return !now.former().isEmpty() && now.isCoveredBy(Set.copyOf(now.sources())) && haveCopied(now)
                ? new StoreEpoch(membership.epoch() + 1, now.fence(), now.list(), List.of(), List.of(), List.of())
                : now;
    }

    private boolean haveCopied(StoreEpoch epoch) {
        long askedMillis = scheduler.monotonicMillis();
        Optional<Long> lagMillis = scheduler.await(
                nodes.repairLagMillis(epoch).thenApply(Optional::of).exceptionally(_ -> Optional.empty()));
        if (lagMillis.isEmpty()) {
            return false;
        }
        if (fencedMillis == null) {
            fencedMillis = scheduler.monotonicMillis();
        }
        return lagMillis.get() < askedMillis - fencedMillis;
    }
}
