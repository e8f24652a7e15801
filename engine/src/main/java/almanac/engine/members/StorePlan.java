package almanac.engine.members;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Membership.Entry;
import almanac.engine.catalog.Membership.State;
import almanac.engine.core.Role;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the list of store nodes, and whom a change of it may do without. */
record StorePlan(Membership membership, Survey survey) {
    /** The present epoch if there is nothing to change, or nothing that can be changed. */
    StoreEpoch next() {
        StoreEpoch now = membership.stores();
        List<String> wanted = wanted();
        StoreEpoch next = epochOf(mayChangeTo(wanted) ? entriesOf(wanted) : now.list());
        return next.lists().equals(now.lists())
                        && next.away().equals(now.away())
                        && next.lost().equals(now.lost())
                ? now
                : next;
    }

    private StoreEpoch epochOf(List<String> list) {
        StoreEpoch now = membership.stores();
        List<String> out = now.ids().stream()
                .filter(id -> !StoreEpoch.idsIn(list).contains(id))
                .sorted()
                .toList();
        return new StoreEpoch(
                membership.epoch() + 1,
                now.fence(),
                list,
                now.lists().stream().filter(each -> !each.equals(list)).toList(),
                out.stream().filter(id -> !isLost(id) && isAway(id)).toList(),
                out.stream().filter(this::isLost).toList());
    }

    private boolean isAway(String id) {
        return survey.isSilent(id)
                || survey.isOverdue(id)
                || (!survey.isUp(id) && membership.stores().away().contains(id));
    }

    /** A list of an earlier release may name a node that had been taken out of cluster.json. */
    private boolean isLost(String id) {
        return membership.find(id).map(node -> node.state() == State.LOST).orElse(true);
    }

    private List<String> listed() {
        return StoreEpoch.idsIn(membership.stores().list());
    }

    private List<String> wanted() {
        List<String> listed = listed();
        List<String> all = membership.remaining(Role.STORE).stream()
                .filter(node -> listed.contains(node.id()) || (node.state() == State.STAYING && survey.isUp(node.id())))
                .map(Entry::id)
                .toList();
        List<String> overdue = all.stream().filter(survey::isOverdue).toList();
        List<String> heirs = all.stream().filter(id -> !overdue.contains(id)).toList();
        return heirs.size() >= StoreNodes.MAX_REPLICAS && haveRoom(heirs, overdue) ? heirs : all;
    }

    /** A node's objects go to the others of its zone if there are any. It is taken to hold as much as the fullest. */
    private boolean haveRoom(List<String> heirs, List<String> overdue) {
        long eachBytes = heirs.stream()
                .flatMap(id -> survey.store(id).stream())
                .mapToLong(Checkup.Store::usedBytes)
                .max()
                .orElse(0);
        Map<String, Long> addedBytes = new TreeMap<>();
        for (String gone : overdue) {
            List<String> near = heirs.stream()
                    .filter(id -> membership.zoneOf(id).equals(membership.zoneOf(gone)))
                    .toList();
            List<String> takers = near.isEmpty() ? heirs : near;
            takers.forEach(id -> addedBytes.merge(id, eachBytes / takers.size(), Long::sum));
        }
        return addedBytes.entrySet().stream()
                .allMatch(added -> survey.store(added.getKey())
                        .filter(store -> store.hasRoom() && store.freeBytes() > added.getValue())
                        .isPresent());
    }

    /** A change waits for the last, unless that may be stuck on a node that now goes, or for lack of room. */
    private boolean mayChangeTo(List<String> wanted) {
        StoreEpoch now = membership.stores();
        return !wanted.isEmpty()
                && wanted.size() >= floor()
                && wanted.stream().allMatch(survey::isUp)
                && now.isCoveredBy(atHand())
                && (now.former().isEmpty()
                        || !wanted.containsAll(listed())
                        || listed().stream().anyMatch(this::isFull));
    }

    /** The list gets shorter than three only as far as forced removals have left fewer members. */
    private int floor() {
        return Math.min(
                Math.min(Membership.FEWEST, listed().size()),
                membership.remaining(Role.STORE).size());
    }

    private Set<String> atHand() {
        return survey.up().stream().filter(id -> !isLost(id)).collect(Collectors.toSet());
    }

    private boolean isFull(String id) {
        return survey.store(id).filter(store -> !store.hasRoom()).isPresent();
    }

    private List<String> entriesOf(List<String> ids) {
        return ids.stream()
                .map(id -> StoreNodes.entry(id, membership.zoneOf(id)))
                .sorted()
                .toList();
    }

    List<Wait> waits() {
        StoreEpoch now = membership.stores();
        List<String> wanted = wanted();
        List<Wait> waits = new ArrayList<>();
        wanted.stream()
                .filter(survey::isOverdue)
                .forEach(id -> waits.add(new Wait(
                        Wait.SPARES,
                        "Too few other store nodes have room to replace " + id + ". Start it, or add one.",
                        true)));
        if (now.list().size() == 1 && membership.hasReplicated(Role.STORE)) {
            waits.add(new Wait(
                    Wait.SPARES,
                    "Only %s holds the objects, so the loss of its disk would lose them. Start or add other store nodes."
                            .formatted(listed().getFirst()),
                    true));
        }
        if (!now.isSettled() || !entriesOf(wanted).equals(now.list())) {
            waits.add(
                    new Wait(Wait.STORES, "Objects have yet to move to the stores " + entriesOf(wanted) + ".", false));
            obstacles(wanted).forEach(text -> waits.add(new Wait(Wait.STORES, text, true)));
        }
        return waits;
    }

    private List<String> obstacles(List<String> wanted) {
        StoreEpoch now = membership.stores();
        List<String> obstacles = new ArrayList<>();
        wanted.stream()
                .filter(id -> !survey.isUp(id))
                .forEach(id ->
                        obstacles.add("The stores can't change while " + id + " is down. Start it, or remove it."));
        if (wanted.size() < floor()) {
            obstacles.add("Too few store nodes run to take the objects over. Start %s, or add others."
                    .formatted(membership.remaining(Role.STORE).stream()
                            .map(Entry::id)
                            .filter(id -> !wanted.contains(id))
                            .toList()));
        }
        Set<String> atHand = atHand();
        if (!now.isCoveredBy(atHand)) {
            obstacles.add("Objects may lie only on %s. Start them, with empty folders if their disks are lost."
                    .formatted(now.ids().stream()
                            .filter(id -> !atHand.contains(id))
                            .toList()));
        }
        for (String id : now.sources()) {
            survey.store(id).ifPresent(store -> {
                store.waitingFor().stream()
                        .filter(now.away()::contains)
                        .forEach(peer -> obstacles.add(
                                "%1$s has restarted, and can't copy from %2$s, which doesn't answer. Get that to answer. If it is gone for good, run `almanac cluster remove --lost %2$s`, which can lose saved writes if the disk of %1$s was lost meanwhile."
                                        .formatted(id, peer)));
                store.cutOffFrom().stream()
                        .filter(survey::isUp)
                        .forEach(peer -> obstacles.add(id + " can't copy from " + peer
                                + ", which runs. Mend the link between their store ports."));
                if (!store.hasRoom() && store.backlog() > 0 && wanted.contains(id)) {
                    obstacles.add(
                            "%1$s has no room for its share of the store, and lacks %2$d objects or more. Give it more room, add a store node, or run `almanac cluster remove %1$s`."
                                    .formatted(id, store.backlog()));
                }
            });
        }
        return obstacles;
    }
}
