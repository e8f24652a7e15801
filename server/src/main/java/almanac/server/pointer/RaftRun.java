package almanac.server.pointer;

import almanac.engine.catalog.Membership;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.Sockets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.FollowerInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a Ratis server, from an image and the entries after it, if any, until it is closed. */
final class RaftRun implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftRun.class);
    private static final long MAX_PURGE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** After a change of the voters has failed. The reconciler plans only between changes, and looks once a second. */
    private static final long CHANGE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The entries up to that revision are in closed segments, which end at that index or before. */
    private record Cut(long index, long revision) {}

    private final RaftSettings settings;
    private final Path folder;
    private final List<String> votersAtStart;
    private final PointerMap map;
    private final MapStateMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final LeaderWatch watch;
    private final DiskWatch diskWatch;
    private final long startedNanos;
    private volatile CompletableFuture<?> changeOfVoters = CompletableFuture.completedFuture(true);
    private volatile long nextChangeNanos = System.nanoTime();
    private volatile long forgottenThrough;
    private @Nullable Cut cut;
    private long nextSnapshotAtBytes;
    private long purgedNanos = System.nanoTime();

    RaftRun(
            ClusterConfig cluster,
            NodeConfig node,
            Sockets sockets,
            Path folder,
            Admission admission,
            long term,
            Pledge pledge,
            Runnable onChange)
            throws IOException {
        Image image = admission.image();
        this.settings = RaftSettings.of(cluster);
        this.folder = folder;
        this.map = new PointerMap(image, settings.ringBytes());
        this.machine = new MapStateMachine(map, admission.voters(), term, pledge, folder, onChange);
        this.nextSnapshotAtBytes = settings.snapshotBytes();
        this.forgottenThrough = map.revision();

        RaftGate gate =
                new RaftGate(cluster.secretFile()::accepted, image.position().groupId(), node.id());
        // Ratis wants a newcomer to start with no peers. It then votes only once the leader has taken it in.
        this.votersAtStart = Voters.idsOf(admission.voters());
        RatisErrors.disableExit();
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(node.id()))
                .setGroup(RaftGroup.valueOf(
                        gate.group(), votersAtStart.contains(node.id()) ? admission.voters() : List.of()))
                .setProperties(settings.properties(folder))
                .setParameters(new RaftTransport.Factory(node, sockets, gate).asParameters())
                .setStateMachine(machine)
                .setOption(RaftStorage.StartupOption.FORMAT)
                .build();
        try {
            server.start();
            this.division = server.getDivision(gate.group());
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        machine.keepsLog(division.getRaftLog());
        this.watch = new LeaderWatch(server, division, settings);
        this.diskWatch = new DiskWatch(server, division, settings);
        diskWatch.start();
        timers().setWaitAfterSteppingDown(2 * settings.electionMillis());
        this.startedNanos = System.nanoTime();
    }

    /** Commits an entry and returns its outcome. A repeat of a recent call gets the first one's outcome. */
    CompletableFuture<byte[]> submit(UUID client, long call, byte[] entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(ClientId.valueOf(client))
                .setCallId(call)
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            // The server would hand it to a thread of its own, and wait for that.
            return ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(request)
                    .thenCompose(reply -> reply.isSuccess()
                            ? CompletableFuture.completedFuture(
                                    reply.getMessage().getContent().toByteArray())
                            : CompletableFuture.failedFuture(reply.getException()));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** A barrier that voids the member's earlier pledges, but for the one that has made the claim. */
    CompletableFuture<?> beginRunOf(String member, long claimed) {
        return submit(UUID.randomUUID(), 0, Wire.entry(List.of(Wire.swaps(List.of(Runs.next(map, member, claimed))))))
                .thenAccept(outcome -> {
                    if (!(Wire.readOutcome(outcome).results().getFirst() instanceof SwapResult.Applied)) {
                        throw new IllegalStateException("another run of " + member + " has begun meanwhile");
                    }
                });
    }

    /** The latest {@linkplain Runs run} of each voter in the log. It may read the disk. */
    Map<String, Long> runs() throws IOException {
        long applied = map.position().index();
        Map<String, Long> runs = new HashMap<>();
        listed().forEach(member -> runs.put(member, Runs.of(member, map)));
        for (long index = applied + 1; index < division.getRaftLog().getNextIndex(); index++) {
            LogEntryProto entry = division.getRaftLog().get(index);
            if (entry == null) {
                throw new IOException("the log has just changed");
            }
            Runs.raise(runs, MapStateMachine.swapsIn(entry));
        }
        return runs;
    }

    /**
     * The log is kept back to the snapshot before, so that a follower that lags a little needs no image. It is kept
     * longer for a member that is catching up, whose image would otherwise be too old by the time it is installed.
     */
    void snapshotIfDue(boolean otherIsCatchingUp) throws IOException {
        long previousIndex = machine.getLatestSnapshot().getIndex();
        if (machine.appliedBytes() >= nextSnapshotAtBytes
                && snapshot()
                && (!otherIsCatchingUp || System.nanoTime() - purgedNanos > MAX_PURGE_DELAY_NANOS)) {
            division.getRaftLog().purge(previousIndex);
            purgedNanos = System.nanoTime();
        }
    }

    /**
     * One step towards a disk that has nothing from before that revision, since old records may quote purged values.
     *
     * @param others the log is kept until those that run have passed it, so that none needs an image
     */
    void forgetThrough(long revision, List<Report> others) throws IOException {
        long applied = map.revision();
        if (cut == null
                && forgottenThrough < revision
                && revision <= applied
                && OpenSegment.close(division.getRaftLog())) {
            cut = new Cut(division.getRaftLog().getNextIndex() - 1, applied);
        }
        Cut due = cut;
        Position own = map.position();
        if (due != null
                && own.index() > due.index()
                && others.stream()
                        .filter(other -> other.runs(own.groupId()))
                        .allMatch(other -> other.position().index() > due.index())
                && snapshot()) {
            cut = null;
            var _ = division.getRaftLog().purge(due.index()).thenRun(() -> forgottenThrough = due.revision());
        }
    }

    /** The disk has no entry up to this revision, and no snapshot from before it. Any thread. */
    long forgottenThrough() {
        return forgottenThrough;
    }

    /** False if none can be taken now. */
    private boolean snapshot() throws IOException {
        if (machine.settledVoters().isEmpty()) {
            return false;
        }
        long appliedBytes = machine.appliedBytes();
        Image image = admission().image();
        if (machine.mayBeAheadOfDisk()) {
            // After a power cut, the entries that were to go would be replayed on it.
            return false;
        }
        long snapshotBytes = MemberDisk.writeSnapshot(folder, image);
        machine.snapshotTaken(image.position());
        nextSnapshotAtBytes = appliedBytes + Math.max(settings.snapshotBytes(), snapshotBytes);
        return true;
    }

    /** Starts a change, unless one is under way. Swaps go on meanwhile, and a newcomer votes once it has caught up. */
    void changeVoters(List<String> ids, Function<String, RaftPeer> newcomer) {
        // The caller's view may be from before the last change ended.
        List<String> now = settledVoters();
        Voters change = new Voters(ids, now);
        if (!now.isEmpty()
                && System.nanoTime() - nextChangeNanos >= 0
                && change.all().size() == change.certain().size() + 1) {
            List<RaftPeer> peers = ids.stream()
                    .map(id -> Optional.ofNullable(division.getRaftConf().getPeer(RaftPeerId.valueOf(id)))
                            .orElseGet(() -> newcomer.apply(id)))
                    .toList();
            try {
                changeOfVoters = server.setConfigurationAsync(new SetConfigurationRequest(
                                ClientId.randomId(),
                                server.getId(),
                                division.getMemberId().getGroupId(),
                                0,
                                peers))
                        .whenComplete((reply, failure) -> {
                            if (failure != null || !reply.isSuccess()) {
                                nextChangeNanos = System.nanoTime() + CHANGE_PAUSE_NANOS;
                            }
                        });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Swaps are turned away until the successor leads. If it doesn't within an election's time, this member goes on. */
    void handOverTo(String successor) {
        try {
            server.transferLeadership(new TransferLeadershipRequest(
                    ClientId.randomId(),
                    server.getId(),
                    division.getMemberId().getGroupId(),
                    0,
                    RaftPeerId.valueOf(successor),
                    2 * settings.electionMillis()));
        } catch (IOException e) {
            LOG.debug("{} did not take over", successor, e);
        }
    }

    /** Null unless this member follows one. */
    @Nullable
    String followedLeader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null || !division.getInfo().isFollower() ? null : leader.toString();
    }

    /** Only a follower has any. One that is still writing the leader's entries is slow, and not deserted. */
    Silence silence() {
        FollowerInfoProto follower = division.getInfo().getRoleInfoProto().getFollowerInfo();
        long millis = followedLeader() == null || follower.getOutstandingOp() > 0
                ? 0
                : follower.getLeaderInfo().getLastRpcElapsedTimeMs();
        TermIndex last = lastEntry();
        return new Silence(
                server.getId().toString(), term(), millis, map.position().at(last.getTerm(), last.getIndex()));
    }

    /** Starts an election now, as if the leader had handed over. Ratis ignores it if another has come to lead. */
    void standInPlaceOf(String leader) throws IOException {
        server.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                division.getMemberId().getGroupId())))
                .setLeaderLastEntry(lastEntry().toProto())
                .build());
    }

    private TermIndex lastEntry() {
        return Objects.requireNonNullElse(
                division.getRaftLog().getLastEntryTermIndex(),
                machine.getLatestSnapshot().getTermIndex());
    }

    /** By the last configuration in the log, committed or not, as Raft counts. A newcomer's log counts once it may vote. */
    List<String> voters() {
        List<String> voters = Voters.idsOf(division.getRaftConf().getCurrentPeers());
        boolean starting = division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
        return voters.isEmpty() || starting ? votersAtStart : voters;
    }

    List<String> formerVoters() {
        return Voters.idsOf(division.getRaftConf().getPreviousPeers());
    }

    /** Those that the map wants, or the voters if it doesn't say. */
    List<String> wantedVoters() {
        return map.membership().map(Membership::voters).orElseGet(this::voters);
    }

    /** All that vote, still vote, or are to vote. */
    List<String> listed() {
        return Stream.of(voters(), formerVoters(), wantedVoters())
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /** Empty while a change is under way. */
    List<String> settledVoters() {
        List<String> voters = Voters.idsOf(machine.settledVoters());
        return changeOfVoters.isDone() && voters.equals(voters()) ? voters : List.of();
    }

    /** Fails in the moment in which the voters change, since Ratis can't start from between two lists. */
    Admission admission() {
        List<RaftPeer> voters = machine.settledVoters();
        Image image = map.image();
        if (voters.isEmpty() || !voters.equals(machine.settledVoters())) {
            throw new IllegalStateException("the voters are changing");
        }
        return new Admission(voters, image);
    }

    void lengthenFirstElection() {
        settings.lengthenFirstElection(
                server.getProperties(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos));
    }

    RatisTimers timers() {
        return new RatisTimers(division);
    }

    LeaderWatch watch() {
        return watch;
    }

    PointerMap map() {
        return map;
    }

    long term() {
        return division.getInfo().getCurrentTerm();
    }

    String role() {
        return division.getInfo().getCurrentRole().name().toLowerCase(Locale.ROOT);
    }

    /** True for a leader that has applied all that earlier leaders committed. */
    boolean leads() {
        return division.getInfo().isLeaderReady();
    }

    boolean knowsLeader() {
        return division.getInfo().getLeaderId() != null;
    }

    boolean isBehindLeadersLog() {
        return machine.isBehindLeadersLog() && !division.getInfo().isLeader();
    }

    /** Whether entries have waited for a sync for some elections' time, or may have been applied without one. */
    boolean isStalled() {
        return diskWatch.isStalled() || machine.mayBeAheadOfDisk();
    }

    void renewPledgeIfDeleted() throws IOException {
        machine.pledge().renewIfDeleted();
    }

    boolean hasEntriesToApply() {
        return division.getRaftLog().getNextIndex() - 1 > map.position().index();
    }

    /** For a run that has been closed. Empty for a member that doesn't vote, or whose voters were changing. */
    Optional<Promises> promises() {
        return Voters.idsOf(machine.settledVoters()).contains(server.getId().toString())
                ? Optional.of(
                        new Promises(admission(), term(), division.getRaftLog().getFlushIndex()))
                : Optional.empty();
    }

    /** Why this run can't go on, such as a full disk. */
    Optional<String> failure() {
        return division.getInfo().isAlive()
                ? Optional.ofNullable(machine.logFailure()).map(Throwable::toString)
                : Optional.of("Ratis has closed");
    }

    @Override
    public void close() throws IOException {
        diskWatch.close();
        server.close();
    }
}
