package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.PointerStore.Changes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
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

    private final BlockingQueue<AppendEntriesReplyProto> replies = new LinkedBlockingQueue<>();

    @Test
    void resentEntryIsAcknowledgedOnlyOnceItIsSynced(@TempDir Path folder) throws IOException, InterruptedException {
        CompletableFuture<Boolean> disk = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER_STARTS, (_, _, _) -> disk.join());
        Image image = new Image(START, new Changes(0, true, List.of()));
        try (PointerGroup group = new PointerGroup(folder, 3, Map.of("pointer_election_millis", "60000"));
                RaftRun _ = new RaftRun(
                        group.cluster,
                        group.node(0),
                        group.network.sockets(),
                        new MemberDisk(group.folder(0)).install(image),
                        new Admission(
                                group.cluster.nodes().stream()
                                        .map(node -> Admission.peer(node.id(), node.host() + ":" + node.raftPort()))
                                        .toList(),
                                image),
                        START.term(),
                        Pledge.unkept(),
                        () -> {})) {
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
