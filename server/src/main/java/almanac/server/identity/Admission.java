package almanac.server.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.store.StoreService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this store node's folder may take writes, if it is empty, rolled back, or not the one that the node used last. It may
 * stand in for a volume that isn't mounted, and be thrown away; or it may be that volume, and lack what the stand-in took.
 * So it may only while every object has a replica on some node that holds its share. Any thread.
 */
public final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final long STAMP_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Each search moves the whole map. */
    private static final long SEARCH_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final String TWIN =
            "Another process answers under this store node's name, with another folder. Stop the one that was replaced";

    private final String self;
    private final Path folder;
    private final Witness witness;
    private final StoreNodeMarks store;
    private final Roster roster;
    private final LastWrites lastWrites;
    /** For a folder without a tag. */
    private final FolderTag freshTag = FolderTag.random();

    private volatile Standing standing;
    private volatile @Nullable FolderTag tag;
    private volatile boolean enrolled;
    /** Whether the map has named the {@link StoreRun} of this process. */
    private volatile boolean hasRun;
    /** Whether it has since named another's, as when two machines run copies of one folder. */
    private volatile boolean isOusted;

    private volatile long run;

    private volatile @Nullable String refusal;

    /** Whether this process has enrolled the folder, which then counts as a lost disk or was forced. */
    private boolean hasEnrolled;

    private long nextSearchNanos = System.nanoTime();
    /** The latest stamp that covers new objects. The map gets no other, or each swap of a stamp would lead to the next. */
    private @Nullable FolderTag toReport;

    private long stampedArrivals;
    private long stampedAtNanos;
    private CompletableFuture<?> reporting = completedFuture(true);

    public Admission(
            String self, Path folder, Witness witness, StoreNodeMarks store, Roster roster, LastWrites lastWrites)
            throws IOException {
        this.lastWrites = lastWrites;
        this.roster = roster;
        this.self = self;
        this.folder = folder;
        this.witness = witness;
        this.store = store;
        this.standing = Standing.open(folder);
        this.tag = FolderTag.of(folder);
        endLapsedForce();
    }

    /** Has a stopped node's folder count as holding its share, whatever it lacks, if it is enrolled within an hour. Blocks. */
    public static void force(Path folder) throws IOException {
        new ForceMark(folder).set(Instant.now());
        Standing.SETTLED.saveIn(folder);
        FolderTag.removeFrom(folder);
    }

    /** Whether the folder has a mark, and the map isn't yet known to name it. Without a mark no running cluster changes it. */
    public boolean isPending() {
        return witness.point() != null && !enrolled;
    }

    Standing standing() {
        return standing;
    }

    @Nullable
    FolderTag tag() {
        return tag;
    }

    long run() {
        return run;
    }

    @Nullable
    String refusal() {
        return refusal;
    }

    /** Before a mark. Fails with a {@link Refusal}, or with {@code UNAVAILABLE} while it depends on nodes that don't answer. */
    CompletableFuture<?> admit(Point point, Executor disk) {
        if (witness.point() != null) {
            return completedFuture(true);
        }
        return callRoll(point, _ -> null)
                .thenAcceptAsync(
                        rolls -> {
                            rolls.forEach(Roll::requireRoomForAnEmptyNode);
                            if (rolls.stream().anyMatch(Roll::isPastFirstStart) && witness.point() == null) {
                                change(Standing.UNUSED, Standing.HEALING);
                                change(Standing.NEW, Standing.HEALING);
                            }
                        },
                        disk);
    }

    /** Takes the folder a step further. Blocks, and is called again and again by one thread at a time. */
    void advance(Node node, StoreService service) {
        endLapsedForce();
        judgeUnused(service);
        Point point = witness.point();
        if (point == null || !node.catalog().hasSynced()) {
            return;
        }
        // Once it is enrolled the node vouches for absences, so it must know all its peers by then.
        service.heed(roster.current());
        FolderTag own = tag;
        OptionalLong claimed = service.run();
        run = claimed.orElse(0);
        boolean isOwnFolder = own != null && own.covers(node.catalog().get(FolderTag.FAMILY, self));
        StoreRun named = node.catalog().get(StoreRun.FAMILY, self);
        if (hasRun && named != null && named.id() != run) {
            hasRun = false;
            enrolled = false;
            isOusted = true;
        }
        if (isOwnFolder && claimed.isPresent() && !hasRun) {
            if (isOusted) {
                takeNameBack(service);
            }
            if (named != null && !hasEnrolled && named.id() != run && named.id() != service.endedRun()) {
                if (System.nanoTime() - nextSearchNanos < 0) {
                    return;
                }
                requireLastWrites(point, node.catalog());
            }
            stamp(node.catalog(), service);
            toReport = tag;
            reportStamp(node).join();
            enterRun(new StoreRun(run), node, service);
        }
        enrolled = isOwnFolder && hasRun;
        refusal = enrolled ? null : refusal;
        if (enrolled) {
            if (standing == Standing.SETTLED) {
                service.continueRun();
            }
            keepStamping(node, service);
            settle(point, node.catalog(), service.hasCaughtUp());
        } else if (!isOwnFolder) {
            hasRun = false;
            enrol(point, node, service);
        }
    }

    /** For a process without proof that its disk has lost nothing. It counts as a lost disk at worst, if enough others have such proof. */
    private void requireLastWrites(Point point, Catalog catalog) {
        if (callRoll(point, catalog).stream()
                .allMatch(roll -> roll.provesEveryObject(id -> catalog.get(StoreRun.FAMILY, id)))) {
            return;
        }
        try {
            lastWrites.requireAllAfter(Objects.requireNonNull(tag).stamp(), catalog.revision());
        } catch (RuntimeException e) {
            refusal = e instanceof Refusal ? e.getMessage() : null;
            nextSearchNanos = System.nanoTime() + SEARCH_PAUSE_NANOS;
            throw e;
        }
    }

    /** A store with many nodes and few objects leaves some folders unused. One for which a peer has an object is empty instead. */
    private void judgeUnused(StoreService service) {
        if (standing == Standing.UNUSED && (service.hasCaughtUp() || service.arrivals() > 0)) {
            change(Standing.UNUSED, service.arrivals() > 0 ? Standing.NEW : Standing.INHERITED);
        }
    }

    /** It doesn't wait for the pointer service, since the node has other steps to take while that is down. */
    private void keepStamping(Node node, StoreService service) {
        if (System.nanoTime() - stampedAtNanos > STAMP_NANOS) {
            stamp(node.catalog(), service);
        }
        if (reporting.isDone()) {
            reporting = reportStamp(node);
        }
    }

    /** For a planned stop, so that files which are lost afterwards don't look like a rollback of the last second. Blocks. */
    void stampLast(Catalog catalog, StoreService service) {
        if (enrolled) {
            stamp(catalog, service);
        }
    }

    /** Sets the folder apart from its snapshots so far. A disk that is too full for that must go on, or nothing would free its room. */
    private synchronized void stamp(Catalog catalog, StoreService service) {
        stampedAtNanos = System.nanoTime();
        long arrivals = service.arrivals();
        FolderTag next = Objects.requireNonNull(tag).at(catalog.revision());
        try {
            if (!next.equals(tag) && next.covers(catalog.get(FolderTag.FAMILY, self))) {
                next.saveStampIn(folder);
                tag = next;
                toReport = arrivals == stampedArrivals ? toReport : next;
                stampedArrivals = arrivals;
            }
        } catch (IOException e) {
            LOG.debug("{} keeps its last stamp", folder, e);
        }
    }

    private CompletableFuture<?> reportStamp(Node node) {
        Catalog catalog = node.catalog();
        FolderTag own = Objects.requireNonNull(toReport);
        Versioned<FolderTag> named = catalog.read(FolderTag.FAMILY, self);
        return own.covers(named.value()) && !own.equals(named.value()) && own.stamp() <= catalog.revision()
                ? node.scheduler().spawn(() -> catalog.swap(new Transaction().replace(named, own)))
                : completedFuture(true);
    }

    private void enterRun(StoreRun claimed, Node node, StoreService service) {
        Catalog catalog = node.catalog();
        Versioned<StoreRun> named = catalog.read(StoreRun.FAMILY, self);
        if (!claimed.equals(named.value())) {
            long ended = service.endedRun();
            boolean goesOn = ended != 0 && new StoreRun(ended).equals(named.value());
            StoreRun run = goesOn ? claimed : new StoreRun(service.beginRun());
            if (!node.scheduler()
                    .spawn(() -> catalog.swap(new Transaction().replace(named, run)))
                    .join()) {
                return;
            }
        }
        service.forgetEndedRun();
        run = service.run().orElseThrow();
        hasRun = true;
        isOusted = false;
    }

    /** Only the process that the others reach goes on. It lacks what the other took meanwhile. */
    private void takeNameBack(StoreService service) {
        if (askPeersWhoHasThisName().stream().anyMatch(word -> word.run() != run)) {
            refusal = TWIN;
            throw new Refusal(TWIN);
        }
        service.reconcileAnew();
    }

    private void enrol(Point point, Node node, StoreService service) {
        Catalog catalog = node.catalog();
        FolderTag own = Objects.requireNonNullElse(tag, freshTag);
        // Saved first, so that a crash can't make the folder look replaced. But that ends a forced one's privilege.
        boolean forced = isForced(standing, tag);
        if (!forced) {
            keep(own);
        }
        inTask(node, catalog::sync);
        FolderTag last = catalog.get(FolderTag.FAMILY, self);
        if (last != null && !own.covers(last) && !forced) {
            try {
                callRoll(point, catalog).forEach(Roll::requireRoomForAnEmptyNode);
                requireOwnName(own, askPeersWhoHasThisName());
            } catch (RuntimeException e) {
                refusal = e instanceof Refusal ? e.getMessage() : null;
                throw e;
            }
            change(standing, Standing.HEALING);
        }
        refusal = null;
        // What it has compared itself with so far may have been as empty or old as this.
        service.reconcileAnew();
        inTask(
                node,
                () -> catalog.update(transaction -> {
                    if (!own.covers(catalog.get(FolderTag.FAMILY, self))) {
                        transaction.replace(
                                catalog.read(FolderTag.FAMILY, self),
                                own.at(Math.min(own.stamp(), catalog.revision())));
                    }
                }));
        keep(own);
        hasEnrolled = true;
    }

    private void keep(FolderTag own) {
        if (tag == null) {
            try {
                own.createIn(folder);
                tag = own;
                new ForceMark(folder).remove();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** This node can't tell by calling itself, since a machine that was given up may still resolve its name to itself. */
    private List<Testimony> askPeersWhoHasThisName() {
        List<CompletableFuture<@Nullable Testimony>> answers = roster.current().with(Role.STORE).stream()
                .filter(peer -> !peer.id().equals(self))
                .map(peer -> store.witnesses().askThrough(peer, self).exceptionally(_ -> null))
                .toList();
        return answers.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Two processes of one name would otherwise take the map's record from each other for ever. */
    private static void requireOwnName(FolderTag own, List<Testimony> reached) {
        if (reached.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.because("No other store node reaches this one at its url.");
        }
        if (!reached.stream().allMatch(word -> own.equals(word.tag()))) {
            throw new Refusal(TWIN);
        }
    }

    private static void inTask(Node node, Runnable work) {
        node.scheduler()
                .spawn(() -> {
                    work.run();
                    return true;
                })
                .join();
    }

    /** Only {@link #force} leaves a folder so, since one settles only once it has a tag. */
    static boolean isForced(Standing standing, @Nullable FolderTag tag) {
        return standing == Standing.SETTLED && tag == null;
    }

    /** The folder then counts as a lost disk. */
    private void endLapsedForce() {
        if (isForced(standing, tag) && !new ForceMark(folder).holds()) {
            change(Standing.SETTLED, Standing.HEALING);
        }
    }

    /** Catching up isn't enough, since a node also does so by copying from empty peers. */
    private void settle(Point point, Catalog catalog, boolean caughtUp) {
        Standing now = standing;
        if (now == Standing.SETTLED || (now == Standing.HEALING && !caughtUp)) {
            return;
        }
        if (callRoll(point, catalog).stream()
                .allMatch(roll -> roll.areAllEnrolled() || (now == Standing.HEALING && roll.holdsEveryObject()))) {
            change(now, Standing.SETTLED);
        }
    }

    private synchronized void change(Standing from, Standing to) {
        if (standing == from && from != to) {
            try {
                to.saveIn(folder);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            standing = to;
        }
    }

    private List<Roll> callRoll(Point point, Catalog catalog) {
        // Read before the nodes are asked, since their stamps move on.
        Map<String, FolderTag> lastUsed = new HashMap<>();
        catalog.list(FolderTag.FAMILY, "").forEach(named -> lastUsed.put(named.name(), named.value()));
        return callRoll(point, lastUsed::get).join();
    }

    /** One roll for each list under which objects may lie. */
    private CompletableFuture<List<Roll>> callRoll(Point point, Function<String, @Nullable FolderTag> lastUsed) {
        Map<String, Testimony> answers = new ConcurrentHashMap<>();
        ClusterConfig cluster = store.cluster().get();
        return CompletableFuture.allOf(cluster.named(cluster.stores().ids()).stream()
                        .map(node -> store.witnesses()
                                .call(node, Witnesses.ASK, null)
                                .handle((answer, _) -> answer == null ? null : answers.put(node.id(), answer)))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> cluster.stores().lists().stream()
                        .map(StoreEpoch::idsIn)
                        .map(ids -> {
                            Map<String, Testimony> theirs = new HashMap<>(answers);
                            theirs.keySet().retainAll(ids);
                            return new Roll(point, cluster.named(ids), theirs, lastUsed);
                        })
                        .toList());
    }

    /**
     * What the store nodes, this one too, have answered, by id.
     *
     * @param lastUsed the folder that the map names for a node, if that is known
     */
    record Roll(
            Point point,
            List<NodeConfig> nodes,
            Map<String, Testimony> answers,
            Function<String, @Nullable FolderTag> lastUsed) {
        void requireRoomForAnEmptyNode() {
            if (isPastFirstStart() ? holdsEveryObject() : answers.size() == nodes.size()) {
                return;
            }
            List<NodeConfig> empty = lacking().stream()
                    .filter(node -> answers.containsKey(node.id())
                            && answers.get(node.id()).standing() != Standing.UNUSED)
                    .toList();
            if (isPastFirstStart() && mayHoldAllOfAnObject(empty)) {
                throw new Refusal(
                        "The store nodes %s all lack their data, as when volumes aren't mounted, are rolled back, or come back after other folders have stood in for them, and some objects have no other replica. Put back the disks that belong together: those that they used last. If they are lost, recover a backup, or give those objects up with `almanac cluster force --store`"
                                .formatted(empty.stream().map(NodeConfig::id).toList()));
            }
            throw ErrorCode.UNAVAILABLE.because(
                    "This store node's folder is empty or old, and too few of the others answer. Start them.");
        }

        boolean isPastFirstStart() {
            // If all folders are empty, only the map tells that others have come before them.
            return answers.values().stream().anyMatch(word -> !isForeign(word) && word.standing() != Standing.NEW)
                    || answers.entrySet().stream().anyMatch(answer -> isReplaced(answer.getKey(), answer.getValue()));
        }

        boolean holdsEveryObject() {
            return !mayHoldAllOfAnObject(lacking());
        }

        /** The same, by nodes that are in the run which the map names: those that ran on, or whose disks have provably lost nothing. */
        boolean provesEveryObject(Function<String, @Nullable StoreRun> runs) {
            return !mayHoldAllOfAnObject(nodes.stream()
                    .filter(node -> !holdsItsShare(node)
                            || !new StoreRun(Objects.requireNonNull(answers.get(node.id()))
                                            .run())
                                    .equals(runs.apply(node.id())))
                    .toList());
        }

        boolean areAllEnrolled() {
            return nodes.stream().map(NodeConfig::id).allMatch(id -> {
                Testimony word = answers.get(id);
                return word != null
                        && word.seen() != null
                        && word.tag() != null
                        && word.tag().covers(lastUsed.apply(id));
            });
        }

        private List<NodeConfig> lacking() {
            return nodes.stream().filter(node -> !holdsItsShare(node)).toList();
        }

        private boolean holdsItsShare(NodeConfig node) {
            Testimony word = answers.get(node.id());
            return word != null
                    && !isForeign(word)
                    && !isReplaced(node.id(), word)
                    && (word.standing() == Standing.SETTLED
                            || word.standing() == Standing.INHERITED
                            || (word.standing() == Standing.NEW && word.seen() != null));
        }

        private boolean isReplaced(String id, Testimony word) {
            FolderTag last = lastUsed.apply(id);
            FolderTag tag = word.tag();
            return last != null && (tag == null || !tag.covers(last)) && !isForced(word.standing(), tag);
        }

        private boolean isForeign(Testimony word) {
            Point seen = word.seen();
            return seen != null && !seen.identity().isOfLine(point.identity());
        }

        /** An object's replicas lie in as many zones as they can. */
        private boolean mayHoldAllOfAnObject(List<NodeConfig> some) {
            return some.size() >= Math.min(StoreNodes.MAX_REPLICAS, nodes.size())
                    && zonesOf(some) >= Math.min(StoreNodes.MAX_REPLICAS, zonesOf(nodes));
        }

        private static long zonesOf(List<NodeConfig> some) {
            return some.stream().map(NodeConfig::zoneOrNone).distinct().count();
        }
    }
}
