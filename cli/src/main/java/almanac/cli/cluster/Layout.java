package almanac.cli.cluster;

import almanac.engine.core.Role;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a cluster on loopback, one role a node.
 *
 * @param firstPort the HTTP port of serve-1; the other ports follow it
 * @param settings goes into cluster.json
 * @param servingParent where the serving nodes' folders go, such as a RAM disk; null for the cluster's own folder
 */
public record Layout(
        int firstPort,
        int serving,
        int stores,
        int committers,
        int builders,
        Map<String, String> settings,
        @Nullable Path servingParent,
        int pointers) {
    private static final int POINTERS = 3;

    public Layout {
        if (pointers < 1 || serving < 1 || stores < 1 || committers < 1 || builders < 1) {
            throw new ClusterException("a cluster needs at least one node of each role");
        }
        settings = Map.copyOf(settings);
    }

    /** With three pointer nodes. */
    public Layout(
            int firstPort,
            int serving,
            int stores,
            int committers,
            int builders,
            Map<String, String> settings,
            @Nullable Path servingParent) {
        this(firstPort, serving, stores, committers, builders, settings, servingParent, POINTERS);
    }

    /** The default cluster, which survives the loss of any one node. {@link FreePorts#find} gives a port. */
    public static Layout standard(int firstPort) {
        return new Layout(firstPort, 3, 3, 2, 2, Map.of(), null);
    }

    public Layout withSettings(Map<String, String> settings) {
        return new Layout(firstPort, serving, stores, committers, builders, settings, servingParent, pointers);
    }

    public List<NodeConfig> nodes() {
        Ports ports = new Ports(Ports.LOOPBACK, firstPort);
        List<NodeConfig> nodes = new ArrayList<>();
        for (Role role : List.of(Role.SERVE, Role.POINTER, Role.STORE, Role.COMMIT, Role.BUILD)) {
            for (int number = 1; number <= count(role); number++) {
                String id = role.label() + "-" + number;
                String dir = role == Role.SERVE && servingParent != null
                        ? servingParent.toAbsolutePath().resolve(id).toString()
                        : id;
                nodes.add(ports.assign(id, List.of(role), dir));
            }
        }
        return nodes;
    }

    private int count(Role role) {
        return switch (role) {
            case POINTER -> pointers;
            case STORE -> stores;
            case COMMIT -> committers;
            case BUILD -> builders;
            case SERVE -> serving;
        };
    }
}
