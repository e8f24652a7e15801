package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.PointerStore.Changes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the leader of one real follower. */
@Timeout(90)
class SyncedAppendsTest {
    private static final String LOG_WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";
    private static final Position START = Position.firstOf(1, 7);
    private static final int HEARTBEATS = 50;
    private static final Map<String, String> PATIENT = Map.of("pointer_election_millis", "60000");

    private final BlockingQueue<AppendEntriesReplyProto> replies = new LinkedBlockingQueue<>();

    @Test
    void resentEntryIsAcknowledgedOnlyOnceItIsSynced(@TempDir Path folder) throws IOException, InterruptedException {
        CompletableFuture<Boolean> disk = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER_STARTS, (_, _, _) -> disk.join());
        try (PointerGroup group = new PointerGroup(folder, 3, PATIENT);
                RaftRun _ = follower(group)) {
            List<RaftLink> links = new ArrayList<>();
            try {
                AppendEntriesRequestProto heartbeat = heartbeat(group);
                for (int stream = 0; stream < 2; stream++) {
                    RaftLink requests = open(group, heartbeat);
                    links.add(requests);
                    requests.ask(withEntry(heartbeat));
                    // Each heartbeat's answer shows that the follower has dealt with what came before.
                    for (int beat = 0; beat < HEARTBEATS; beat++) {
                        requests.ask(heartbeat);
                        assertThat(replies.take().getMatchIndex()).isNegative();
                    }
                }

                disk.complete(true);
                assertThat(List.of(replies.take(), replies.take()))
                        .allMatch(reply -> reply.getMatchIndex() == START.index() + 1);
            } finally {
                disk.complete(true);
                links.forEach(RaftLink::close);
            }
        } finally {
            CodeInjectionForTesting.remove(LOG_WRITER_STARTS);
        }
    }

    @Test
    void memberVouchesForNoEntryWhileATruncationWaitsForItsDisk(@TempDir Path folder) throws Exception {
        CompletableFuture<Boolean> disk = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER_STARTS, (_, _, _) -> disk.join());
        try (PointerGroup group = new PointerGroup(folder, 3, PATIENT);
                RaftRun run = follower(group);
                RaftLink leader = open(group, heartbeat(group))) {
            try {
                AppendEntriesRequestProto first = withEntry(heartbeat(group));
                long term = first.getLeaderTerm() + 1;
                leader.ask(first);
                PointerGroup.await("it has the entry", run::hasEntriesToApply);
                assertThat(run.isStalled()).isFalse();

                leader.ask(first.toBuilder()
                        .setLeaderTerm(term)
                        .setEntries(0, first.getEntries(0).toBuilder().setTerm(term))
                        .build());
                PointerGroup.await(
                        "it has replaced it", () -> run.silence().logEnd().term() == term);

                assertThat(run.isStalled()).isTrue();
            } finally {
                disk.complete(true);
            }
            PointerGroup.await("its disk is level", () -> !run.isStalled());
        } finally {
            CodeInjectionForTesting.remove(LOG_WRITER_STARTS);
        }
    }

    @Test
    void candidateThatLacksAnAcknowledgedEntryGetsNoVote(@TempDir Path folder) throws Exception {
        try (PointerGroup group = new PointerGroup(folder, 3, PATIENT);
                RaftRun run = follower(group);
                RaftLink leader = open(group, heartbeat(group));
                RaftLink candidate = group.linkTo(0)) {
            AppendEntriesRequestProto heartbeat = heartbeat(group);
            HeldLog log = HeldLog.of(run);
            CompletableFuture<RequestVoteReplyProto> vote = new CompletableFuture<>();
            try {
                leader.ask(withEntry(heartbeat));
                log.reached.join();
                candidate.greet(heartbeat.getServerRequest().getRaftGroupId().getId());
                candidate.ask(RequestVoteRequestProto.newBuilder()
                        .setServerRequest(
                                heartbeat.getServerRequest().toBuilder().setRequestorId(ByteString.copyFromUtf8("p2")))
                        .setCandidateTerm(heartbeat.getLeaderTerm() + 1)
                        .setCandidateLastEntry(heartbeat.getPreviousLog())
                        .build());
                Thread.ofPlatform().daemon().start(() -> {
                    try {
                        vote.complete(candidate.awaitAnswer(RequestVoteReplyProto.class, 90_000));
                    } catch (IOException e) {
                        vote.completeExceptionally(e);
                    }
                });
                PointerGroup.await("the vote is given, or waits", () -> vote.isDone() || waitsIn("requestVote"));
            } finally {
                log.opened.complete(true);
            }

            assertThat(replies.take().getMatchIndex()).isEqualTo(START.index() + 1);
            assertThat(vote.join().getServerReply().getSuccess()).isFalse();
        }
    }

    @Test
    void candidateFollowsALeaderWhoseFirstMessageHasEntries(@TempDir Path folder) throws Exception {
        try (PointerGroup group = new PointerGroup(folder, 3, PATIENT);
                RaftRun run = follower(group);
                ServerSocket _ = silentVoter(group, 1);
                ServerSocket _ = silentVoter(group, 2);
                RaftLink leader = open(group, heartbeat(group))) {
            AppendEntriesRequestProto heartbeat = heartbeat(group);
            // No election ends without this lock.
            synchronized (PointerGroup.field(run, "division")) {
                run.standInPlaceOf("p1");
                assertThat(run.role()).isEqualTo("candidate");
            }

            leader.ask(withEntry(heartbeat.toBuilder().setLeaderTerm(1000).build()));

            assertThat(replies.take().getMatchIndex()).isEqualTo(START.index() + 1);
            assertThat(run.followedLeader()).isEqualTo("p1");
        }
    }

    /** Here two real members run, and the leader is kept from applying what it commits. */
    @Test
    void leaderPledgesACommitBeforeAFollowerHearsOfIt(@TempDir Path folder) throws Exception {
        try (PointerGroup group = new PointerGroup(folder, 3, PATIENT)) {
            Pledge pledge = new Pledge(group.proofs(0), 0, START.term(), START, List.of());
            try (RaftRun leader = run(group, 0, pledge);
                    RaftRun follower = run(group, 1, Pledge.unkept())) {
                leader.standInPlaceOf("p2");
                PointerGroup.await("it leads", leader::leads);
                UUID client = UUID.randomUUID();
                leader.submit(client, 1, Wire.entry(List.of())).join();
                long index = leader.map().position().index();

                synchronized (leader.map()) {
                    // The first is pledged as the leader begins to apply it, and the second is not.
                    var _ = leader.submit(client, 2, Wire.entry(List.of()));
                    var _ = leader.submit(client, 3, Wire.entry(List.of()));
                    PointerGroup.await(
                            "the follower has both",
                            () -> follower.map().position().index() == index + 2);

                    assertThat(Pledge.leftIn(group.proofs(0))
                                    .orElseThrow()
                                    .furthest()
                                    .index())
                            .isEqualTo(index + 2);
                }
            }
        }
    }

    /** Stands in for the lock of Ratis's log, and holds an append after its check of the term. */
    @SuppressWarnings("serial")
    private static final class HeldLog extends ReentrantReadWriteLock {
        final CompletableFuture<Boolean> reached = new CompletableFuture<>();
        final CompletableFuture<Boolean> opened = new CompletableFuture<>();

        static HeldLog of(RaftRun run) throws ReflectiveOperationException {
            Field division = RaftRun.class.getDeclaredField("division");
            Field lock = RaftLogBase.class.getDeclaredField("lock");
            AccessibleObject.setAccessible(new Field[] {division, lock}, true);
            HeldLog held = new HeldLog();
            lock.set(((RaftServer.Division) division.get(run)).getRaftLog(), held);
            return held;
        }

        @Override
        public WriteLock writeLock() {
            if (Thread.currentThread().getName().equals("raft-called")) {
                reached.complete(true);
                opened.join();
            }
            return super.writeLock();
        }
    }

    private static ServerSocket silentVoter(PointerGroup group, int member) throws IOException {
        return new ServerSocket(group.node(member).raftPort(), 1, InetAddress.getLoopbackAddress());
    }

    private static boolean waitsIn(String method) {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 1))
                .anyMatch(thread -> thread.getThreadState() == Thread.State.BLOCKED
                        && thread.getStackTrace()[0].getMethodName().equals(method));
    }

    private static RaftRun follower(PointerGroup group) throws IOException {
        return run(group, 0, Pledge.unkept());
    }

    private static RaftRun run(PointerGroup group, int member, Pledge pledge) throws IOException {
        Image image = new Image(START, new Changes(0, true, List.of()));
        return new RaftRun(
                group.cluster,
                group.node(member),
                group.network.sockets(),
                new MemberDisk(group.folder(member)).install(image),
                new Admission(
                        group.cluster.nodes().stream()
                                .map(node -> Admission.peer(node.id(), node.host() + ":" + node.raftPort()))
                                .toList(),
                        image),
                START.term(),
                pledge,
                () -> {});
    }

    private static AppendEntriesRequestProto heartbeat(PointerGroup group) {
        ByteString token =
                RaftGate.groupOf(group.cluster.secret(), START.groupId()).toByteString();
        RaftRpcRequestProto.Builder address = RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8("p1"))
                .setReplyId(ByteString.copyFromUtf8("p0"));
        address.getRaftGroupIdBuilder().setId(token);
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(address)
                .setLeaderTerm(START.term() + 1)
                .setLeaderCommit(START.index())
                .setPreviousLog(
                        TermIndexProto.newBuilder().setTerm(START.term()).setIndex(START.index()))
                .build();
    }

    private static AppendEntriesRequestProto withEntry(AppendEntriesRequestProto heartbeat) {
        return heartbeat.toBuilder()
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(heartbeat.getLeaderTerm())
                        .setIndex(START.index() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())
                                .setLogData(ByteString.copyFrom(Wire.entry(List.of())))))
                .build();
    }

    private RaftLink open(PointerGroup group, AppendEntriesRequestProto heartbeat) throws IOException {
        RaftLink link = group.linkTo(0);
        link.greet(heartbeat.getServerRequest().getRaftGroupId().getId());
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    replies.add(link.awaitAnswer(AppendEntriesReplyProto.class, 90_000));
                }
            } catch (IOException _) {
                // Fails whichever assertion is next.
                replies.add(AppendEntriesReplyProto.getDefaultInstance());
            }
        });
        return link;
    }
}
