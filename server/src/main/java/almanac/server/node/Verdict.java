package almanac.server.node;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Obstacle;
import almanac.engine.core.Role;
import almanac.engine.members.Wait;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.NodeStatus.Report;
import almanac.server.s3.ObjectStores;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cluster in a word, and why: {@code down} if edits or lookups can't be served, {@code degraded} if they can but
 * something is amiss, and otherwise {@code ok}.
 */
record Verdict(StandIns nodes, List<Wait> waits) {
    /** From then on a copy's answers are labelled stale. */
    private static final long STALE_MILLIS = 5000;

    Map<String, Object> status() {
        List<String> outages = outages();
        List<String> reasons = new ArrayList<>(outages);
        nodes.cluster().nodes().forEach(node -> flawOf(node).ifPresent(reasons::add));
        ClusterConfig cluster = nodes.cluster();
        cluster.remoteZones()
                .objectionTo(cluster.nodes().stream().map(NodeConfig::member).toList())
                .ifPresent(objection -> reasons.add(objection + "."));
        cluster.remoteZones().names().forEach(zone -> flawOfRemote(zone).ifPresent(reasons::add));
        waits.forEach(wait -> reasons.add(wait.text()));
        obstacles()
                .forEach(name -> reasons.add(
                        name + (name.equals(Obstacle.UNOWNED_FILES) ? " may be a damaged table's" : " is damaged")
                                + " and may hold purged rows, so erasures wait. `almanac cluster give-up " + name
                                + "` says what it costs to end that."));
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("verdict", !outages.isEmpty() ? "down" : reasons.isEmpty() ? "ok" : "degraded");
        status.put("reasons", reasons);
        return status;
    }

    private List<String> obstacles() {
        return nodes.reports().values().stream()
                .flatMap(report -> StandIns.detail(report, "erasure", "obstacles") instanceof List<?> names
                        ? names.stream().map(String::valueOf)
                        : Stream.empty())
                .distinct()
                .sorted()
                .toList();
    }

    private List<String> outages() {
        ClusterConfig cluster = nodes.cluster();
        List<String> outages = new ArrayList<>();
        List<Report> leaders = nodes.reports().values().stream()
                .filter(report -> "leader".equals(StandIns.detail(report, "pointer", "role")))
                .toList();
        if (leaders.isEmpty()) {
            outages.add("The pointer service has no leader, so nothing can be written.");
        } else if (leaders.stream().allMatch(this::lacksDisks)) {
            outages.add("Too few pointer nodes have a disk that works, so nothing can be written.");
        }
        if (!ObjectStores.usesS3(cluster)) {
            List<String> list = cluster.stores().list();
            if (!StoreNodes.haveMajorities(nodes.reports().keySet(), list)) {
                outages.add("Too few store nodes are up, so writes fail.");
            } else if (!StoreNodes.haveMajorities(nodes.those(Verdict::savesEdits), list)) {
                outages.add("Too few store nodes have a disk that works and has room, so writes fail.");
            }
        }
        for (Role role : List.of(Role.COMMIT, Role.SERVE)) {
            if (cluster.with(role).stream().map(NodeConfig::id).noneMatch(nodes.ready()::contains)) {
                outages.add("No node with the role " + role.label() + " is ready.");
            }
        }
        List<String> committers =
                cluster.with(Role.COMMIT).stream().map(NodeConfig::id).toList();
        if (outages.isEmpty() && committers.stream().noneMatch(nodes.connected()::contains)) {
            outages.add("No committer reaches both the pointer service and the store, so writes fail.");
        }
        return outages;
    }

    /** A voter whose disk hangs still answers heartbeats, so its leader stays and commits nothing. */
    private boolean lacksDisks(Report leader) {
        Set<String> stalled = nodes.those(Verdict::isStalled);
        Set<String> sound = nodes.those(report -> !isStalled(report));
        return StandIns.detail(leader, "pointer", "voters") instanceof List<?> voters
                && stalled.stream().anyMatch(voters::contains)
                && sound.stream().filter(voters::contains).count() <= voters.size() / 2;
    }

    private static boolean savesEdits(Report report) {
        return !isStalled(report) && !Boolean.FALSE.equals(StandIns.detail(report, "store", "takes_edits"));
    }

    private static boolean isStalled(Report report) {
        return Boolean.TRUE.equals(report.details().get(NodeStatus.DISK_STALLED));
    }

    private Optional<String> flawOfRemote(String zone) {
        List<String> ids = nodes.cluster().nodes().stream()
                .filter(node -> node.zoneOrNone().equals(zone))
                .map(NodeConfig::id)
                .toList();
        List<Report> reports =
                ids.stream().map(nodes.reports()::get).filter(Objects::nonNull).toList();
        if (!ids.isEmpty() && reports.isEmpty()) {
            return Optional.of("The remote zone " + zone + " is away.");
        }
        long lagMillis = reports.stream()
                .mapToLong(report ->
                        StandIns.detail(report, "serve", "lag_ms") instanceof Number lag ? lag.longValue() : 0)
                .max()
                .orElse(0);
        return lagMillis > STALE_MILLIS
                ? Optional.of("The remote zone " + zone + " is " + lagMillis / 1000 + " s behind.")
                : Optional.empty();
    }

    private Optional<String> flawOf(NodeConfig node) {
        Report report = nodes.reports().get(node.id());
        if (report == null) {
            boolean isMissed = nodes.stateOf(node) != Membership.State.REPLACED
                    || !List.of(Role.POINTER, Role.STORE).containsAll(node.roles());
            return isMissed ? Optional.of(node.id() + " is down.") : Optional.empty();
        }
        if (StandIns.detail(report, "identity", "refusal") instanceof String refusal) {
            return Optional.of(node.id() + " refuses to work. " + refusal + ".");
        }
        if (isStalled(report)) {
            return Optional.of("The disk of " + node.id() + " fails or hangs.");
        }
        if (!report.ready()) {
            return Optional.of(node.id() + " is not ready.");
        }
        if (!StandIns.unreachedBy(report).isEmpty()) {
            return Optional.of(node.id() + " doesn't reach the "
                    + StandIns.unreachedBy(report).getFirst() + ".");
        }
        if (Boolean.TRUE.equals(StandIns.detail(report, "config", NodeStatus.OLD_ADMIN_TOKEN))) {
            return Optional.of(node.id() + " missed a rotation. Copy admin.token to it.");
        }
        if (Boolean.TRUE.equals(report.details().get(NodeStatus.SLOW))) {
            return Optional.of(node.id() + " is slow.");
        }
        if (Boolean.FALSE.equals(StandIns.detail(report, "store", "has_room"))) {
            return Optional.of(node.id() + " has no room for uploads.");
        }
        if (StandIns.detail(report, "background", "troubles") instanceof List<?> troubles
                && !troubles.isEmpty()
                && troubles.getFirst() instanceof Map<?, ?> trouble) {
            return Optional.of("Work keeps failing on " + node.id() + ": " + trouble.get("work") + ".");
        }
        return Optional.empty();
    }
}
