package almanac.server.node;

import static java.util.Objects.requireNonNull;

import almanac.engine.Engine;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Placement;
import almanac.engine.copy.Copies;
import almanac.engine.core.HeapShares;
import almanac.engine.core.Limit;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.core.Sha256;
import almanac.engine.members.Enrolment;
import almanac.engine.members.Reconciler;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Crowding;
import almanac.format.rule.Terms;
import almanac.readers.gzip.Inflaters;
import almanac.readers.parse.ParallelRowParser;
import almanac.readers.parse.Spools;
import almanac.server.compress.CompressingStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.copy.CopyFolder;
import almanac.server.disk.Disk;
import almanac.server.disk.FolderLevel;
import almanac.server.disk.ProofFolder;
import almanac.server.disk.Threads;
import almanac.server.http.HttpApi;
import almanac.server.identity.Admission;
import almanac.server.identity.Inquest;
import almanac.server.identity.LastWrites;
import almanac.server.identity.NodeIdentity;
import almanac.server.identity.ServingProof;
import almanac.server.identity.StoreNodeMarks;
import almanac.server.identity.StoreSearch;
import almanac.server.identity.Witness;
import almanac.server.identity.Witnesses;
import almanac.server.net.IdleConnections;
import almanac.server.net.PeerNetwork;
import almanac.server.pointer.PointerService;
import almanac.server.pointer.RemotePointerStore;
import almanac.server.resp.RespServer;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ListedObjects;
import almanac.server.store.Neighbours;
import almanac.server.store.StoreService;
import almanac.server.store.Trash;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the parts that a node's roles need. Closing it hands its work over, and ends the parts that write to its disk;
 * the process's exit ends the rest.
 */
public final class RunningNode implements AutoCloseable {
    private static final long BUDGET_CHECK_MILLIS = 250;
    private static final long DAY_SECONDS = 24 * 60 * 60;
    /** Such a thread holds a whole row file and its hashes, or the duplicates of a partition: up to about a third of this. */
    private static final long HEAP_PER_COPY_THREAD = 128 << 20;

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();

    private final CompletableFuture<String> objection = new CompletableFuture<>();

    private @Nullable TaskScheduler tasks;

    private RunningNode() {}

    /** Returns once the node listens. It is ready when its {@code /health} says so. */
    public static RunningNode start(ClusterConfig cluster, String id) throws IOException {
        RunningNode node = new RunningNode();
        node.wire(cluster, cluster.node(id));
        return node;
    }

    /** Waits until the node must stop because the cluster is at a level that it doesn't speak, and says so. */
    String awaitObjection() {
        return objection.join();
    }

    void onWedged(Consumer<Throwable> listener) {
        requireNonNull(tasks).watch(listener);
    }

    @Override
    public void close() throws Exception {
        while (!parts.isEmpty()) {
            parts.pop().close();
        }
    }

