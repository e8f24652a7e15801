package almanac.client;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** So many lookups that wait at their nodes cost those far more than a fetch of all changes does. */
    private static final int MANY_WAITS = 500;

    private static final int MAX_DOUBTS = 100_000;
    private static final long FIRST_FETCH_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int SHARED_ROUTES = 256;
    private static final int FIRST_TARGETS = 3;

    /** A serving node's RESP port. There is one object for each, as long as it stays the same. */
    record Target(String node, InetSocketAddress address, boolean tls) {}

    private final Almanac almanac;
    private final SeenVersions seen;
    private final @Nullable String zone;
    private final CountDownLatch firstAnswer = new CountDownLatch(1);
    private final BiFunction<String, Integer, InetSocketAddress> nameService;
    private final AtomicBoolean addressesInDoubt = new AtomicBoolean();
    private final AtomicReference<@Nullable Problem> refusal = new AtomicReference<>();
    private final Set<TableName> doubts = ConcurrentHashMap.newKeySet();

    private final AtomicLong waitsSinceRefresh = new AtomicLong();
    private final AtomicLong moves = new AtomicLong();

    private final Thread thread;
    /** Only tables that the cluster has listed or answered for, so those that don't exist take no memory. */
    private final Map<TableName, Route> routes = new ConcurrentHashMap<>();

    /** Through any serving node. A table's name picks one, so that one node learns of its absence and not all. */
    private volatile List<Route> shared = List.of(new Route(List.of(), List.of(), 0));

    private List<Placement.Node> nodes = List.of();
    private volatile Map<String, Target> copies = Map.of();
    private volatile Set<String> nearNodes = Set.of();
    private long refreshedAtNanos = System.nanoTime() - REFRESH_NANOS;
    private long revision;

    /** Whether an error has left some routes with the nodes as they were before. */
    private boolean isHalfLearnt;

    private volatile boolean hasPlacement;
    private volatile boolean isClosed;

    Routes(Almanac almanac, SeenVersions seen, @Nullable String zone) {
        this(almanac, seen, zone, InetSocketAddress::new);
    }

    Routes(
            Almanac almanac,
            SeenVersions seen,
            @Nullable String zone,
            BiFunction<String, Integer, InetSocketAddress> nameService) {
        this.almanac = almanac;
        this.seen = seen;
        this.zone = zone;
        this.nameService = nameService;
        thread = Rounds.every(ROUND_MILLIS, "almanac-placement", this::keepCurrent);
        thread.start();
    }

    /** Waits no longer than that for the first fetch to end. */
    void awaitFirst(long nanos) {
        try {
            var unused = firstAnswer.await(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** The table's copies or, unless those are known, any serving node. It has no targets until the nodes are known. */
    Route of(TableName table) {
        Route route = routes.get(table);
        return route != null ? route : throughAnyNode(table);
    }

    Route throughAnyNode(TableName table) {
        List<Route> all = shared;
        return all.get(Math.floorMod(table.hashCode(), all.size()));
    }

    /** Lets the table's next lookups go to the copy that its route prefers without looking the route up. */
    @SuppressWarnings("ReferenceEquality") // Links are found by their target's identity.
    void notePreferred(@Nullable KnownTable table, Route route) {
        Target target = route.lastingPreference();
        if (table != null && target != null && table.preferred != target) {
            table.preferred = target;
            // Another thread may have changed the route meanwhile, and have been too early to forget this.
            if (!target.equals(of(table.name).lastingPreference())) {
                table.preferred = null;
            }
        }
    }

    /** For after a change to the table's route. */
    void forgetPreferred(TableName name) {
        KnownTable table = seen.find(name);
        if (table != null) {
            table.preferred = null;
        }
    }

    /** A few serving nodes at random, of the client's zone if it has any. */
    List<Target> someNearest() {
        Set<String> near = nearNodes;
        return some(target -> near.isEmpty() || near.contains(target.node()));
    }

    List<Target> someOfAnyZone() {
        return some(any -> true);
    }

    private List<Target> some(Predicate<Target> isWanted) {
        List<Target> targets = new ArrayList<>(copies.values());
        Collections.shuffle(targets);
        return targets.stream().filter(isWanted).limit(FIRST_TARGETS).toList();
    }

    /** Whether a node has ever sent it, and so could be reached over HTTP. */
    boolean hasPlacement() {
        return hasPlacement;
    }

    /** Has the table's placement fetched soon. */
    void doubt(TableName table) {
        if (doubts.size() < MAX_DOUBTS) {
            doubts.add(table);
        }
    }

    /** A node has put a lookup off. One that has lost the table's copy gives no other sign of that, and forwards far fewer than it could answer. */
    void noteWait() {
        waitsSinceRefresh.incrementAndGet();
    }

    /** Rises whenever a table's route is replaced. */
    long moves() {
        return moves.get();
    }

    /** Notes that the table exists, so that its copies are looked for unless they have been. */
    void noteFound(TableName table) {
        if (!routes.containsKey(table)) {
            doubt(table);
        }
    }

    /** Has the nodes' names looked up again soon, since one that can't be reached may have a new address. */
    void doubtAddresses() {
        addressesInDoubt.set(true);
    }

    /** Why a fetch of the placement was refused since the last call, if one was. */
    @Nullable
    Problem takeRefusal() {
        return refusal.getAndSet(null);
    }

    private boolean keepCurrent() {
        long age = System.nanoTime() - refreshedAtNanos;
        try {
            if (addressesInDoubt.getAndSet(false)) {
                learnNodes(nodes);
            }
            long gap = doubts.size() >= MANY_DOUBTS ? EARLY_REFRESH_NANOS : REFRESH_NANOS;
            if (age > (nodes.isEmpty() ? FIRST_FETCH_GAP_NANOS : gap) || waitsSinceRefresh.get() >= MANY_WAITS) {
                refresh();
            } else if (doubts.size() < MANY_DOUBTS) {
                List.copyOf(doubts).forEach(this::fetch);
            }
        } catch (RuntimeException failure) {
            if (failure instanceof RefusedException refused) {
                refusal.set(refused.problem());
            }
            System.getLogger(Routes.class.getName())
                    .log(System.Logger.Level.DEBUG, "Keeping the last placement", failure);
        } finally {
            firstAnswer.countDown();
        }
        return !isClosed;
    }

    private void refresh() {
        refreshedAtNanos = System.nanoTime();
        waitsSinceRefresh.set(0);
        List<TableName> asked = List.copyOf(doubts);
        Placement placement = almanac.placementSince(revision);
        hasPlacement = true;
        learnNodes(placement.nodesOnSideOf(zone));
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

    /** A table that has no copies is left to the forwarders until it gets some. */
    private void fetch(TableName table) {
        List<String> holders;
        try {
            Placement placement = almanac.placement(table);
            learnNodes(placement.nodesOnSideOf(zone));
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
        Set<String> near = new HashSet<>();
        for (Placement.Node node : listed) {
            if (node.respPort() > 0) {
                InetSocketAddress address = addressOf(node);
                boolean tls = node.url().getScheme().equals("https");
                Target fresh = new Target(node.id(), address, tls);
                Target known = copies.get(node.id());
                Target target = known != null && known.equals(fresh) ? known : fresh;
                direct.put(node.id(), target);
                forwarding.add(target);
                if (zone != null && zone.equals(node.zone())) {
                    near.add(node.id());
                }
            }
        }
        if (isHalfLearnt || !direct.equals(copies) || !near.equals(nearNodes)) {
            isHalfLearnt = true;
            copies = direct;
            nearNodes = near;
            shared = Stream.generate(nearFirst(List.of(), forwarding)::another)
                    .limit(SHARED_ROUTES)
                    .toList();
            Map<List<String>, Route> made = new HashMap<>();
            routes.forEach((table, route) -> place(table, route.holders, made));
            isHalfLearnt = false;
        }
    }

    /** While a name has no answer the last one stands, so an outage of the name service closes no connection. */
    private InetSocketAddress addressOf(Placement.Node node) {
        InetSocketAddress found = nameService.apply(node.url().getHost(), node.respPort());
        Target known = copies.get(node.id());
        return found.isUnresolved() && known != null ? known.address() : found;
    }

    /** Tables with the same holders share their lists, through {@code made}. */
    private void place(TableName table, List<String> holders, Map<List<String>, Route> made) {
        Route like = made.computeIfAbsent(holders, this::routeTo);
        Route old = routes.get(table);
        if (old == null || !old.goesLike(like)) {
            Route route = like.another();
            if (old != null) {
                route.carryOn(old);
            }
            routes.put(table, route);
            forgetPreferred(table);
            if (old != null) {
                moves.incrementAndGet();
            }
        }
    }

    private Route routeTo(List<String> holders) {
        List<Target> targets =
                holders.stream().map(copies::get).filter(Objects::nonNull).toList();
        return nearFirst(holders, targets.isEmpty() ? shared.get(0).targets : targets);
    }

    private Route nearFirst(List<String> holders, List<Target> targets) {
        Map<Boolean, List<Target>> byNearness =
                targets.stream().collect(Collectors.partitioningBy(target -> nearNodes.contains(target.node())));
        List<Target> ordered = new ArrayList<>(byNearness.getOrDefault(true, List.of()));
        int near = ordered.size();
        ordered.addAll(byNearness.getOrDefault(false, List.of()));
        return new Route(holders, List.copyOf(ordered), near);
    }

    /** For after {@link #close}. */
    void awaitEnd(long untilNanos) {
        Waits.forEnd(thread, untilNanos);
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }
}
