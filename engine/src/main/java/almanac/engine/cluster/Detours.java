package almanac.engine.cluster;

import almanac.engine.port.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cut link from a lost node, by pinging a silent node through others. Otherwise the nodes at the two ends of the
 * link would each do the same work, and undo each other's.
 */
final class Detours {
    /** For two hops. */
    private static final long PING_TIMEOUT_MILLIS = 1000;

    private static final long PAUSE_MILLIS = 200;

    private final Scheduler scheduler;
    private final Calls calls;
    private final Map<String, String> ways = new ConcurrentHashMap<>();
    private final Map<String, Integer> failures = new HashMap<>();
    private final Set<String> trying = new HashSet<>();

    Detours(Scheduler scheduler, Calls calls) {
        this.scheduler = scheduler;
        this.calls = calls;
    }

    /** The node through which this one last answered that it is fit for all its work. Any thread. */
    @Nullable
    String wayTo(String node) {
        return ways.get(node);
    }

    /** After a ping that failed. It tries the way that it has, or else the next of these. Tasks only. */
    void seek(String node, List<String> others) {
        if (others.isEmpty()) {
            ways.remove(node);
        } else if (trying.add(node)) {
            String way = ways.getOrDefault(node, others.get(failures.getOrDefault(node, 0) % others.size()));
            scheduler.start("detour", () -> {
                int percentage = scheduler.await(calls.sendThrough(way, node, new Members.Ping(), PING_TIMEOUT_MILLIS)
                        .thenApply(Members.Health::percentage)
                        .exceptionally(_ -> 0));
                if (percentage == Members.ALL) {
                    ways.put(node, way);
                } else {
                    failures.put(node, others.indexOf(way) + 1);
                    ways.remove(node);
                }
                scheduler.sleep(PAUSE_MILLIS);
                trying.remove(node);
            });
        }
    }

    /** For a node that has answered. Tasks only. */
    void forget(String node) {
        ways.remove(node);
        failures.remove(node);
    }
}
