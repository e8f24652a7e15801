package almanac.server.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.HeapShares;
import almanac.engine.members.Checkup;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Troubles;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Disk;
import almanac.server.disk.ProofFolder;
import almanac.server.disk.Threads;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store role of one node: its folder, its two lanes, and the threads that repair and scrub. */
public final class StoreService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreService.class);
    private static final long RECONCILE_RETRY_MILLIS = 100;
    private static final long RECOVER_RETRY_MILLIS = 1000;
    private static final long MEASURE_MILLIS = 200;
    private static final int TIDY_EVERY_REPAIRS = 30;

    private interface Chore {
        void run() throws IOException;
    }

    private final StoreSettings settings;
    private final Troubles troubles;
    private final BooleanSupplier inDoubt;
    private final Path folder;
    private final Ledger ledger;
    private final LocalObjects objects;
    private final LocalReads reads;
    private final LaneServer prompt;
    private final LaneServer bulk;
    private final Vertx repairLoops;
    private final Line probes;
    private final Line repairs;
    private final PeerDeletions deletions;
    private final StorePeers peers;
    /** Those that have a thread. */
    private final Set<PeerFollower> followed = ConcurrentHashMap.newKeySet();

    private final Upkeep upkeep;
    private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    private final CountDownLatch closing = new CountDownLatch(1);
    private volatile boolean recovered;
    private volatile boolean slow;
    private volatile BooleanSupplier hasLostDisk = () -> false;
    private volatile @Nullable String recoveryError;

    private StoreService(
            ClusterConfig cluster,
            NodeConfig node,
            PeerNetwork network,
            Troubles troubles,
            BooleanSupplier inDoubt,
            LongSupplier branch,
            LogFile.Reopening logs)
            throws IOException {
        this.troubles = troubles;
        this.inDoubt = inDoubt;
        settings = StoreSettings.of(cluster);
        folder = cluster.folderOf(node).resolve("store");
        ledger = new Ledger(ProofFolder.of(node.id(), cluster.folderOf(node)), cluster.folderOf(node));
        objects = new LocalObjects(folder, settings, HeapShares.ofThisProcess(node.roles()), ledger, logs, troubles);
        reads = new LocalReads(objects.catalog());
        repairLoops = PeerNetwork.bulkEventLoops(1);
        probes = new Line(repairLoops, Lane.PROMPT, network);
        repairs = new Line(repairLoops, Lane.BULK, network);

        PeerCopies copies = new PeerCopies(objects, reads, repairs);
        deletions = new PeerDeletions(folder, node.id(), objects, repairs, branch);
        peers = new StorePeers(cluster, node.id(), repairs, copies, deletions, settings.settleMillis());
        Supplier<List<Replica>> others =
                () -> peers.followers().map(PeerFollower::peer).toList();
        Replica.watch(others, probes);
        LaneServer.Node served = new LaneServer.Node(
                objects,
                reads,
                pull -> copies.pull(peers.placement().node(pull.source()), pull.name()),
                deletions,
                others,
                () -> recovered,
                inDoubt,
                this::vouches,
                () -> new Wire.State(objects.space().hasRoomForUploads(), slow, hasLostDisk.getAsBoolean()),
                new Missed(peers::followers),
                peers::fence,
                peers::repairLag);
        prompt = new LaneServer(Lane.PROMPT, served, network);
        bulk = new LaneServer(Lane.BULK, served, network);
        upkeep = new Upkeep(objects, reads, copies, peers, node.id(), repairs);
    }

    /**
     * Takes the folder and the ports, and returns. Reading the folder and reconciling go on in the background.
     *
     * @param inDoubt whether the folder may be the wrong one. Meanwhile it can only be read, and the node isn't ready
     * @param branch of the history that the folder has seen. When it changes, the map may name objects that were deleted before
     */
    public static StoreService start(
            ClusterConfig cluster,
            NodeConfig node,
            PeerNetwork network,
            Troubles troubles,
            BooleanSupplier inDoubt,
            LongSupplier branch) {
        return start(cluster, node, network, troubles, inDoubt, branch, LogFile.FROM_DISK);
    }

    static StoreService start(
            ClusterConfig cluster,
            NodeConfig node,
            PeerNetwork network,
            Troubles troubles,
            BooleanSupplier inDoubt,
            LongSupplier branch,
            LogFile.Reopening logs) {
        StoreService service;
        try {
            service = new StoreService(cluster, node, network, troubles, inDoubt, branch, logs);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        boolean listening = false;
        try {
            service.prompt.listen(node.listenHost(), requireNonNull(node.storePort()));
            service.bulk.listen(node.listenHost(), requireNonNull(node.bulkPort()));
            listening = true;
        } finally {
            if (!listening) {
                service.close();
            }
        }
        service.spawn("store-recover", service::recoverAndStartChores);
        return service;
    }

    /** Whether a store node of any release has opened the folder. */
    public static boolean hasOpened(Path folder) {
        return Files.exists(folder.resolve(LocalObjects.FORMAT_AND_LOCK));
    }

    /** Whether it has files of objects, even if those are deleted. Blocks. */
    public static boolean hasObjects(Path folder) throws IOException {
        return !Disk.durableFiles(folder.resolve(LocalObjects.SMALL)).isEmpty()
                || !Disk.durableFiles(folder.resolve(LocalObjects.LARGE)).isEmpty();
    }

    /**
     * True once this node has copied what it lacked from every peer. Any one peer may have the only other
     * copy of an object, so none can be left out without {@linkplain #continueRun proof} that this node has lost nothing.
     */
    public boolean isReady() {
        return hasCompared() && peers.followers().allMatch(PeerFollower::isReconciled);
    }

    /** The same, but for the objects that it has {@link Missed} for lack of room. */
    public boolean hasCompared() {
        return recovered && !inDoubt.getAsBoolean() && peers.followers().allMatch(PeerFollower::hasCompared);
    }

    /** Whether it is ready, and read errors hide nothing that it may have yet to copy. */
    public boolean hasCaughtUp() {
        return isReady() && peers.followers().allMatch(PeerFollower::isFullyReconciled);
    }

    /** Rises with each object that this process finds or saves. */
    public long arrivals() {
        return objects.catalog().lastArrival();
    }

    /** The node is ready again only once it has copied what it lacks, as after a start. */
    public void reconcileAnew() {
        ledger.setWhole(false);
        peers.reconcileAnew();
    }

    /** That of the last process, if the disk has all that it confirmed, and otherwise a new one. Empty until the disk is read. */
    public OptionalLong run() {
        return recovered ? OptionalLong.of(ledger.run()) : OptionalLong.empty();
    }

    /** The run that the last process ended when it {@linkplain #saveLedger saved its ledger}, or 0. */
    public long endedRun() {
        return ledger.endedRun();
    }

    public void forgetEndedRun() {
        ledger.forgetEndedRun();
    }

    /** Once it is closed. It lets the ledger outlast a reboot, and needs no other node. */
    public void saveLedger() {
        try {
            ledger.save();
        } catch (IOException e) {
            LOG.warn("After a reboot this node will have no proof that its disk isn't old: {}", e.toString());
        }
    }

    /** For a run that the map doesn't name, since another process may have confirmed objects meanwhile. */
    public long beginRun() {
        ledger.beginRun();
        return ledger.run();
    }

    /**
     * Is called again and again, by the thread that enrols the node, while the map names its run and it holds its share. If it
     * lacked nothing of its own earlier in that run, it does without the peers that don't answer.
     */
    public void continueRun() {
        if (ledger.isWhole()) {
            peers.followers()
                    .filter(follower -> !follower.hasCompared() && follower.isCutOff())
                    .forEach(PeerFollower::excuse);
        } else if (hasCaughtUp() && peers.followers().noneMatch(PeerFollower::isNeeded)) {
            ledger.setWhole(true);
        }
    }

    /** The logs in which bad sectors may hide purged rows. Null until the logs have been read. */
    public @Nullable List<String> logsThatHideContent() {
        return recovered ? objects.hidden().logsThatHideContent() : null;
    }

    /** Destroys what those logs hide, soon. It takes the place of the last call. */
    public void giveUp(Set<String> logs) {
        objects.hidden().giveUp(logs);
    }

    /** While it is slow, clients turn to it last. */
    public void setSlow(boolean isSlow) {
        slow = isSlow;
    }

    /** While its disk is lost, others treat it as they do a node that is down. It still gives them what it can read. */
    public void watchDisk(BooleanSupplier isLost) {
        hasLostDisk = isLost;
    }

    /** Takes in the members, which must be no older than this process. Until the first call it must be in doubt. */
    public void heed(ClusterConfig cluster) {
        peers.heed(cluster);
    }

    /** Fails with {@code UNAVAILABLE} while the node takes no puts, so that it counts as away. */
    public Checkup.Store checkup() {
        if (!recovered || inDoubt.getAsBoolean()) {
            throw ErrorCode.UNAVAILABLE.because("The store's folder can't be used yet.");
        }
        return new Checkup.Store(
                objects.space().hasRoomForUploads(),
                objects.space().freeBytes(),
                objects.bytes(),
                lacking(),
                peers(PeerFollower::isNeeded),
                peers(PeerFollower::isCutOff));
    }

    private long lacking() {
        return peers.followers().mapToLong(PeerFollower::backlog).max().orElse(0);
    }

    public Map<String, Object> status() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("ready", isReady());
        status.put("free_bytes", objects.space().freeBytes());
        status.put("has_room", objects.space().hasRoomForUploads());
        status.put(
                "takes_edits",
                recovered && !inDoubt.getAsBoolean() && objects.space().hasRoomForEdits());
        status.put("objects", (long) objects.catalog().objects());
        status.put("files", objects.files());
        status.put("bytes", objects.bytes());
        status.put("repair_backlog", lacking() + reads.corrupt().size());
        status.put("corrupt_objects_found", reads.corruptFound());
        status.put("waiting_for", peers(each -> !each.isReconciled()));
        status.put("cut_off_from", peers(PeerFollower::isCutOff));
        status.put("hides_records", objects.hidden().areInDoubt());
        status.put("unsure_of", peers(PeerFollower::awaitsHiddenRecords));
        String error = recoveryError;
        if (error != null) {
            status.put("error", error);
        }
        return status;
    }

    @Override
    public void close() {
        closing.countDown();
        probes.close();
        repairs.close();
        prompt.close();
        bulk.close();
        // A thread that starts others comes before them.
        for (Thread thread = threads.poll(); thread != null; thread = threads.poll()) {
            Threads.join(thread);
        }
        PeerNetwork.close(repairLoops);
        deletions.save();
        try {
            objects.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Catalog catalog() {
        return objects.catalog();
    }

    private boolean vouches() {
        return hasCompared()
                && !objects.hidden().areInDoubt()
                && peers.followers().allMatch(PeerFollower::hasFullyCompared);
    }

    private void followNewPeers() {
        threads.removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
        peers.followers().filter(followed::add).forEach(follower -> {
            String name = "store-follow-" + follower.peerId();
            spawn(name, () -> {
                repeatWhile(
                        () -> peers.followers().anyMatch(follower::equals),
                        name,
                        () -> follower.hasCompared() ? settings.repairMillis() : RECONCILE_RETRY_MILLIS,
                        follower::catchUp);
                troubles.ended(name, "");
                followed.remove(follower);
            });
        });
    }

    private List<String> peers(Predicate<PeerFollower> test) {
        return peers.followers().filter(test).map(PeerFollower::peerId).toList();
    }

    long repairLagMillis() {
        return peers.repairLag().millis();
    }

    private boolean recover() {
        try {
            objects.recover();
            recoveryError = null;
            return true;
        } catch (IOException | RuntimeException e) {
            String error = "can't read the store's folder, and keeps trying; mend it, or empty it and restart: " + e;
            if (!error.equals(recoveryError)) {
                LOG.error(error);
            }
            recoveryError = error;
            return false;
        }
    }

    private void takeOverLedger() {
        try {
            ledger.takeOver();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void recoverAndStartChores() {
        while (!recover()) {
            if (isClosingWithin(MILLISECONDS.toNanos(RECOVER_RETRY_MILLIS))) {
                return;
            }
        }
        while (!troubles.attempt("note the store's objects", this::takeOverLedger)) {
            if (isClosingWithin(MILLISECONDS.toNanos(RECOVER_RETRY_MILLIS))) {
                return;
            }
        }
        recovered = true;
        long repairMillis = settings.repairMillis();
        repeat("store-peers", () -> RECONCILE_RETRY_MILLIS, this::followNewPeers);
        repeat("store-ledger", () -> repairMillis, ledger::renewIfDeleted);
        repeat("store-space", () -> MEASURE_MILLIS, objects::freeDeadLogs);
        Path another = folder.resolve(Disk.IDENTITY_FILE);
        repeat("store-reread", () -> repairMillis, () -> reads.rereadUnreadable(another));
        repeat("store-reread-logs", () -> repairMillis, () -> objects.hidden().reread(another));
        repeat("store-replace", () -> repairMillis, upkeep::replaceCorrupt);
        repeat("store-compact", () -> TIDY_EVERY_REPAIRS * repairMillis, upkeep::compactLogs);
        repeat("store-strays", () -> TIDY_EVERY_REPAIRS * repairMillis, upkeep::dropStrays);
        repeat(
                "store-scrub",
                settings::scrubPauseMillis,
                () -> upkeep.scrub(bytes -> pause(bytes * 1_000_000_000L / settings.scrubBytesPerSecond())));
    }

    private void repeat(String name, LongSupplier pauseMillis, Chore chore) {
        spawn(name, () -> repeatWhile(() -> true, name, pauseMillis, chore));
    }

    private void repeatWhile(BooleanSupplier isWanted, String name, LongSupplier pauseMillis, Chore chore) {
        for (long nanos = 0;
                !isClosingWithin(nanos) && isWanted.getAsBoolean();
                nanos = pauseMillis.getAsLong() * 1_000_000) {
            try {
                chore.run();
                troubles.ended(name, "");
            } catch (IOException | RuntimeException | Error e) {
                if (!isClosingWithin(0)) {
                    troubles.failed(name, "", e);
                }
            }
        }
    }

    private void pause(long nanos) {
        if (isClosingWithin(nanos)) {
            throw new CancellationException();
        }
    }

    private boolean isClosingWithin(long nanos) {
        try {
            return closing.await(nanos, NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    private void spawn(String name, Runnable work) {
        Thread thread = Thread.ofPlatform().name(name).daemon().unstarted(work);
        threads.add(thread);
        thread.start();
    }
}
