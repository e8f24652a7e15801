package almanac.server.store;

import almanac.engine.admit.Budget;
import almanac.engine.admit.FairQueue;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.BufferList;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.ObjectRules;
import almanac.server.disk.Threads;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store nodes of a cluster, as one {@link ObjectStore}. No call blocks. Futures complete on the store's own
 * threads, so what depends on them must not block either. A bad name or range is an {@link IllegalArgumentException}.
 */
public final class ReplicatedObjectStore implements UnpackingStore, StoreNodes {
    /** Large puts in flight. Each more lengthens the queue that edits meet on the store nodes' links. */
    private static final int PUTS_FOR_EACH_NODE = 2;

    private static final int SHORT_PUT_BYTES = 4 << 20;

    private volatile Placement placement;
    private final Vertx promptLoops;
    private final Vertx bulkLoops;
    private final Line promptPuts;
    private final Line promptGets;
    private final Line bulkCalls;
    private final List<Line> transfers;
    private final AtomicInteger turn = new AtomicInteger();
    private final RangeReads promptReads;
    private final RangeReads bulkReads;

    private final NearReplicas near;
    private final long usualLagMillis;
    private final PeerNetwork network;

    private final FairQueue largePuts;

    /** A short upload's one put must not wait behind the many of long ones. */
    private final FairQueue shortPuts;

    private final ExecutorService sealers = Threads.pool(4, Threads.bulk("store-seal"));
    private final ExecutorService streams = Threads.pool(16, Threads.yielding("store-stream"));

    /** Edits wait for runs, so these threads don't give way. */
    private final ExecutorService runStreams = Threads.pool(8, Threads.bulk("store-runs"));

    public ReplicatedObjectStore(ClusterConfig cluster, PeerNetwork network) {
        this(cluster, network, "");
    }

    /** @param zone the caller's, whose replicas it prefers */
    public ReplicatedObjectStore(ClusterConfig cluster, PeerNetwork network, String zone) {
        int transferLoops = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
        this.network = network;
        placement = new Placement(cluster, null, zone);
        StoreSettings settings = StoreSettings.of(cluster);
        usualLagMillis = settings.settleMillis() + settings.repairMillis();
        promptLoops = PeerNetwork.eventLoops(2);
        bulkLoops = PeerNetwork.bulkEventLoops(transferLoops + 1);
        promptPuts = new Line(promptLoops, Lane.PROMPT, network);
        promptGets = new Line(promptLoops, Lane.PROMPT, network);
        bulkCalls = new Line(bulkLoops, Lane.BULK, network);
        transfers = Stream.generate(() -> new Line(bulkLoops, Lane.BULK, network))
                .limit(transferLoops)
                .toList();
        promptReads = new RangeReads(promptGets, Lane.PROMPT, () -> placement);
        bulkReads = new RangeReads(bulkCalls, Lane.BULK, () -> placement);
        near = new NearReplicas(this::askOf, name -> bulkReads.get(new Wire.Range(name, 0, 0)));
        int putsAtOnce =
                cluster.spansHosts() ? PUTS_FOR_EACH_NODE * placement.nodes().size() : Integer.MAX_VALUE;
        largePuts = new FairQueue((load, _, _) -> load.inHand() < putsAtOnce);
        shortPuts = new FairQueue((load, _, _) -> load.inHand() < putsAtOnce);
        learn(cluster);
        Replica.watch(() -> placement.nodes(), promptGets);
    }

    @Override
    public synchronized void learn(ClusterConfig cluster) {
        placement = new Placement(cluster, placement);
        lines().forEach(line -> line.enter(cluster.stores()));
    }

    private Stream<Line> lines() {
        return Stream.concat(Stream.of(promptPuts, promptGets, bulkCalls), transfers.stream());
    }

    /**
     * Requests name the latest epoch, whichever placement chose their nodes. So a call that an epoch began during proves
     * nothing, and is made again.
     */
    private <T> CompletableFuture<T> inOneEpoch(Function<Placement, CompletableFuture<T>> call) {
        Placement used = placement;
        CompletableFuture<T> outcome = call.apply(used);
        return outcome.handle((_, _) -> isPast(used)).thenCompose(isPast -> isPast ? inOneEpoch(call) : outcome);
    }

    /** The same for a read, whose bytes are right in any epoch. */
    private <T> CompletableFuture<T> search(Supplier<CompletableFuture<T>> read) {
        Placement used = placement;
        return read.get()
                .exceptionallyCompose(failure -> isPast(used) ? search(read) : CompletableFuture.failedFuture(failure));
    }