    private void wire(ClusterConfig cluster, NodeConfig self) throws IOException {
        int cores = Runtime.getRuntime().availableProcessors();
        Path folder = cluster.folderOf(self);
        // A store's folder may be a volume of its own, and its marks must go where it goes.
        Path marked = self.has(Role.STORE) ? folder.resolve("store") : folder;
        FolderLevel.objectionTo(marked).ifPresent(reason -> {
            throw new ClusterException(reason);
        });
        Needs.proveDescriptors();
        HeapShares heap = HeapShares.ofThisProcess(self.roles());
        int workers = Math.clamp(cores / 2, 2, 16);
        // In any other role, edits or lookups may be waiting for what is computed.
        TaskScheduler scheduler = self.roles().equals(List.of(Role.BUILD))
                ? new TaskScheduler(workers, Threads.yielding("compute"))
                : new TaskScheduler(workers);
        // An edit costs its event loop about as much as its partition.
        int editThreads = Math.min(Math.ceilDiv(cores, 6), 8);
        if (self.has(Role.COMMIT)) {
            scheduler.addPartitions((int) cluster.setting("commit_threads", editThreads));
        }
        tasks = scheduler;
        Roster roster = own(new Roster(cluster, self.id()));
        cluster.remoteZones().objectionTo(roster.members()).ifPresent(objection -> {
            throw new ClusterException(objection);
        });
        PeerNetwork network = PeerNetwork.of(roster.contacts(), self);
        Witness witness = new Witness(marked);
        network.speakFor(witness::eraId);
        CompressingStore store = ObjectStores.open(roster.current(), network, scheduler.troubles(), self.zoneOrNone());
        Needs.proveZstd(folder);
        Vertx peerLoop = PeerNetwork.eventLoops(1);
        Witnesses witnesses = new Witnesses(network, peerLoop);
        Inquest inquest = new Inquest(
                ObjectStores.marksOf(store, new StoreNodeMarks(roster::witnesses, roster::glimpse, witnesses)),
                store,
                new StoreSearch(
                        roster,
                        witnesses,
                        Seeds.asker(new HttpPeers(cluster, network, peerLoop), scheduler),
                        members -> ObjectStores.open(members, network.withoutEra())),
                witnesses,
                () -> roster.witnesses().nodes());
        PointerService pointerService = self.has(Role.POINTER)
                ? own(PointerService.start(
                        roster.contacts(), self, network, witness, PointerService.Approval.by(inquest)))
                : null;
        RemotePointerStore pointers =
                new RemotePointerStore(roster.contacts(), network, cluster.followsShare(self) ? self.id() : null);
        Admission admission = self.has(Role.STORE) && inquest.marks() instanceof StoreNodeMarks stores
                ? new Admission(self.id(), marked, witness, stores, roster, new LastWrites(store, pointers::wholeMap))
                : null;
        StoreService storeService = self.has(Role.STORE)
                ? StoreService.start(
                        roster.current(),
                        self,
                        network,
                        scheduler.troubles(),
                        () -> admission != null && admission.isPending(),
                        witness::branch)
                : null;

        HttpPeers peers = new HttpPeers(roster.contacts(), network, peerLoop);
        NodeIdentity identity = new NodeIdentity(
                self,
                network,
                witness,
                inquest,
                pointers,
                pointers::wholeMap,
                pointerService == null ? null : pointerService.guard(),
                admission);
        Node shared = Node.of(
                self.id(),
                roster.members(),
                cluster.remoteZones(),
                settings(cluster, heap),
                scheduler,
                identity.store(),
                identity.pointers(),
                peers);
        if (storeService != null) {
            own(storeService::saveLedger);
            own(storeService);
        }
        own(identity);
        var _ = shared.catalog().objection().thenAccept(objection::complete);
        roster.follow(scheduler.troubles(), changed -> {
            network.learn(changed, self);
            store.learn(changed);
            if (storeService != null && admission == null) {
                storeService.heed(changed);
            }
            peers.learn(roster.contacts());
            pointers.learn(roster.contacts());
            if (pointerService != null) {
                pointerService.learn(roster.contacts());
            }
        });
        // Before any other listener, since those may read what was put under the new members.
        Membership.follow(shared.catalog(), roster::learn);
        long servingHere = cluster.with(Role.SERVE).stream()
                .filter(node -> node.host().equals(self.host()))
                .count();
        CopyFolder disk = new CopyFolder(
                folderOfCopies(self, folder),
                store,
                Neighbours.overHttp(id -> roster.current().node(id), network),
                id -> roster.current().nodes().stream()
                        .anyMatch(node -> node.id().equals(id) && node.host().equals(self.host())),
                (int) cluster.setting(
                        "copy_threads",
                        Math.min(
                                Math.max(
                                        2,
                                        Runtime.getRuntime().maxMemory()
                                                / HEAP_PER_COPY_THREAD
                                                / (self.has(Role.BUILD) ? 2 : 1)),
                                // A builder indexes a nightly file's previous one alone, while its sender waits.
                                Math.clamp(
                                        self.has(Role.SERVE) ? cores * 3 / 4 / Math.max(1, servingHere) : cores / 2,
                                        cluster.spansHosts() ? 4 : 2,
                                        16))),
                Trash.bytesPerSecond(cluster),
                scheduler.troubles());
        if (self.has(Role.SERVE)) {
            disk.readInherited();
            if (cluster.nodes().stream()
                    .noneMatch(node ->
                            node.host().equals(self.host()) && (node.has(Role.STORE) || node.has(Role.POINTER)))) {
                disk.syncNewRows();
            }
        }
        ParallelRowParser parser = null;
        if (self.has(Role.BUILD)) {
            // Beside lookups, more only fill the machine. See journal/intake.md.
            int share = servingHere > 0 ? Math.max(Math.min(cores * 5 / 8, 5), cores * 7 / 16) : cores * 5 / 8;
            int threads = (int) cluster.setting("build_threads", Math.max(2, share));
            long heapBytes = Runtime.getRuntime().maxMemory();
            parser = own(new ParallelRowParser(
                    threads,
                    Threads::yielding,
                    heapBytes / 16,
                    heapBytes / 4,
                    shared.workspace().leases(),
                    new Spools(folder, failure -> Disk.isFull(folder, failure), disk::failed)));
        }
        ServingProof proof = new ServingProof(ProofFolder.of(self.id(), folder), witness);
        Engine engine = new Engine(shared, cluster.adminToken(), budgetBytes(cluster, heap, 0, 0), parser, disk, proof);
        List<FolderWatch.Folder> used = foldersOf(self, folder, disk);
        FolderWatch folders = own(new FolderWatch(used, scheduler.troubles(), scheduler::monotonicMillis));
        disk.watchDisk(folders::hangs);
        Optional.ofNullable(pointerService).ifPresent(service -> service.watchDisk(folders::hasLostDisk));
        Optional.ofNullable(storeService).ifPresent(service -> service.watchDisk(folders::hasLostDisk));
        DiskDelay delay =
                own(new DiskDelay(Stream.concat(Stream.of(folder), used.stream().map(FolderWatch.Folder::path))
                        .toList()));
        shared.members().watchDisk(delay::millis);
        Door door = new Door(scheduler::monotonicMillis, cluster.stopNotice().toMillis());
        Reconciler reconciler =
                pointerService == null ? null : new Reconciler(shared, cluster.policy(), pointerService);
        NodeStatus status =
                new NodeStatus(roster, self, engine, door, folders, identity, pointerService, storeService, reconciler);
        Enrolment.start(shared, self.entry(), status::checkup);
        ClusterCalls.answerWelcomes(shared, roster);
        Seeds.start(shared, roster, members -> {
            pointers.hear(members);
            Optional.ofNullable(pointerService).ifPresent(service -> service.hear(members));
        });
        if (reconciler != null) {
            reconciler.start();
        }
        identity.start(engine.node(), storeService);
        roster.followSecrets(scheduler.troubles(), secrets -> {
            network.useSecrets(secrets.betweenNodes());
            engine.tokens().useAdminTokens(secrets.adminTokens());
        });
        own(UsageFile.open(folder, engine.usage()));
        engine.start();
        if (self.has(Role.COMMIT)) {
            SettingsInForce.announce(shared, cluster.settings());
        }
        if (storeService != null) {
            LogObstacles obstacles = new LogObstacles(shared.catalog(), storeService, self.id());
            Tasks.repeat(scheduler, "record damaged logs", LogObstacles.EVERY_MILLIS, obstacles::update);
        }
        shared.members().onSlowness(slow -> {
            Optional.ofNullable(pointerService).ifPresent(service -> service.setSlow(slow));
            Optional.ofNullable(storeService).ifPresent(service -> service.setSlow(slow));
        });
        Copies copies = engine.copies();
        IntSupplier copyCount = copies == null
                ? () -> 0
                : () -> copies.count()
                        - copies.dormantCount()
                        + Crowding.asCopies(copies.tally().codecBytes());
        Crowding.watch(shared, copyCount, heap.heapBytes());
        Tasks.repeat(scheduler, "size the budget", BUDGET_CHECK_MILLIS, () -> {
            if (copies != null) {
                copies.keepAwake(Crowding.roomForCopies(shared, heap)
                        - Crowding.asCopies(copies.tally().codecBytes()));
            }
            long tableBytes = Crowding.heldBytes(shared, copyCount.getAsInt());
            engine.budget().resize(budgetBytes(cluster, heap, tableBytes, ListedObjects.count(storeService)));
        });
        int loops =
                (int) cluster.setting("event_loops", self.has(Role.COMMIT) ? editThreads : Math.clamp(cores / 8, 1, 4));
        NodeOperations operations = new NodeOperations(engine, network, status, disk);
        HttpApi http = new HttpApi(
                roster, self, network, engine, operations, parser == null ? Inflaters.NONE : parser.inflaters());
        status.countUploadsOf(http);
        Vertx httpLoops = PeerNetwork.eventLoops(loops);
        IdleConnections idle = own(new IdleConnections(engine.budget()));
        http.listen(httpLoops, loops, idle);
        Vertx respLoops = null;
        if (self.has(Role.SERVE)) {
            int count = (int) cluster.setting("event_loops", Math.clamp(cores / 2, 1, 4));
            respLoops = PeerNetwork.eventLoops(count);
            long followMaxBytes = cluster.setting("follow_max_bytes", 256 << 20);
            RespServer resp = new RespServer(self, network, engine, followMaxBytes, status::refusal);
            operations.addMetrics(resp.metrics());
            var _ = resp.listenOnceLoaded(respLoops, count, idle).thenRun(door::open);
        } else {
            door.open();
        }
        if (parser != null || self.has(Role.COMMIT) || self.has(Role.SERVE)) {
            Rehearsals.start(engine, parser, cluster.spansHosts());
        }
        if (!self.roles().equals(List.of(Role.POINTER))) {
            Rehearsals.linkZstd();
        }
        StartTimes.log(engine);
        own(new Departure(door, engine, pointerService, http, httpLoops, respLoops));
    }

