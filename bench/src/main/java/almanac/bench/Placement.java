package almanac.bench;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Which serving nodes hold each table, as of the last {@link #refresh}. */
final class Placement {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Dataset dataset;
    private final List<String> servingIds;
    private final HttpNodes control;
    private volatile int[][] copies = {};
    private volatile int[][] inUse = {};

    Placement(Dataset dataset, ClusterConfig cluster, HttpNodes control) {
        this.dataset = dataset;
        this.servingIds = servingIds(cluster);
        this.control = control;
    }

    static List<String> servingIds(ClusterConfig cluster) {
        return cluster.with(Role.SERVE).stream().map(NodeConfig::id).toList();
    }

    int[] copiesOf(int table) {
        return inUse[table];
    }

    /** Leaves that node out of {@link #copiesOf} for now. */
    void avoid(String node) {
        int avoided = servingIds.indexOf(node);
        inUse = Arrays.stream(copies)
                .map(all -> Arrays.stream(all).filter(copy -> copy != avoided).toArray())
                .toArray(int[][]::new);
    }

    void avoidNone() {
        inUse = copies;
    }

    /** Waits until every table has so many copies, or one on each node. */
    void refresh(int leastCopies) throws InterruptedException {
        int wanted = Math.clamp(leastCopies, 1, servingIds.size());
        long startNanos = System.nanoTime();
        for (int lacking = fetch(wanted); lacking >= 0; lacking = fetch(wanted)) {
            if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                throw new BenchException("the placement gives %s fewer than %d copies on the nodes of cluster.json"
                        .formatted(dataset.name(lacking), wanted));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns a table with too few copies, or -1. */
    private int fetch(int wanted) {
        JsonNode tables = control.call(Request.get("/v1/placement")).json().path("tables");
        int[][] found = new int[dataset.tableCount()][];
        for (int table = 0; table < found.length; table++) {
            found[table] = tables.path(dataset.name(table))
                    .valueStream()
                    .mapToInt(id -> servingIds.indexOf(id.asString()))
                    .filter(copy -> copy >= 0)
                    .toArray();
            if (found[table].length < wanted) {
                return table;
            }
        }
        copies = found;
        avoidNone();
        return -1;
    }
}
