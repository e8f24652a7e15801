package almanac.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The placement as last fetched. A thread of its own keeps it current, so no lookup waits for HTTP. Thread-safe. */
final class Routes implements AutoCloseable {
    private static final long ROUND_MILLIS = 200;
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long EARLY_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** With this many tables in doubt, one fetch of everything is cheaper than one for each. */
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
        private volatile int preferred;

        Route(List<Target> targets) {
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
    private final Set<TableName> doubts = ConcurrentHashMap.newKeySet();
    /** Remembered, so that lookups in tables that don't exist can't keep the placement being fetched. */
    private final Set<TableName> unplaced = new HashSet<>();

    private final ScheduledExecutorService thread;
    private volatile Map<TableName, Route> routes = new ConcurrentHashMap<>();
    private volatile List<Target> forwarders = List.of();
    private Map<String, Target> copies = Map.of();
    private long refreshedAtNanos;

    Routes(Almanac almanac) {
        this.almanac = almanac;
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
        return new Route(forwarders);
    }

    private void keepCurrent() {
        long age = System.nanoTime() - refreshedAtNanos;
        try {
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
        Placement placement = almanac.placement();
        learnNodes(placement);
        Map<TableName, Route> fresh = new ConcurrentHashMap<>();
        placement.tables().forEach((table, nodes) -> fresh.put(table, routeTo(nodes)));
        if (unplaced.size() > MAX_DOUBTS) {
            unplaced.clear();
        }
        unplaced.addAll(asked);
        unplaced.removeIf(fresh::containsKey);
        unplaced.forEach(table -> fresh.put(table, new Route(forwarders)));
        routes = fresh;
        asked.forEach(doubts::remove);
    }

    /** A table that has no copies, or doesn't exist, is left to the forwarders until the next refresh. */
    private void fetch(TableName table) {
        List<String> nodes;
        try {
            Placement placement = almanac.placement(table);
            learnNodes(placement);
            nodes = placement.tables().getOrDefault(table, List.of());
        } catch (RefusedException unreadable) {
            nodes = List.of();
        }
        routes.put(table, routeTo(nodes));
        doubts.remove(table);
    }

    private void learnNodes(Placement placement) {
        Map<String, Target> direct = new HashMap<>();
        List<Target> forwarding = new ArrayList<>();
        for (Placement.Node node : placement.nodes()) {
            if (node.respPort() > 0) {
                InetSocketAddress address = new InetSocketAddress(node.url().getHost(), node.respPort());
                boolean tls = node.url().getScheme().equals("https");
                direct.put(node.id(), new Target(node.id(), address, tls, false));
                forwarding.add(new Target(node.id(), address, tls, true));
            }
        }
        copies = direct;
        forwarders = List.copyOf(forwarding);
    }

    private Route routeTo(List<String> nodes) {
        List<Target> targets =
                nodes.stream().map(copies::get).filter(Objects::nonNull).toList();
        return new Route(targets.isEmpty() ? forwarders : targets);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
