package almanac.cli.cluster;

import almanac.engine.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/** Reads and makes cluster.json, with errors meant for an operator. */
public final class ClusterFiles {
    private ClusterFiles() {}

    /** One process on a host. */
    public record Member(String host, List<Role> roles) {}

    public static ClusterConfig read(Path file) {
        if (!Files.isRegularFile(file)) {
            throw new ClusterException("there is no file " + file + "; name the cluster's " + ClusterConfig.FILE);
        }
        try {
            return ClusterConfig.read(file.toAbsolutePath().normalize());
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw new ClusterException("can't read " + file + line + ": " + e.getOriginalMessage());
        }
    }

    /** Writes the files of a cluster on separate machines. Nodes are named after their role, if they have just one. */
    public static ClusterConfig create(Path dir, List<Member> members, int firstPort, Map<String, String> settings)
            throws IOException {
        Map<String, Ports> ports = new HashMap<>();
        Map<String, Integer> numbers = new HashMap<>();
        List<NodeConfig> nodes = new ArrayList<>();
        for (Member member : members) {
            String kind = member.roles().size() == 1 ? member.roles().getFirst().label() : "node";
            String id = kind + "-" + numbers.merge(kind, 1, Integer::sum);
            nodes.add(ports.computeIfAbsent(member.host(), host -> new Ports(host, firstPort))
                    .assign(id, member.roles(), id));
        }
        return create(dir, nodes, settings);
    }

    static ClusterConfig create(Path dir, List<NodeConfig> nodes, Map<String, String> settings) throws IOException {
        if (Files.exists(dir.resolve(ClusterConfig.FILE))) {
            throw new ClusterException(dir + " already holds a cluster; choose another folder");
        }
        ClusterConfig config = new ClusterConfig(dir.toAbsolutePath().normalize(), nodes, settings);
        for (Role role : Role.values()) {
            if (config.with(role).isEmpty()) {
                throw new ClusterException("no node has the role " + role.label() + "; a cluster needs every role");
            }
        }
        for (NodeConfig node : nodes) {
            if (Files.exists(config.folderOf(node))) {
                throw new ClusterException(config.folderOf(node) + " is left from another cluster. Bring back its "
                        + ClusterConfig.FILE + ", remove it, or choose another folder");
            }
        }
        config.write();
        return config;
    }
}
