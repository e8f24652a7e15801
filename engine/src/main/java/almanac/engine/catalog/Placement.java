package almanac.engine.catalog;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.cluster.Members;
import almanac.engine.cluster.Sides;
import almanac.engine.cluster.Zones;
import almanac.engine.core.Cbor;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.RangeAnswer;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A table's settings, and the serving nodes that hold its copies.
 *
 * @param copies how many nodes should hold each shard
 * @param holders all that follow the table's edits
 * @param shards how many shards its next file gets, or null for {@code auto}
 * @param shardings who holds what of the present file, and then of files with other numbers of shards that are arriving or
 *     have just been replaced. Empty if every holder has the whole file
 * @param ranges changes only in the swap that commits a file
 */
public record Placement(
        int copies,
        boolean overwriteEdits,
        EditPolicy policy,
        List<String> holders,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer shards,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Sharding> shardings,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RangeAnswer ranges) {
    public static final Family<Placement> FAMILY = Family.of("placement/", Placement.class);
    public static final Placement DEFAULT = of(3);

    /** A record from 0.1.0 has no policy, and one from 0.2.0 no shardings. */
    public Placement {
        policy = requireNonNullElse(policy, EditPolicy.UNSET);
        shardings = requireNonNullElse(shardings, List.of());
    }

    /** Of a new table. */
    public static Placement of(int copies) {
        return new Placement(copies, false, EditPolicy.UNSET, List.of(), null, List.of(), null);
    }

    /** Names the settings, whoever holds the copies. */
    public String tag() {
        return HexFormat.of().toHexDigits(Cbor.fingerprint(heldBy(List.of()).remembering(null)));
    }

    public Placement withAtLeast(int least) {
        return copies >= least ? this : withSettings(least, overwriteEdits, policy);
    }

    public Placement withSettings(int copiesOfEach, boolean overwrites, EditPolicy editPolicy) {
        return new Placement(copiesOfEach, overwrites, editPolicy, holders, shards, shardings, ranges);
    }

    /** Null is {@code auto}. */
    public Placement withShards(@Nullable Integer count) {
        return new Placement(copies, overwriteEdits, policy, holders, count, shardings, ranges);
    }

    public Placement remembering(@Nullable RangeAnswer answer) {
        return new Placement(copies, overwriteEdits, policy, holders, shards, shardings, answer);
    }

    /** Each of them has the whole file. */
    public Placement heldBy(List<String> nodes) {
        return new Placement(copies, overwriteEdits, policy, nodes, shards, List.of(), ranges);
    }

    /** The present file's comes first. */
    public Placement heldAs(List<Sharding> all) {
        if (all.size() == 1 && all.getFirst().count() == 1) {
            return heldBy(all.getFirst().holders());
        }
        List<String> nodes = all.stream()
                .flatMap(sharding -> sharding.holders().stream())
                .distinct()
                .toList();
        return new Placement(copies, overwriteEdits, policy, nodes, shards, List.copyOf(all), ranges);
    }

    /** At least the present file's, which is the first. */
    public List<Sharding> allShardings() {
        return shardings.isEmpty() ? List.of(Sharding.whole(holders)) : shardings;
    }

    /** Who holds what of the present file. */
    public Sharding present() {
        return allShardings().getFirst();
    }

    /** Null unless holders have been chosen for a file with so many shards. */
    public @Nullable Sharding chosenFor(int count) {
        for (Sharding sharding : allShardings()) {
            if (sharding.count() == count) {
                return sharding;
            }
        }
        return null;
    }

    /** Who holds what of a file with so many shards. Every shard has holders, whether or not any were chosen for it. */
    public Sharding sharding(int count) {
        Sharding chosen = chosenFor(count);
        return chosen != null ? chosen : present().resized(count);
    }

    /** In place of the one that has as many shards, or else beside the others. */
    public Placement with(Sharding sharding) {
        List<Sharding> all = new ArrayList<>(allShardings());
        all.replaceAll(other -> other.count() == sharding.count() ? sharding : other);
        if (!all.contains(sharding)) {
            all.add(sharding);
        }
        return heldAs(all);
    }

    /** With only some of its holders, such as those of one side. */
    public Placement among(Predicate<String> isKept) {
        return heldAs(
                allShardings().stream().map(sharding -> sharding.among(isKept)).toList());
    }

    /** With the holders of {@code part} in place of those {@linkplain #among among} some nodes. */
    public Placement replacing(Predicate<String> isReplaced, Placement part) {
        return heldAs(allShardings().stream()
                .map(sharding -> sharding.replacing(isReplaced, part.sharding(sharding.count())))
                .toList());
    }

    /** Once the present file has so many shards. The former holders stay until the balancer finds them spare. */
    public Placement showing(int count, Members members, Catalog catalog, TableName table) {
        if (present().count() == count) {
            return this;
        }
        Sharding next = chosenFor(count);
        if (next == null) {
            List<String> nodes = takers(members, catalog, table);
            nodes.sort(Comparator.comparing(node -> !holders.contains(node)));
            if (nodes.isEmpty()) {
                holders.stream().filter(members.sides().isOn(Sides.HOME)).forEach(nodes::add);
            }
            next = withRemoteHolders(
                    Sharding.deal(count, copies, nodes, members::zoneOf, _ -> count), members, catalog, table);
        }
        List<Sharding> all = new ArrayList<>(allShardings());
        all.remove(next);
        all.addFirst(next);
        return heldAs(all);
    }

    /** Adds each remote zone's holders to those of home. Nobody there is asked, and a zone that is away gets them too. */
    public static Sharding withRemoteHolders(Sharding atHome, Members members, Catalog catalog, TableName table) {
        Sharding all = atHome;
        for (String side : members.sides().remoteOnes()) {
            Predicate<String> isThere = members.sides().isOn(side);
            List<String> nodes = members.ranked(Role.SERVE, table.toString()).stream()
                    .filter(node -> isThere.test(node) && !Draining.includes(catalog, node))
                    .toList();
            int copies = members.sides().copiesOn(side, 0);
            long live = nodes.stream().filter(members::isLive).count();
            List<String> best = nodes.stream().limit(Math.max(copies, live)).toList();
            all = all.replacing(
                    isThere, Sharding.deal(all.count(), copies, best, members::zoneOf, _ -> atHome.count()));
        }
        return all;
    }

    /** The serving nodes at home that can be given more of a table now, in the order in which its name prefers them. */
    public static List<String> takers(Members members, Catalog catalog, TableName table) {
        List<String> nodes = new ArrayList<>(members.ranked(Role.SERVE, table.toString()));
        nodes.removeIf(node -> members.sides().isRemote(node)
                || !members.isLive(node)
                || members.isLeaving(node)
                || Draining.includes(catalog, node));
        return nodes;
    }

    /**
     * With as many holders as it wants and can get on each side, spread over zones. A draining node is added only if no other holder is
     * alive. All that it has stay, even too many: only the balancer knows which can be spared. Shards are left to it too.
     */
    public Placement on(Members members, Catalog catalog, TableName table) {
        if (!shardings.isEmpty()) {
            return this;
        }
        Sharding all = present();
        for (String side : members.sides().all()) {
            all = all.replacing(members.sides().isOn(side), Sharding.whole(holdersOn(side, members, catalog, table)));
        }
        return heldBy(all.holders());
    }

    private List<String> holdersOn(String side, Members members, Catalog catalog, TableName table) {
        Set<String> nodes = new LinkedHashSet<>(holders);
        nodes.retainAll(members.with(Role.SERVE));
        Predicate<String> isElsewhere = members.sides().isOn(side).negate();
        nodes.removeIf(isElsewhere);
        int wanted = Math.max(members.sides().copiesOn(side, copies), nodes.size());
        nodes.addAll(members.ranked(Role.SERVE, table.toString()));
        nodes.removeIf(isElsewhere);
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
        return !side.equals(Sides.HOME) || lasting.stream().anyMatch(members::isLive) ? lasting : chosen;
    }
}
