package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.engine.catalog.StoreLists;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Ends the wait for a change of the stores. That needs every store node to copy its share, which a full one never does. */
final class StoreChangeWatch {
    private final @Nullable String leaving;
    private final LongSupplier clockNanos;
    private final Map<String, FullStoreWatch> rooms = new HashMap<>();
    private final LeaverWatch leavers;

    /** @param leaving the node that the next change is about */
    StoreChangeWatch(@Nullable String leaving, LongSupplier clockNanos) {
        this.leaving = leaving;
        this.clockNanos = clockNanos;
        this.leavers = new LeaverWatch(clockNanos);
    }

    /**
     * Takes each look while the change lasts. A full node may leave meanwhile, as a lost one may, if the others have every object.
     *
     * @param old the earlier lists under which objects may still lie
     * @param stores each store node's status, by id
     */
    boolean mayGoOn(List<StoreLists.Use> old, Map<String, JsonTree> stores) {
        JsonTree leaver = leaving == null ? null : stores.get(leaving);
        if (leaver != null && FullStoreWatch.isFull(leaver) && isSpare(leaving, old, stores)) {
            return true;
        }
        leavers.requireAnswers(stores);
        stores.forEach((id, status) -> {
            if (rooms.computeIfAbsent(id, _ -> new FullStoreWatch(id, clockNanos))
                    .isStuck(status)) {
                throw new ClusterException(id + " has no room for its share of the store, so the change of the stores"
                        + " can't end. Give it more room and run `almanac cluster restart --changed`"
                        + (isSpare(id, old, stores) ? ", or run `almanac cluster remove " + id + "`" : ""));
            }
        });
        return false;
    }

    private static boolean isSpare(@Nullable String id, List<StoreLists.Use> old, Map<String, JsonTree> stores) {
        Set<String> others = new HashSet<>(stores.keySet());
        others.remove(id);
        return old.stream().allMatch(use -> StoreNodes.covers(others, use.nodes()));
    }
}
