package almanac.engine.simulation;

import almanac.engine.catalog.Membership;
import almanac.engine.cluster.Zones;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Store nodes in front of {@link FakeObjects}, which keeps the bytes while these say who has them. Each is in the epoch that
 * its machine has heard of. They are as unkind as real ones can be: a put reaches a bare majority, and the rest follows
 * only when the script says so.
 */
final class FakeStoreNodes {
    private static final class Store {
        final Set<String> objects = new TreeSet<>();
        Machine machine;
        boolean reconciled;
        List<String> levelList = List.of();
        long levelAsOfMillis;

        boolean isUp() {
            return machine.life.isAlive()
                    && !machine.life.isPaused()
                    && machine.engine.node().catalog().hasSynced();
        }
    }

    private final World world;
    private final Map<String, Store> stores = new TreeMap<>();
    /** Machines that reach only each other. */
    final Set<String> cutOff = new TreeSet<>();

    /** What a node's lag is just after a repair, as with a long {@code store_repair_millis}. */
    long usualLagMillis;

    /** Nodes that have no room for what they lack. */
    final Set<String> stuck = new TreeSet<>();

    FakeStoreNodes(World world) {
        this.world = world;
    }

    void started(Machine machine) {
        Store store = stores.computeIfAbsent(machine.id, _ -> new Store());
        store.machine = machine;
        store.reconciled = false;
        store.levelList = List.of();
    }

    void loseDisk(String id) {
        stores.get(id).objects.clear();
    }

    /** Each node copies its share from those that it reaches, and drops what has all its replicas elsewhere. */
    void repair() {
        stores.forEach(this::catchUp);
    }

    /** How many of its holders under that list have the object. */
    long replicas(String name, List<String> list) {
        return holders(list, name).stream()
                .filter(id -> stores.get(id).objects.contains(name))
                .count();
    }

    ObjectStore portOver(ObjectStore bytes, Machine machine) {
        return new Port(bytes, machine);
    }

    private void catchUp(String id, Store store) {
        if (!store.isUp() || stuck.contains(id)) {
            return;
        }
        StoreEpoch epoch = epochOf(store.machine);
        boolean reachesItsPeers = epoch.lists().stream()
                .map(StoreEpoch::idsIn)
                .filter(ids -> ids.contains(id))
                .flatMap(List::stream)
                .allMatch(peer -> reaches(id, peer) || epoch.lost().contains(peer));
        List<List<String>> shares = store.reconciled ? List.of(epoch.list()) : epoch.lists();
        epoch.ids().stream()
                .filter(peer -> reaches(id, peer))
                .flatMap(peer -> List.copyOf(stores.get(peer).objects).stream())
                .filter(name ->
                        shares.stream().anyMatch(list -> holders(list, name).contains(id)))
                .forEach(store.objects::add);
        store.reconciled |= reachesItsPeers;
        if (store.reconciled && epoch.sources().stream().allMatch(peer -> reaches(id, peer))) {
            store.levelList = epoch.list();
            store.levelAsOfMillis = world.nowMillis() - usualLagMillis;
        }
        if (epoch.isSettled() && epoch.ids().contains(id)) {
            store.objects.removeIf(name -> holders(epoch.list(), name).stream()
                    .allMatch(holder -> !holder.equals(id)
                            && reaches(id, holder)
                            && stores.get(holder).objects.contains(name)));
        }
    }

    private boolean reaches(String from, String store) {
        return stores.containsKey(store) && stores.get(store).isUp() && cutOff.contains(from) == cutOff.contains(store);
    }

    /** Until it has a map, a node knows only a seed. */
    private static StoreEpoch epochOf(Machine machine) {
        Membership members = Membership.of(machine.engine.node().catalog());
        return members == null ? StoreEpoch.first(0, List.of("store-1"), List.of()) : members.stores();
    }

