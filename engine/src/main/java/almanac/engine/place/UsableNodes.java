package almanac.engine.place;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.cluster.Members;
import almanac.engine.cluster.Sides;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which serving nodes may hold copies, by how long they have been down. Tasks only. */
final class UsableNodes {
    /**
     * The nodes of one side, as the balancer takes them.
     *
     * @param usable those that are neither draining nor lost
     * @param kept those of a zone that has long been silent as a whole. That is likelier a cut than a loss, so they keep their copies and
     *     have nothing to fetch when it ends. Their copies don't count meanwhile
     * @param isClosing whether it is a remote zone whose nodes are all being drained
     */
    record Side(String name, List<String> usable, List<String> kept, boolean isClosing) {}

    private final Node node;
    private final Members members;
    private final Map<String, Long> downSinceMillis = new HashMap<>();
    private final Set<String> keptZones = new HashSet<>();
    private Set<String> silentZones = Set.of();

    UsableNodes(Node node) {
        this.node = node;
        this.members = node.members();
    }

    List<Side> look() {
        List<String> servers = members.with(Role.SERVE);
        Set<String> silent = servers.stream()
                .map(members::zoneOf)
                .filter(zone -> !zone.isEmpty())
                .collect(Collectors.toSet());
        Stream.of(Role.SERVE, Role.BUILD, Role.COMMIT)
                .flatMap(role -> members.with(role).stream())
                .filter(members::isLive)
                .forEach(live -> silent.remove(members.zoneOf(live)));
        for (String server : servers) {
            String zone = members.zoneOf(server);
            // The nodes of a zone come back one by one, so each gets its time anew.
            if (members.isLive(server) || (silentZones.contains(zone) && !silent.contains(zone))) {
                downSinceMillis.remove(server);
            } else {
                downSinceMillis.putIfAbsent(server, node.nowMillis());
            }
        }
        silentZones = silent;
        servers.stream()
                .filter(server -> !Draining.includes(node.catalog(), server))
                .collect(Collectors.groupingBy(members::zoneOf))
                .forEach(this::noteWhetherKept);
        return members.sides().all().stream().map(this::side).toList();
    }

    /** A zone stays kept until all its nodes are back, or the last are lost. Otherwise the first would take the others' copies. */
    private void noteWhetherKept(String zone, List<String> servers) {
        if (silentZones.contains(zone)) {
            if (servers.stream().anyMatch(this::isLost)) {
                keptZones.add(zone);
            }
        } else if (servers.stream().allMatch(server -> members.isLive(server) || isLost(server))) {
            keptZones.remove(zone);
        }
    }

    private boolean isLost(String server) {
        return node.nowMillis() - downSinceMillis.getOrDefault(server, node.nowMillis())
                > node.settings().lostNodeMillis();
    }

    private Side side(String name) {
        List<String> staying = members.with(Role.SERVE).stream()
                .filter(members.sides().isOn(name))
                .filter(server -> !Draining.includes(node.catalog(), server))
                .toList();
        List<String> usable = new ArrayList<>(staying);
        List<String> kept = new ArrayList<>();
        int copies = members.sides().copiesOn(name, Placement.DEFAULT.copies());
        for (String server : staying) {
            if (keptZones.contains(members.zoneOf(server))) {
                usable.remove(server);
                kept.add(server);
            } else if (isLost(server) && usable.size() > copies) {
                // With nowhere else to put its copies, a node isn't given up.
                usable.remove(server);
            }
        }
        return new Side(name, usable, kept, staying.isEmpty() && !name.equals(Sides.HOME));
    }
}
