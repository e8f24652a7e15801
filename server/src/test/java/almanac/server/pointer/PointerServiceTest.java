package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.swap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.engine.port.PointerStore.SwapResult.Applied;
import almanac.engine.port.PointerStore.SwapResult.Conflict;
import almanac.server.net.PeerNetwork;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.GroupListRequestProto;
import org.apache.ratis.proto.RaftProtos.GroupManagementRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointerServiceTest {
    private static PointerGroup group;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        group = PointerGroup.started(folder, 1, Map.of("pointer_feed_bytes", "20000"));
    }

    @AfterAll
    static void stop() {
        group.close();
    }

    @Test
    void concurrentCallsEachGetTheirOwnResults() {
        long before = group.store.barrier().join();
        List<CompletableFuture<List<SwapResult>>> calls = IntStream.range(0, 500)
                .mapToObj(call -> group.store.swap(List.of(swap("k" + call, 0, "first"), swap("k" + call, 0, "late"))))
                .toList();
        PointerGroup.Mirror mirror = group.new Mirror();
        calls.forEach(CompletableFuture::join);
        long after = group.store.barrier().join();
        PointerGroup.await("the mirror catches up", () -> mirror.catchUp(after));

        assertThat(mirror.revision).isEqualTo(before + 500);
        for (int call = 0; call < calls.size(); call++) {
            long generation = mirror.entries.get("k" + call).generation();
            assertThat(calls.get(call).join()).containsExactly(new Applied(generation), new Conflict(generation));
        }
        assertThat(group.store.changesAfter(0).join().complete()).isTrue();
        assertThat(group.store.changesAfter(before + 499).join().changes()).hasSize(1);
        assertThat(group.store.changesAfter(before + 777).join().revision()).isEqualTo(before + 777);
    }

    @Test
    void callLargerThanALogEntryAppliesInOrder() {
        long before = group.store.barrier().join();
        String value = "x".repeat(256 << 10);
        List<Swap> swaps = IntStream.range(0, 70)
                .mapToObj(last -> swap("large", last == 0 ? 0 : before + last, value))
                .toList();
        assertThat(group.store.swap(swaps).join()).hasSize(70).endsWith(new Applied(before + 70));
    }

    @Test
    void resentEntryAppliesOnceAndMalformedEntryIsRefused() {
        long before = group.store.barrier().join();
        String uri = Wire.ENTRY + "?client=" + new UUID(1, 2) + "&call=";
        byte[] entry = Wire.entry(List.of(Wire.swaps(List.of(swap("key", 0, "value")))));
        try (MemberCalls calls = new MemberCalls(group.network)) {
            assertThatThrownBy(() -> post(calls, uri + 1, new byte[] {1, 9, 9})).hasMessageContaining("400");
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(Wire.readOutcome(post(calls, uri + 2, entry)).results())
                        .containsExactly(new Applied(before + 1));
            }
        }
    }

    @Test
    void bothPortsRefuseCallersWithoutTheSecret() throws IOException {
        long groupId;
        try (MemberCalls stranger = new MemberCalls(new PeerNetwork("wrong"));
                MemberCalls node = new MemberCalls(group.network)) {
            assertThatThrownBy(() -> post(stranger, Wire.IMAGE, MemberCalls.EMPTY))
                    .hasMessageContaining("401");
            groupId = Report.read(post(node, Wire.REPORT, MemberCalls.EMPTY))
                    .position()
                    .groupId();
        }
        String secret = group.cluster.secret();
        assertThat(ask(secret, groupId, vote(secret, groupId, "p0")).getTerm()).isPositive();
        assertRefused("wrong", groupId, vote("wrong", groupId, "p0"));
        assertRefused("wrong", groupId, vote(secret, groupId, "p0"));
        assertRefused(secret, groupId, vote("wrong", groupId, "p0"));
        assertRefused(secret, groupId, vote(secret, groupId, "p1"));
        assertRefused(secret, groupId, GroupListRequestProto.getDefaultInstance());
        assertRefused(secret, groupId, GroupManagementRequestProto.getDefaultInstance());
    }

    @Test
    void raftPortKeepsOnlySoManySilentStrangers() throws IOException {
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() <= RaftPort.MOST_STRANGERS) {
                strangers.add(new Socket(
                        InetAddress.getLoopbackAddress(), group.node(0).raftPort()));
            }
            // Less than the time that each has for its greeting.
            strangers.getFirst().setSoTimeout(50_000);
            assertThat(strangers.getFirst().getInputStream().read()).isNegative();

            try (MemberCalls node = new MemberCalls(group.network)) {
                long groupId = Report.read(post(node, Wire.REPORT, MemberCalls.EMPTY))
                        .position()
                        .groupId();
                String secret = group.cluster.secret();
                assertThat(ask(secret, groupId, vote(secret, groupId, "p0")).getTerm())
                        .isPositive();
            }
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    private void assertRefused(String secret, long groupId, Message request) {
        assertThatThrownBy(() -> ask(secret, groupId, request))
                .isInstanceOfAny(EOFException.class, SocketException.class)
                .isNotInstanceOf(ConnectException.class);
    }

    private RequestVoteReplyProto ask(String secret, long groupId, Message request) throws IOException {
        ByteString token = RaftGate.groupOf(secret, groupId).toByteString();
        try (RaftLink link = group.linkTo(0)) {
            link.greet(token);
            link.ask(request);
            return link.awaitAnswer(RequestVoteReplyProto.class, 60_000);
        }
    }

    private byte[] post(MemberCalls calls, String uri, byte[] body) {
        return group.post(calls, 0, uri, body);
    }

    private static RequestVoteRequestProto vote(String secret, long groupId, String addressee) {
        return RequestVoteRequestProto.newBuilder()
                .setPreVote(true)
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("p0"))
                        .setReplyId(ByteString.copyFromUtf8(addressee))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGate.groupOf(secret, groupId).toByteString())))
                .build();
    }
}
