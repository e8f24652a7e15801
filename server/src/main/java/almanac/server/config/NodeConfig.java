package almanac.server.config;

import almanac.engine.catalog.Membership;
import almanac.engine.cluster.Member;
import almanac.engine.core.Role;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One entry of cluster.json. A node listens on the host of its {@code url}, which also carries the engine's calls
 * between nodes. Serving nodes have {@code respPort}, store nodes {@code storePort} and {@code bulkPort}, and pointer
 * nodes {@code pointerPort} and {@code raftPort}.
 *
 * @param dir its folder, or nothing for a seed: a node that is started from another cluster.json
 * @param zone nodes of one zone may fail together, so replicas are spread over zones
 * @param listen the address to bind, where that isn't the url's host
 */
public record NodeConfig(
        String id,
        List<Role> roles,
        URI url,
        String dir,
        @Nullable Integer respPort,
        @Nullable Integer storePort,
        @Nullable Integer bulkPort,
        @Nullable Integer pointerPort,
        @Nullable Integer raftPort,
        @Nullable String zone,
        @Nullable String listen) {
    static final Pattern ZONE = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public NodeConfig {
        if (dir != null && LocalPaths.looksRemote(dir)) {
            throw new IllegalArgumentException("the dir of " + id + " " + LocalPaths.NOT_LOCAL);
        }
        if (zone != null && !ZONE.matcher(zone).matches()) {
            throw new IllegalArgumentException(
                    "the zone of " + id + " must be 1 to 63 letters, digits, dots, dashes or underscores");
        }
        if (listen != null && (listen.isBlank() || listen.contains("/") || listen.matches("([^:]*|\\[.*]):[0-9]*"))) {
            throw new IllegalArgumentException(
                    "the listen address of " + id + " must be a host without a port, such as 0.0.0.0");
        }
    }

    /** Of a node without a zone, which listens on the host of its url. */
    public NodeConfig(
            String id,
            List<Role> roles,
            URI url,
            String dir,
            @Nullable Integer respPort,
            @Nullable Integer storePort,
            @Nullable Integer bulkPort,
            @Nullable Integer pointerPort,
            @Nullable Integer raftPort) {
        this(id, roles, url, dir, respPort, storePort, bulkPort, pointerPort, raftPort, null, null);
    }

    public NodeConfig in(@Nullable String otherZone, @Nullable String otherListen) {
        return new NodeConfig(
                id, roles, url, dir, respPort, storePort, bulkPort, pointerPort, raftPort, otherZone, otherListen);
    }

    /** Nodes without a zone count as one zone, whose name is empty. */
    public String zoneOrNone() {
        return zone == null ? "" : zone;
    }

    public String listenHost() {
        return listen == null ? host() : listen;
    }

    public boolean has(Role role) {
        return roles.contains(role);
    }

    NodeConfig withHttps() {
        URI secure = URI.create("https:" + url.getRawSchemeSpecificPart());
        return new NodeConfig(
                id, roles, secure, dir, respPort, storePort, bulkPort, pointerPort, raftPort, zone, listen);
    }

    public String host() {
        return url.getHost();
    }

    /** Outside a remote zone, such a node mirrors only the tables that it holds. */
    public boolean followsShare() {
        return Member.followsShare(roles);
    }

    public boolean runsElsewhere() {
        return dir.isEmpty();
    }

    /** As the map has it, without what matters only on its own machine. Each node's settings say whether to use TLS. */
    public Membership.Entry entry() {
        URI plain = URI.create("http:" + url.getRawSchemeSpecificPart());
        NodeConfig seed =
                new NodeConfig(id, roles, plain, "", respPort, storePort, bulkPort, pointerPort, raftPort, zone, null);
        return new Membership.Entry(member(), ClusterConfig.JSON.writeValueAsString(seed), Membership.State.STAYING);
    }

    public Member member() {
        return new Member(id, roles, zoneOrNone());
    }

    public static NodeConfig of(Membership.Entry entry) {
        return ClusterConfig.JSON.readValue(entry.address(), NodeConfig.class);
    }
}
