package almanac.engine.catalog;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.cluster.Members;
import almanac.engine.cluster.Zones;
import almanac.engine.core.Cbor;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A table's settings, and the serving nodes that hold its copies. */
public record Placement(int copies, boolean overwriteEdits, EditPolicy policy, List<String> holders) {
    public static final Family<Placement> FAMILY = Family.of("placement/", Placement.class);
    public static final Placement DEFAULT = of(3);

    /** A record from 0.1.0 has no policy. */
    public Placement {
        policy = requireNonNullElse(policy, EditPolicy.UNSET);
    }

    /** Of a new table. */
    public static Placement of(int copies) {
        return new Placement(copies, false, EditPolicy.UNSET, List.of());
    }

    /** Names the settings, whoever holds the copies. */
    public String tag() {
        return HexFormat.of().toHexDigits(Cbor.fingerprint(heldBy(List.of())));
    }

    public Placement withAtLeast(int least) {
        return copies >= least ? this : new Placement(least, overwriteEdits, policy, holders);
    }

    public Placement heldBy(List<String> nodes) {
        return new Placement(copies, overwriteEdits, policy, nodes);
    }

    /**
     * With as many holders as it wants and can get, spread over zones. A draining node is added only if no other holder is
     * alive. All that it has stay, even too many: only the balancer knows which can be spared.
     */
    public Placement on(Members members, Catalog catalog, TableName table) {
        Set<String> nodes = new LinkedHashSet<>(holders);
        nodes.retainAll(members.with(Role.SERVE));
        int wanted = Math.max(copies, nodes.size());
        nodes.addAll(members.ranked(Role.SERVE, table.toString()));
        List<String> inOrder = Zones.spread(List.copyOf(nodes), members::zoneOf);
        inOrder.sort(Comparator.comparingInt(node -> holders.contains(node)
                ? 0
                : Draining.includes(catalog, node) ? 4 : !members.isLive(node) ? 3 : members.isLeaving(node) ? 2 : 1));
        List<String> chosen = inOrder.stream()
                .limit(Math.max(
                        wanted,
                        Restarting.leastCopies(
                                catalog, inOrder.stream().limit(1).toList())))
                .toList();
        List<String> lasting = chosen.stream()
                .filter(node -> holders.contains(node) || !Draining.includes(catalog, node))
                .toList();
        return heldBy(lasting.stream().anyMatch(members::isLive) ? lasting : chosen);
    }
}
