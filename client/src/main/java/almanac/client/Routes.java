package almanac.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/**
 * The placement as last fetched. A thread of its own fetches what has changed, so no lookup waits for HTTP, and the
 * routes of the other tables stay as they are. Thread-safe.
 */
final class Routes implements AutoCloseable {
    private static final long ROUND_MILLIS = 200;
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long EARLY_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** With this many tables in doubt, one fetch of all changes is cheaper than one for each. */
    private static final int MANY_DOUBTS = 32;

    private static final int MAX_DOUBTS = 100_000;

    /**
     * A serving node's RESP port. Lookups that it must forward get a connection of their own, since replies come in order
     * and theirs wait on a second node.
     */
    record Target(String node, InetSocketAddress address, boolean tls, boolean forwarding) {}

    /** Where one table's lookups go. They keep to one copy, as another may not have reached the version last seen. */
    static final class Route {
        final List<Target> targets;
        /** From 0 to 1: how late this table returns to a node that has come back. */
        final float wariness = ThreadLocalRandom.current().nextFloat();

        private final List<String> holders;
        private volatile int preferred;

        private Route(List<String> holders, List<Target> targets) {
            this.holders = holders;
            this.targets = targets;
            this.preferred = ThreadLocalRandom.current().nextInt(Math.max(1, targets.size()));
        }

        /** The index of the target to try first. */
        int preferred() {
            return preferred;
        }

        /** A late complaint about a copy that has been left already changes nothing. */
        void avoid(Target target) {
            int index = preferred;
            if (targets.indexOf(target) == index) {
                preferred = (index + 1) % targets.size();
            }
        }
    }

    private final Almanac almanac;
    private final BiFunction<String, Integer, InetSocketAddress> nameService;
    private final AtomicBoolean addressesInDoubt = new AtomicBoolean();
    private final Set<TableName> doubts = ConcurrentHashMap.newKeySet();

    private final ScheduledExecutorService thread;
    /** With tables that don't exist too, so that lookups in them can't keep the placement being fetched. */
    private final Map<TableName, Route> routes = new ConcurrentHashMap<>();

    private volatile List<Target> forwarders = List.of();
    private List<Placement.Node> nodes = List.of();
    private Map<String, Target> copies = Map.of();
    private long refreshedAtNanos;
    private long revision;

    Routes(Almanac almanac) {
        this(almanac, InetSocketAddress::new);
    }

    Routes(Almanac almanac, BiFunction<String, Integer, InetSocketAddress> nameService) {
        this.almanac = almanac;
        this.nameService = nameService;
        refresh();
        thread = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("almanac-placement", true));
        thread.scheduleWithFixedDelay(this::keepCurrent, ROUND_MILLIS, ROUND_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The table's copies or, until those are known, any serving node. */
    Route of(TableName table) {
        Route route = routes.get(table);
        return route != null ? route : doubt(table);
    }

    /** Has the table's placement fetched soon, and gives a route through any serving node for the meantime. */
    Route doubt(TableName table) {
        if (doubts.size() < MAX_DOUBTS) {
            doubts.add(table);
        }
        return new Route(List.of(), forwarders);
    }

    /** Has the nodes' names looked up again soon, since one that can't be reached may have a new address. */
    void doubtAddresses() {
        addressesInDoubt.set(true);
    }

    private void keepCurrent() {
        long age = System.nanoTime() - refreshedAtNanos;
        try {
            if (addressesInDoubt.getAndSet(false)) {
                learnNodes(nodes);
            }
            if (age > (doubts.size() >= MANY_DOUBTS ? EARLY_REFRESH_NANOS : REFRESH_NANOS)) {
                refresh();
            } else if (doubts.size() < MANY_DOUBTS) {
                List.copyOf(doubts).forEach(this::fetch);
            }
        } catch (RuntimeException failure) {
            System.getLogger(Routes.class.getName())
                    .log(System.Logger.Level.DEBUG, "Keeping the last placement", failure);
        }
    }

    private void refresh() {
        refreshedAtNanos = System.nanoTime();
        List<TableName> asked = List.copyOf(doubts);
        Placement placement = almanac.placementSince(revision);
        learnNodes(placement.nodes());
        Map<TableName, List<String>> changed = placement.tables();
        if (revision == 0) {
            routes.keySet().retainAll(changed.keySet());
        }
        Map<List<String>, Route> made = new HashMap<>();
        changed.forEach((table, holders) -> place(table, holders, made));
        for (TableName table : asked) {
            if (!routes.containsKey(table)) {
                place(table, List.of(), made);
            }
            doubts.remove(table);
        }
        // Changes don't tell of dropped tables, and a recovered cluster counts its revisions anew.
        long reached = placement.json().path("revision").asLong(0);
        boolean cluttered = routes.size() > placement.json().path("table_count").asLong(0) + 2L * MAX_DOUBTS;
        revision = cluttered || reached < revision ? 0 : reached;
    }

    /** A table that has no copies, or doesn't exist, is left to the forwarders until it gets some. */
    private void fetch(TableName table) {
        List<String> holders;
        try {
            Placement placement = almanac.placement(table);
            learnNodes(placement.nodes());
            holders = placement.tables().getOrDefault(table, List.of());
        } catch (RefusedException unreadable) {
            holders = List.of();
        }
        place(table, holders, new HashMap<>());
        doubts.remove(table);
    }

    private void learnNodes(List<Placement.Node> listed) {
        nodes = listed;
        Map<String, Target> direct = new HashMap<>();
        List<Target> forwarding = new ArrayList<>();
        for (Placement.Node node : listed) {
            if (node.respPort() > 0) {
                InetSocketAddress address = addressOf(node);
                boolean tls = node.url().getScheme().equals("https");
                direct.put(node.id(), new Target(node.id(), address, tls, false));
                forwarding.add(new Target(node.id(), address, tls, true));
            }
        }
        if (!direct.equals(copies)) {
            copies = direct;
            forwarders = List.copyOf(forwarding);
            Map<List<String>, Route> made = new HashMap<>();
            routes.forEach((table, route) -> place(table, route.holders, made));
        }
    }

    /** While a name has no answer the last one stands, so an outage of the name service closes no connection. */
    private InetSocketAddress addressOf(Placement.Node node) {
        InetSocketAddress found = nameService.apply(node.url().getHost(), node.respPort());
        Target known = copies.get(node.id());
        return found.isUnresolved() && known != null ? known.address() : found;
    }

    /** Tables with the same holders share their lists, through {@code made}. A table stays with its copy if it can. */
    private void place(TableName table, List<String> holders, Map<List<String>, Route> made) {
        Route like = made.computeIfAbsent(holders, this::routeTo);
        Route old = routes.get(table);
        if (old == null || !old.holders.equals(holders) || !old.targets.equals(like.targets)) {
            Route route = new Route(like.holders, like.targets);
            int kept =
                    old == null || old.targets.isEmpty() ? -1 : route.targets.indexOf(old.targets.get(old.preferred));
            // A holder that is new takes its share.
            if (kept >= 0 && old != null && old.targets.contains(route.targets.get(route.preferred))) {
                route.preferred = kept;
            }
            routes.put(table, route);
        }
    }

    private Route routeTo(List<String> holders) {
        List<Target> targets =
                holders.stream().map(copies::get).filter(Objects::nonNull).toList();
        return new Route(holders, targets.isEmpty() ? forwarders : targets);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