    private static List<String> holders(List<String> list, String name) {
        List<String> ranked = list.stream()
                .sorted(Comparator.comparingLong(
                        entry -> new SplittableRandom((name + StoreNodes.idOf(entry)).hashCode()).nextLong()))
                .toList();
        return Zones.spread(ranked, StoreNodes::zoneOf).stream()
                .map(StoreNodes::idOf)
                .limit(StoreNodes.MAX_REPLICAS)
                .toList();
    }

    private final class Port implements ObjectStore, StoreNodes {
        private final ObjectStore bytes;
        private final Machine machine;

        Port(ObjectStore bytes, Machine machine) {
            this.bytes = bytes;
            this.machine = machine;
        }

        @Override
        public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
            return bytes.put(name, content, lane).thenRun(() -> {
                List<String> list = epochOf(machine).list();
                int majority = StoreNodes.majority(list.size());
                List<String> savedAt = world.dice.shuffled(holders(list, name)).stream()
                        .filter(this::heeds)
                        .limit(majority)
                        .toList();
                savedAt.forEach(id -> stores.get(id).objects.add(name));
                require(savedAt.size() == majority);
            });
        }

        @Override
        public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
            return ifFound(name, () -> bytes.get(name, offset, length, lane));
        }

        @Override
        public CompletableFuture<Void> stream(String name, long length, Sink sink) {
            return ifFound(name, () -> bytes.stream(name, length, sink));
        }

        @Override
        public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
            return bytes.list(prefix, after, limit).thenCompose(page -> {
                require(isCovered());
                List<Listed> seen =
                        page.stream().filter(object -> isAtHand(object.name())).toList();
                return seen.isEmpty() && !page.isEmpty()
                        ? list(prefix, page.getLast().name(), limit)
                        : CompletableFuture.completedFuture(seen);
            });
        }

        @Override
        public CompletableFuture<Void> delete(List<String> names) {
            return bytes.delete(names)
                    .thenRun(() -> stores.values().forEach(store -> names.forEach(store.objects::remove)));
        }

        @Override
        public boolean hasRoomForUploads() {
            return true;
        }

        @Override
        public StoreNodes nodes() {
            return this;
        }

        @Override
        public long usualLagMillis() {
            return usualLagMillis;
        }

        @Override
        public CompletableFuture<Map<String, Long>> repairLags(StoreEpoch epoch) {
            return CompletableFuture.completedFuture(epoch.sources()).thenApply(ids -> {
                require(ids.stream()
                        .allMatch(id -> reaches(machine.id, id)
                                && epochOf(stores.get(id).machine).fence() == epoch.number()));
                return ids.stream()
                        .collect(Collectors.toMap(
                                id -> id,
                                id -> stores.get(id).levelList.equals(epoch.list())
                                        ? world.nowMillis() - stores.get(id).levelAsOfMillis
                                        : Long.MAX_VALUE));
            });
        }

        private <T> CompletableFuture<T> ifFound(String name, Supplier<CompletableFuture<T>> read) {
            if (isAtHand(name)) {
                return read.get();
            }
            return CompletableFuture.failedFuture(
                    isCovered() ? new MissingObjectException(name) : Network.unavailable("a store node"));
        }

        private boolean isAtHand(String name) {
            return epochOf(machine).ids().stream()
                    .anyMatch(id ->
                            reaches(machine.id, id) && stores.get(id).objects.contains(name));
        }

        private boolean isCovered() {
            StoreEpoch epoch = epochOf(machine);
            return epoch.isCoveredBy(epoch.ids().stream()
                    .filter(id -> heeds(id) && stores.get(id).reconciled)
                    .collect(Collectors.toSet()));
        }

        private boolean heeds(String id) {
            return reaches(machine.id, id)
                    && epochOf(stores.get(id).machine).fence()
                            <= epochOf(machine).number();
        }

        private static void require(boolean enoughNodes) {
            if (!enoughNodes) {
                throw Network.unavailable("a store node");
            }
        }
    }
}