    private static List<FolderWatch.Folder> foldersOf(NodeConfig self, Path folder, CopyFolder disk) {
        List<FolderWatch.Folder> folders = new ArrayList<>();
        if (self.has(Role.POINTER)) {
            // A spare has none until it is called in.
            Path log = folder.resolve("pointer");
            folders.add(new FolderWatch.Folder(Files.isDirectory(log) ? log : folder, true, _ -> {}));
        }
        if (self.has(Role.STORE)) {
            folders.add(new FolderWatch.Folder(folder.resolve("store"), true, _ -> {}));
        }
        if (self.has(Role.SERVE) || self.has(Role.BUILD)) {
            folders.add(new FolderWatch.Folder(folderOfCopies(self, folder), false, disk::failed));
        }
        return folders;
    }

    /** Any node that doesn't serve keeps only what it needs for a piece of work. */
    private static Path folderOfCopies(NodeConfig self, Path folder) {
        return folder.resolve(self.has(Role.SERVE) ? "copies" : "scratch");
    }

    private static long budgetBytes(ClusterConfig cluster, HeapShares heap, long tableBytes, long objects) {
        return cluster.setting("budget_megabytes", heap.budgetBytes(tableBytes, objects) >> 20) << 20;
    }

    private static Settings settings(ClusterConfig cluster, HeapShares heap) {
        return new Settings(
                ByteBuffer.wrap(Sha256.of("key hash " + cluster.secret())).getLong(),
                1000 * cluster.setting("history_seconds", DAY_SECONDS),
                1000 * cluster.setting("undo_seconds", 7 * cluster.setting("history_seconds", DAY_SECONDS)),
                1000 * cluster.setting("idempotency_seconds", DAY_SECONDS),
                1000 * cluster.setting("upload_idle_seconds", DAY_SECONDS),
                (int) cluster.setting("history_uploads", 3),
                cluster.setting("cache_megabytes", heap.cacheBytes() >> 20) << 20,
                Settings.Sizes.DEFAULT,
                tenantLimits(cluster),
                (int) cluster.setting("default_copies", Placement.DEFAULT.copies()),
                cluster.settings().getOrDefault("default_shards", "auto").equals("auto")
                        ? null
                        : (int) cluster.setting("default_shards", 1),
                Terms.OnClash.valueOf(
                        cluster.settings().getOrDefault("on_clash", "edit").toUpperCase(Locale.ROOT)),
                1000 * cluster.setting("token_lease_seconds", 3600));
    }

    private static Map<Limit, Long> tenantLimits(ClusterConfig cluster) {
        Map<Limit, Long> limits = new EnumMap<>(Limit.class);
        for (Limit limit : Limit.values()) {
            limits.put(limit, cluster.setting(limit.setting(), limit.standard()));
        }
        return limits;
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }
}
