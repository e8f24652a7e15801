package almanac.engine.port;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The nodes behind a replicated {@link ObjectStore}. A process keeps the list that it started with, so during a change
 * an object may have been saved under another list than its reader's. Any thread.
 */
public interface StoreNodes {
    int MAX_REPLICAS = 3;

    /** What a store must know of the lists that other processes use. */
    interface OtherLists {
        /** For a tool that has the store to itself. */
        OtherLists NONE = new OtherLists() {
            @Override
            public CompletableFuture<?> putsMayStart() {
                return CompletableFuture.completedFuture(true);
            }

            @Override
            public boolean areCoveredBy(Set<String> nodes) {
                return true;
            }
        };

        CompletableFuture<?> putsMayStart();

        /** A listing, and a verdict that an object is missing, need this of the nodes that vouch for them. */
        boolean areCoveredBy(Set<String> nodes);
    }

    /** How many nodes of a list have saved each object that was put under it. */
    static int majority(int listSize) {
        return Math.min(MAX_REPLICAS, listSize) / 2 + 1;
    }

    /** Whether the nodes include a holder of every object that was put under the list. */
    static boolean covers(Set<String> nodes, List<String> list) {
        return list.stream().filter(node -> !nodes.contains(node)).count() < majority(list.size());
    }

    /** This process's list, sorted. */
    List<String> ids();

    void heed(OtherLists others);

    /**
     * Every node has its share of all that the others held this long before it answered. Fails with {@code UNAVAILABLE}
     * unless all the nodes are ready, and use this process's list.
     */
    CompletableFuture<Long> repairLagMillis();
}
