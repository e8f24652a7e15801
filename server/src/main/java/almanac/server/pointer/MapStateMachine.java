package almanac.server.pointer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.port.PointerStore.Swap;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** Ratis's view of the map. Snapshots are written and fetched outside Ratis, so that neither holds up the log. */
final class MapStateMachine extends BaseStateMachine {
    private static final int BYTES_AROUND_ENTRY = 100;

    private final PointerMap map;
    private final long startTerm;
    private final Pledge pledge;
    private final Path runFolder;
    private final Runnable onChange;
    private final AtomicLong appliedBytes = new AtomicLong();
    private final AtomicLong truncations = new AtomicLong();
    private final AtomicLong syncedTruncations = new AtomicLong();
    private volatile List<RaftPeer> settledVoters;
    private volatile Position snapshot;
    private volatile boolean behindLeadersLog;
    private volatile @Nullable Throwable logFailure;
    private volatile @Nullable RaftLog log;
    private volatile @Nullable Path logFolder;
    private volatile @Nullable Path syncedSegment;

    MapStateMachine(
            PointerMap map, List<RaftPeer> voters, long startTerm, Pledge pledge, Path runFolder, Runnable onChange) {
        this.pledge = pledge;
        this.runFolder = runFolder;
        this.settledVoters = voters;
        this.map = map;
        this.startTerm = startTerm;
        this.onChange = onChange;
        this.snapshot = map.position();
        setLastAppliedTermIndex(TermIndex.valueOf(snapshot.term(), snapshot.index()));
    }

    static byte[] apply(LogEntryProto entry, PointerMap map) {
        return map.apply(entry.getTerm(), entry.getIndex(), swapsIn(entry));
    }

    static List<Swap> swapsIn(LogEntryProto entry) {
        return entry.hasStateMachineLogEntry()
                ? Wire.readEntry(entry.getStateMachineLogEntry().getLogData().toByteArray())
                : List.of();
    }

    Pledge pledge() {
        return pledge;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        // The member may have voted in this term before, so it starts as having voted for nobody.
        storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(startTerm, RaftPeerId.valueOf("")));
        Path folder = storage.getStorageDir().getCurrentDir().toPath();
        MemberDisk.handEntriesToRatis(runFolder, folder);
        MemberDisk.syncFolders(folder, 3);
        logFolder = folder;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        pledge.hold(entry.getTerm(), entry.getIndex());
        long before = map.revision();
        byte[] outcome = apply(entry, map);
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        appliedBytes.addAndGet(entry.getSerializedSize() + BYTES_AROUND_ENTRY);
        if (map.revision() != before) {
            onChange.run();
        }
        return completedFuture(Message.valueOf(UnsafeByteOperations.unsafeWrap(outcome)));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        pledge.hold(term, index);
        map.apply(term, index, List.of());
        super.notifyTermIndexUpdated(term, index);
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
        settledVoters = voters.getOldPeersCount() > 0 ? List.of() : ProtoUtils.toRaftPeers(voters.getPeersList());
    }

    /** The voters as of the last entry applied, or none if that lies within a change. */
    List<RaftPeer> settledVoters() {
        return settledVoters;
    }

    /** Ratis syncs a new segment but not its folder. It calls this before it counts any entry as written. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        Path folder = logFolder;
        Path synced = syncedSegment;
        if (folder != null && (synced == null || !Files.exists(synced))) {
            try {
                MemberDisk.syncFolders(folder, 1);
                syncedSegment = MemberDisk.openSegment(folder).orElse(null);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
        return completedFuture(null);
    }

    /** After a truncation, a new segment can take the name of the old one. */
    @Override
    public CompletableFuture<Void> truncate(long logIndex) {
        syncedSegment = null;
        truncations.incrementAndGet();
        return completedFuture(null);
    }

    /** How many Ratis has begun. */
    long truncations() {
        return truncations.get();
    }

    void truncationsAreSynced(long count) {
        syncedTruncations.accumulateAndGet(count, Math::max);
    }

    /** Until a truncation has run, Ratis counts the entries that are to go as synced, and may apply those that replace them. */
    boolean mayBeAheadOfDisk() {
        return syncedTruncations.get() < truncations.get();
    }

    /** Never completes: {@link Member} fetches an image and starts a new run from it. */
    @Override
    public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(RoleInfoProto role, TermIndex firstInLog) {
        behindLeadersLog = true;
        return new CompletableFuture<>();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        logFailure = cause;
    }

    /**
     * Ratis calls this before it closes its log, also when it closes itself. Release 3.3 then holds the log's lock while it waits for
     * the thread that evicts the cache, which may be waiting for that lock. So that thread is ended here.
     */
    @Override
    public void close() throws IOException {
        try {
            Field eviction = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            eviction.setAccessible(true);
            if (log != null) {
                ((AwaitToRun) eviction.get(log)).close();
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has another log", e);
        }
    }

    void keepsLog(RaftLog started) {
        log = started;
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        Position latest = snapshot;
        return new FileListSnapshotInfo(List.of(), latest.term(), latest.index());
    }

    void snapshotTaken(Position position) {
        snapshot = position;
    }

    long appliedBytes() {
        return appliedBytes.get();
    }

    boolean isBehindLeadersLog() {
        return behindLeadersLog;
    }

    @Nullable
    Throwable logFailure() {
        return logFailure;
    }
}
