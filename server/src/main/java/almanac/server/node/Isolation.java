package almanac.server.node;

import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;

/** The services that this node needs and doesn't reach. It stays ready without them, but can take over nobody's work. Tasks only. */
final class Isolation {
    private static final long PAUSE_MILLIS = 500;
    private static final long LASTING_MILLIS = 3000;

    private final Node node;
    private final boolean savesFiles;
    private long writableAtMillis;

    Isolation(Node node, NodeConfig self) {
        this.node = node;
        savesFiles = self.has(Role.COMMIT) || self.has(Role.BUILD);
        writableAtMillis = node.nowMillis();
        Tasks.repeat(node.scheduler(), "watch the store", PAUSE_MILLIS, this::look);
    }

    List<String> unreached() {
        look();
        List<String> services = new ArrayList<>();
        if (!node.catalog().isFollowing()) {
            services.add("pointer service");
        }
        if (node.nowMillis() - writableAtMillis > LASTING_MILLIS) {
            services.add("store");
        }
        return services;
    }

    private void look() {
        if (!savesFiles || node.store().seemsWritable()) {
            writableAtMillis = node.nowMillis();
        }
    }
}