    private boolean isPast(Placement used) {
        return used.epoch().number() != placement.epoch().number();
    }

    private CompletableFuture<byte[]> read(Wire.Range range, Lane lane) {
        return lane == Lane.PROMPT
                ? search(() -> promptReads.get(range))
                // An empty range only asks whether the object exists.
                : range.length() == 0
                        ? search(() -> bulkReads.get(range))
                        : onceNear(range.name(), () -> bulkReads.get(range));
    }

    private <T> CompletableFuture<T> onceNear(String name, Supplier<CompletableFuture<T>> read) {
        CompletableFuture<Void> arrival = near.arrival(placement, name);
        return arrival == null ? search(read) : arrival.thenCompose(_ -> search(read));
    }

    private CompletableFuture<Wire.Found> askOf(Replica replica, String name) {
        return bulkCalls
                .post(
                        replica.node(),
                        Wire.READ,
                        Wire.RANGES.encode(List.of(new Wire.Range(name, 0, 0))),
                        millis -> millis > Patience.PROMPT_MILLIS || replica.isSuspect())
                .thenApply(answer -> Wire.ANSWERS.decode(answer).getFirst().found());
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        return put(name, BufferList.of(content), lane, null).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> putInPieces(String name, BufferList content) {
        return put(name, content, Lane.BULK, null);
    }

    @Override
    public int quickestOf(List<String> names, int bytes) {
        return placement.quickestOf(names, bytes);
    }

    @Override
    public CompletableFuture<Void> putToFreeRoom(String name, byte[] content, Relief relief) {
        return put(name, BufferList.of(content), Lane.BULK, relief).thenAccept(_ -> {});
    }

    private CompletableFuture<Boolean> put(String name, BufferList content, Lane lane, @Nullable Relief relief) {
        ObjectRules.checkRange(name, 0, content.length());
        // The put of an earlier epoch may still be reading the content.
        AtomicInteger puts = new AtomicInteger();
        return inOneEpoch(used -> {
            boolean isFirst = puts.getAndIncrement() == 0;
            return putNow(used, name, content, lane, relief).thenApply(isRead -> isRead && isFirst);
        });
    }

    private CompletableFuture<Boolean> putNow(
            Placement used, String name, BufferList content, Lane lane, @Nullable Relief relief) {
        Line line = lane == Lane.PROMPT ? promptPuts : nextTransferLine();
        // Checksums of a small object take microseconds, less than a change of thread.
        boolean here = lane == Lane.PROMPT || content.length() <= Stored.MAX_SMALL_BYTES;
        FairQueue turns = content.length() <= SHORT_PUT_BYTES ? shortPuts : largePuts;
        return Threads.submit(
                        here ? Runnable::run : sealers, () -> new MajorityPut(line, lane, relief, used, name, content))
                .thenCompose(put -> here ? put.start() : turns.callInTurn(Budget.ALL_TENANTS, put::start));
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        ObjectRules.checkRange(name, offset, length);

        if (length <= Wire.MAX_READ_BYTES) {
            return read(new Wire.Range(name, (int) offset, length), lane);
        }
        byte[] whole = new byte[length];
        List<CompletableFuture<Void>> pieces = new ArrayList<>();
        for (int next = 0; next < length; next += Wire.MAX_READ_BYTES) {
            int start = next;
            pieces.add(read(
                            new Wire.Range(name, (int) offset + start, Math.min(Wire.MAX_READ_BYTES, length - start)),
                            lane)
                    .thenAccept(piece -> System.arraycopy(piece, 0, whole, start, piece.length)));
        }
        return CompletableFuture.allOf(pieces.toArray(CompletableFuture[]::new)).thenApply(done -> whole);
    }

    @Override
    public CompletableFuture<byte[]> getUnpacked(String name, int offset, int length, Lane lane) {
        ObjectRules.checkRange(name, offset, length);
        return read(Wire.Range.unpacked(name, offset, length), lane);
    }

    @Override
    public CompletableFuture<Void> stream(String name, long length, Sink sink) {
        ObjectRules.checkRange(name, 0, length);
        return onceNear(
                name,
                () -> Threads.submit(ObjectNames.isRunOfEdits(name) ? runStreams : streams, () -> {
                    streamFromAny(name, length, sink);
                    return null;
                }));
    }

    /** One node reads it where it lies. Anything but its prompt word that all is well leaves the verdict to a stream. */
    @Override
    public CompletableFuture<Void> check(String name, long length) {
        ObjectRules.checkRange(name, 0, length);
        Supplier<CompletableFuture<Void>> here = () -> stream(name, length, (_, _) -> {});
        Replica replica = new Search(placement, name).next(Replica::streamsWell);
        if (replica == null || network.versions().levels().lowest() < Wire.CHECK_LEVEL) {
            return here.get();
        }
        return bulkCalls
                .post(
                        replica.node(),
                        Wire.CHECK,
                        Wire.RANGES.encode(List.of(new Wire.Range(name, 0, (int) length))),
                        millis -> millis > Downloads.PAUSE_OF_A_STALL_MILLIS || replica.isSuspect())
                .<Void>thenApply(_ -> null)
                .exceptionallyCompose(_ -> here.get());
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        ObjectRules.checkListing(prefix, limit);
        return inOneEpoch(used -> new Broadcasts(bulkCalls, used).list(prefix, after, limit));
    }

    /** What the nodes that answer hold between them, even while their folders are in doubt. */
    public CompletableFuture<List<Listed>> listFolders(String prefix, String after, int limit) {
        return new Broadcasts(bulkCalls, placement).listFolders(prefix, after, limit);
    }

    /** Fails with {@code UNAVAILABLE} unless every node can list its folder. */
    public CompletableFuture<Void> requireAllFolders() {
        return new Broadcasts(bulkCalls, placement).requireAllFolders();
    }

    /** The same for enough of them that every object has a holder among those. */
    public CompletableFuture<?> requireFoldersOfEveryObject() {
        return new Broadcasts(bulkCalls, placement).requireFoldersOfEveryObject();
    }

    @Override
    public CompletableFuture<Void> delete(List<String> names) {
        names.forEach(ObjectRules::checkName);
        List<String> all = List.copyOf(names);
        return inOneEpoch(used -> new Broadcasts(bulkCalls, used).delete(all));
    }

    @Override
    public StoreNodes nodes() {
        return this;
    }

    @Override
    public CompletableFuture<Map<String, Long>> repairLags(StoreEpoch epoch) {
        return CompletableFuture.completedFuture(epoch).thenCompose(new Broadcasts(bulkCalls, placement)::repairLags);
    }

    @Override
    public long usualLagMillis() {
        return usualLagMillis;
    }

    /** True while every object still has a majority of holders with room. */
    @Override
    public boolean hasRoomForUploads() {
        return placement.hasMajorities(Replica::hasRoomForUploads);
    }

    @Override
    public boolean seemsWritable() {
        return placement.hasMajorities(node -> !node.isSuspect());
    }

    @Override
    public void close() {
        promptReads.close();
        bulkReads.close();
        lines().forEach(Line::close);
        sealers.shutdown();
        streams.shutdown();
        runStreams.shutdown();
        PeerNetwork.close(promptLoops);
        PeerNetwork.close(bulkLoops);
    }

    /** A node that was left for being slow may have the only copy, so each then gets its full time. */
    private void streamFromAny(String name, long length, Sink sink) {
        Search hasty = new Search(placement, name);
        if (streamFromAny(hasty, true, name, length, sink)) {
            return;
        }
        if (hasty.isProvenMissing()) {
            throw hasty.verdict();
        }
        Search patient = new Search(placement, name);
        if (!streamFromAny(patient, false, name, length, sink)) {
            throw patient.verdict();
        }
    }

    private boolean streamFromAny(Search search, boolean hasty, String name, long length, Sink sink) {
        for (Replica next = search.next(Replica::streamsWell); next != null; next = search.next(Replica::streamsWell)) {
            boolean dispensable = hasty && (search.hasUnasked() || search.isProvenMissing());
            Wire.Found found = Downloads.fetch(nextTransferLine(), next, name, dispensable, source -> {
                SealedReader reader = new SealedReader(name, source);
                if (reader.seal().length() != length) {
                    throw ObjectRules.outside(name, 0, length);
                }
                reader.readContent(sink::accept);
            });
            if (found == Wire.Found.YES) {
                return true;
            }
            search.record(next, found);
        }
        return false;
    }

    private Line nextTransferLine() {
        return transfers.get(Math.floorMod(turn.getAndIncrement(), transfers.size()));
    }
}
