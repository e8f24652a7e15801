package almanac.server.config;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Reads and makes cluster.json, with errors meant for an operator. */
public final class ClusterFiles {
    private ClusterFiles() {}

    /** One process on a host. */
    public record Member(
            String host, List<Role> roles, @Nullable String zone) {
        public Member(String host, List<Role> roles) {
            this(host, roles, null);
        }

        private String kind() {
            return roles.size() == 1 ? roles.getFirst().label() : "node";
        }
    }

    public static ClusterConfig read(Path file) {
        if (!Files.isRegularFile(file)) {
            throw new ClusterException("there is no file " + file + "; name the cluster's " + ClusterConfig.FILE);
        }
        try {
            return ClusterConfig.read(file.toAbsolutePath().normalize());
        } catch (IllegalArgumentException e) {
            throw new ClusterException("can't use " + file + ": " + e.getMessage());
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
            String id = member.kind() + "-" + numbers.merge(member.kind(), 1, Integer::sum);
            nodes.add(ports.computeIfAbsent(member.host(), host -> new Ports(host, firstPort))
                    .assign(id, member.roles(), id)
                    .in(member.zone(), null));
        }
        return create(dir, nodes, settings);
    }

    /** A node to add to the members, with an id that was never used. Its ports follow those of its host unless one is given. */
    public static NodeConfig next(ClusterConfig known, Member member, @Nullable Integer firstPort) {
        Membership members = requireNonNull(known.membership());
        // An interrupted command leaves its node in the file alone.
        Optional<String> leftover = neverStarted(known, member).stream()
                .map(NodeConfig::id)
                .filter(id -> members.find(id).isEmpty())
                .findFirst();
        ClusterConfig cluster = leftover.map(known::without).orElse(known);
        List<String> retired = members.retired();
        String id = leftover.or(() -> IntStream.iterate(1, number -> number + 1)
                        .mapToObj(number -> member.kind() + "-" + number)
                        .filter(name -> cluster.nodes().stream()
                                .noneMatch(node -> node.id().equals(name)))
                        .filter(name -> !retired.contains(name)
                                && Files.notExists(cluster.folder().resolve(name)))
                        .findFirst())
                .orElseThrow();
        Ports ports =
                firstPort == null ? Ports.after(cluster.nodes(), member.host()) : new Ports(member.host(), firstPort);
        NodeConfig next = ports.assign(id, member.roles(), id).in(member.zone(), null);
        for (NodeConfig other : cluster.nodes()) {
            // It would answer for the other too, and one disk would count as two replicas.
            if (other.host().equals(next.host())
                    && Ports.of(other).anyMatch(Ports.of(next).toList()::contains)) {
                throw new ClusterException(
                        "%s is a member with those ports on %s. Start that node instead, with an empty folder if need be, or choose other ports"
                                .formatted(other.id(), other.host()));
            }
        }
        cluster.plus(next).requireSoundRemoteZones();
        return next;
    }

    public static ClusterConfig create(Path dir, List<NodeConfig> nodes, Map<String, String> settings)
            throws IOException {
        if (Files.exists(dir.resolve(ClusterConfig.FILE))) {
            throw new ClusterException(dir + " already holds a cluster; choose another folder");
        }
        ClusterConfig config = new ClusterConfig(dir.toAbsolutePath().normalize(), nodes, settings);
        config.requireEveryRole();
        config.requireSoundRemoteZones();
        for (NodeConfig node : nodes) {
            if (Files.exists(config.folderOf(node))) {
                throw new ClusterException(config.folderOf(node) + " is left from another cluster. Bring back its "
                        + ClusterConfig.FILE + ", remove it, or choose another folder");
            }
        }
        config.write();
        return config;
    }

    /** The file's own nodes of that host and those roles, of which no process has made its folder here. */
    public static List<NodeConfig> neverStarted(ClusterConfig file, Member member) {
        return file.ownNodes().stream()
                .filter(node -> node.host().equals(member.host())
                        && Set.copyOf(node.roles()).equals(Set.copyOf(member.roles()))
                        && Files.notExists(file.folderOf(node)))
                .toList();
    }
}
