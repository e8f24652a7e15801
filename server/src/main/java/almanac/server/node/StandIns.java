package almanac.server.node;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.NodeStatus.Report;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes could take over from another now.
 *
 * @param reports of the nodes that answered in time. One that didn't stands in for none, but may only be slow
 */
record StandIns(ClusterConfig cluster, Map<String, Report> reports) {
    /** A detail of a store node's report. */
    static final String READY_BUT_FOR_ROOM = "ready_but_for_room";

    Membership.State stateOf(NodeConfig node) {
        return Optional.ofNullable(cluster.membership())
                .flatMap(members -> members.find(node.id()))
                .map(Membership.Entry::state)
                .orElse(Membership.State.STAYING);
    }

    Set<String> ready() {
        return those(Report::ready);
    }

    /** Those that are ready, and reach the services that they need. */
    Set<String> connected() {
        return those(report -> report.ready() && unreachedBy(report).isEmpty());
    }

    static List<?> unreachedBy(Report report) {
        return report.details().get(NodeStatus.CUT_OFF_FROM) instanceof List<?> services ? services : List.of();
    }

    /** The store nodes that lack objects or room for more, or can't tell what they lack. */
    Set<String> weakStores() {
        Set<String> ready = ready();
        return those(report -> backlog(report) > 0
                || Boolean.FALSE.equals(detail(report, "store", "has_room"))
                || isInDoubt(report)
                || isCutOff(report, ready));
    }

    long repairBacklog() {
        return reports.values().stream().mapToLong(StandIns::backlog).sum();
    }

    /**
     * Whether every table and object stays available without the node, if one that has no room for its repairs counts as ready.
     *
     * @param exposure null if no node could say
     */
    boolean canSpareButForRepairs(NodeConfig node, @Nullable Exposure exposure) {
        Predicate<Report> standsIn =
                report -> report.ready() || Boolean.TRUE.equals(report.details().get(READY_BUT_FOR_ROOM));
        return node.roles().stream().allMatch(role -> canSpare(node, role, standsIn, exposure));
    }

    /** The same with ready nodes alone, and no other store node lacks an object that this one may hold. */
    boolean canSpare(NodeConfig node, @Nullable Exposure exposure) {
        return node.roles().stream().allMatch(role -> canSpare(node, role, Report::ready, exposure))
                && (!node.has(Role.STORE)
                        || those(report -> backlog(report) > 0).stream().allMatch(node.id()::equals));
    }

    private boolean canSpare(NodeConfig node, Role role, Predicate<Report> standsIn, @Nullable Exposure exposure) {
        List<NodeConfig> peers = switch (role) {
            case POINTER -> cluster.voters();
            case STORE -> cluster.named(cluster.stores().ids());
            case COMMIT, BUILD, SERVE -> cluster.with(role);
        };
        List<String> others = peers.stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(node.id()))
                .toList();
        List<Report> standIns = others.stream()
                .map(reports::get)
                .filter(report -> report != null && standsIn.test(report))
                .toList();
        // One that has just come back is too slow to take on another's work as well.
        if ((role == Role.COMMIT || role == Role.SERVE) && standIns.stream().anyMatch(Report::warmingUp)) {
            return false;
        }
        Report own = reports.get(node.id());
        return switch (role) {
            // The member itself knows whether the voters are yet those of the map.
            case POINTER ->
                standIns.size() > peers.size() / 2
                        && (own == null || Boolean.TRUE.equals(detail(own, "pointer", "safe_to_stop")));
            case STORE ->
                !peers.contains(node)
                        || (standIns.size() == peers.size() - 1
                                && cluster.stores().lists().stream()
                                        .allMatch(list -> list.size() >= StoreNodes.MAX_REPLICAS)
                                && standIns.stream()
                                        .noneMatch(report -> isInDoubt(report) || isCutOff(report, others)));
            case COMMIT, BUILD ->
                standIns.stream().anyMatch(report -> unreachedBy(report).isEmpty());
            case SERVE -> exposure != null && !exposure.lastHolders().contains(node.id());
        };
    }

    Set<String> those(Predicate<Report> test) {
        return reports.entrySet().stream()
                .filter(entry -> test.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Such a store node is ready, but its "not found" and its listings count for nothing. */
    private static boolean isInDoubt(Report report) {
        return Boolean.TRUE.equals(detail(report, "store", "hides_records"))
                || (detail(report, "store", "unsure_of") instanceof List<?> peers && !peers.isEmpty());
    }

    private static boolean isCutOff(Report report, Collection<String> fromAnyOf) {
        return detail(report, "store", "cut_off_from") instanceof List<?> peers
                && fromAnyOf.stream().anyMatch(peers::contains);
    }

    private static long backlog(Report report) {
        return detail(report, "store", "repair_backlog") instanceof Number backlog ? backlog.longValue() : 0;
    }

    static @Nullable Object detail(Report report, String role, String field) {
        return report.details().get(role) instanceof Map<?, ?> part ? part.get(field) : null;
    }
}
