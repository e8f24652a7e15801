package almanac.server.config;

import almanac.engine.Role;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of cluster.json. A node listens on the host of its {@code url}, which also carries the engine's calls
 * between nodes. Serving nodes have {@code respPort}, store nodes {@code storePort} and {@code bulkPort}, and pointer
 * nodes {@code pointerPort} and {@code raftPort}.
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
        @Nullable Integer raftPort) {

    public boolean has(Role role) {
        return roles.contains(role);
    }

    NodeConfig withHttps() {
        URI secure = URI.create("https:" + url.getRawSchemeSpecificPart());
        return new NodeConfig(id, roles, secure, dir, respPort, storePort, bulkPort, pointerPort, raftPort);
    }

    public String host() {
        return url.getHost();
    }
}
