package almanac.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.store.StoreCluster;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoopLinksTest {
    private static final long PATIENT_MILLIS = 60_000;

    private final int port = StoreCluster.freePort();
    private final NodeConfig node = new NodeConfig(
            "peer", List.of(Role.SERVE), URI.create("http://127.0.0.1:" + port), "peer", null, null, null, null, null);
    private final PeerNetwork answering = new PeerNetwork("secret");
    private final PeerNetwork calling = new PeerNetwork("secret");
    private final Vertx servers = PeerNetwork.eventLoops(1);
    private final Vertx spare = PeerNetwork.eventLoops(1);
    private final Vertx callers = PeerNetwork.eventLoops(1);
    private final LoopLinks links = new LoopLinks(calling, spare.getOrCreateContext(), /* isBulk= */ false);

    @AfterEach
    void stop() {
        List.of(servers, spare, callers).forEach(PeerNetwork::close);
    }

    @Test
    void aSlowReplyHoldsUpNoOtherAndEachComesOnTheLoopThatAsked() {
        CompletableFuture<byte[]> slow = new CompletableFuture<>();
        listen(message -> message[0] == 1 ? slow : completedFuture(message));
        Context loop = callers.getOrCreateContext();
        CompletableFuture<CompletableFuture<byte[]>> first = new CompletableFuture<>();
        CompletableFuture<Boolean> isOnSameThread = new CompletableFuture<>();
        loop.runOnContext(_ -> {
            Thread asker = Thread.currentThread();
            first.complete(send(1, PATIENT_MILLIS));
            send(2, PATIENT_MILLIS).thenRun(() -> isOnSameThread.complete(asker.equals(Thread.currentThread())));
        });

        assertThat(isOnSameThread.join()).isTrue();
        assertThat(first.join()).isNotDone();
        slow.complete(new byte[] {7});
        assertThat(first.join().join()).containsExactly(7);
    }

    @Test
    void repliesThatFillTheSocketAllArrive() {
        listen(message -> {
            byte[] reply = new byte[200_000];
            Arrays.fill(reply, message[0]);
            return completedFuture(reply);
        });
        List<CompletableFuture<Byte>> replies = new ArrayList<>();
        for (int call = 0; call < 1000; call++) {
            replies.add(send(call, PATIENT_MILLIS).thenApply(reply -> reply[199_999]));
        }

        for (int call = 0; call < 1000; call++) {
            assertThat(replies.get(call).join()).isEqualTo((byte) call);
        }
    }

    @Test
    void bulkMessagesArriveWholeAndStaySoUntilTheirReplies() {
        int calls = 200;
        BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();
        listen(message -> {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            answers.add(() -> reply.complete(
                    Arrays.copyOf(message, ByteBuffer.wrap(message).getInt())));
            // Each is answered only after later ones have come, which must not have got its array.
            while (answers.size() > (message[Integer.BYTES] == 0 ? 0 : 3)) {
                answers.remove().run();
            }
            return reply;
        });
        LoopLinks bulk = new LoopLinks(calling, spare.getOrCreateContext(), /* isBulk= */ true);
        Random dice = new Random(1);
        List<CompletableFuture<Boolean>> areEchoes = new ArrayList<>();
        for (int call = calls - 1; call >= 0; call--) {
            byte[] array = new byte[310_000];
            dice.nextBytes(array);
            int length = dice.nextBoolean() ? dice.nextInt(5, 20) : dice.nextInt(295_000, 305_000);
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            bulk.send(
                    node,
                    ByteBuffer.wrap(array, 0, length).putInt(0, length).put(Integer.BYTES, (byte) call),
                    PATIENT_MILLIS,
                    reply);
            areEchoes.add(reply.thenApply(echo -> Arrays.equals(echo, 0, echo.length, array, 0, length)));
        }

        assertThat(areEchoes).allMatch(CompletableFuture::join);
    }

    @Test
    void anIdleBulkLinkIsClosedAndTheNextCallOpensAnother() {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        servers.createHttpServer(answering.serverOptions("127.0.0.1", port))
                .requestHandler(request -> {
                    ((ConnectionBase) request.connection())
                            .channel()
                            .closeFuture()
                            .addListener(_ -> closed.complete(null));
                    AnsweringLink.serve(request, answering, message -> completedFuture(new byte[] {message[0]}));
                })
                .listen()
                .await();
        LoopLinks bulk = new LoopLinks(calling, spare.getOrCreateContext(), /* isBulk= */ true);
        for (int night = 0; night < 2; night++) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            bulk.send(node, ByteBuffer.wrap(new byte[] {7}), PATIENT_MILLIS, reply);
            assertThat(reply.join()).containsExactly(7);
            assertThat(closed).succeedsWithin(Duration.ofMillis(PATIENT_MILLIS));
        }
    }

    @Test
    void callsFailWhileTheNodeIsDownOrSilentAndThenGoThrough() {
        assertFails(send(2, PATIENT_MILLIS));
        listen(message -> message[0] == 1 ? new CompletableFuture<>() : completedFuture(message));
        assertFails(send(1, 300));

        assertThat(send(2, PATIENT_MILLIS).join()).containsExactly(2);
    }

    @Test
    void aSecretThatIsTakenBackEndsTheLinksThatItOpened() {
        listen(CompletableFuture::completedFuture);
        assertThat(send(2, PATIENT_MILLIS).join()).containsExactly(2);

        answering.useSecrets(List.of("next"));
        assertFails(send(2, PATIENT_MILLIS));
        assertFails(send(2, PATIENT_MILLIS));

        calling.useSecrets(List.of("next"));
        assertThat(send(2, PATIENT_MILLIS).join()).containsExactly(2);
    }

    private void listen(Function<byte[], CompletableFuture<byte[]>> answer) {
        servers.createHttpServer(answering.serverOptions("127.0.0.1", port))
                .requestHandler(request -> AnsweringLink.serve(request, answering, answer))
                .listen()
                .await();
    }

    private CompletableFuture<byte[]> send(int message, long timeoutMillis) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        links.send(node, ByteBuffer.wrap(new byte[] {(byte) message}), timeoutMillis, reply);
        return reply;
    }

    private static void assertFails(CompletableFuture<byte[]> reply) {
        assertThat(reply.handle((_, failure) -> failure).join()).hasMessageContaining("doesn't answer");
    }
}
