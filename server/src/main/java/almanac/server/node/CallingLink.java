package almanac.server.node;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.Peers;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.internal.ContextInternal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's own connection to another node, for small and frequent calls or else for bulk ones. It begins as a request to that node's HTTP
 * port, which checks who is calling. Once it has failed it stays so, and another takes its place. It belongs to its loop.
 */
final class CallingLink extends LinkFrames {
    static final String PATH = "/internal/link";

    /** If it is true, the link carries only what {@link Peers#sendBulk} sends. A node that ignores it just makes more garbage. */
    static final String BULK_HEADER = "almanac-bulk-calls";

    /** The reply to a call that the other node couldn't handle. */
    static final byte[] FAILED = {};

    private static final long CHECK_MILLIS = 50;

    /** A bulk link is closed once it has been idle for this long. By the next night a firewall may have forgotten it, unseen. */
    private static final long BULK_IDLE_MILLIS = 2000;

    private record Pending(ByteBuffer message, long endNanos, CompletableFuture<byte[]> reply) {}

    private final NodeConfig node;
    private final ContextInternal loop;
    private final HttpClient client;
    private final boolean isBulk;
    private final Map<Integer, Pending> pending = new HashMap<>();
    private int lastNumber;
    private long heardAtNanos;
    private boolean isChecking;
    private boolean hasFailed;

    CallingLink(NodeConfig node, PeerNetwork network, ContextInternal loop, boolean isBulk) {
        this.node = node;
        this.loop = loop;
        this.isBulk = isBulk;
        this.client = loop.owner().createHttpClient(network.clientOptions());
        loop.runOnContext(_ -> network.open(
                        client,
                        network.request(
                                        HttpMethod.CONNECT,
                                        node.host(),
                                        node.url().getPort(),
                                        PATH)
                                .putHeader(BULK_HEADER, Boolean.toString(isBulk)))
                .compose(request -> request.exceptionHandler(_ -> {}).connect())
                .expecting(HttpResponseExpectation.SC_OK)
                .onSuccess(response -> {
                    response.netSocket().exceptionHandler(_ -> {});
                    takeOver(response.request().connection());
                    pending.forEach((number, call) -> write(number, call.message()));
                })
                .onFailure(_ -> fail()));
    }

    boolean leadsTo(NodeConfig wanted) {
        return !hasFailed && node.equals(wanted);
    }

    void send(ByteBuffer message, long timeoutMillis, CompletableFuture<byte[]> reply) {
        long now = System.nanoTime();
        pending.put(++lastNumber, new Pending(message, now + TimeUnit.MILLISECONDS.toNanos(timeoutMillis), reply));
        if (isConnected()) {
            write(lastNumber, message);
        }
        if (!isChecking) {
            heardAtNanos = now;
            checkSoon();
        }
    }

    @Override
    void received(int number, byte[] message) {
        heardAtNanos = System.nanoTime();
        Pending call = pending.remove(number);
        if (call != null && message.length == 0) {
            refuse(List.of(call));
        } else if (call != null) {
            call.reply().complete(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        fail();
    }

    void fail() {
        hasFailed = true;
        close();
        var _ = client.close();
        List<Pending> calls = new ArrayList<>(pending.values());
        pending.clear();
        refuse(calls);
    }

    private void checkSoon() {
        isChecking = true;
        var _ = loop.nettyEventLoop().schedule(this::check, CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** After a cut, TCP can take minutes to recover. So a link that lets a call run out, and has said nothing for as long, is given up. */
    private void check() {
        long now = System.nanoTime();
        List<Pending> late = new ArrayList<>();
        pending.values().removeIf(call -> call.endNanos() - now <= 0 && late.add(call));
        if (!late.isEmpty() && now - heardAtNanos > TimeUnit.MILLISECONDS.toNanos(4 * CHECK_MILLIS)) {
            fail();
        }
        if (isBulk && pending.isEmpty() && now - heardAtNanos > TimeUnit.MILLISECONDS.toNanos(BULK_IDLE_MILLIS)) {
            fail();
        }
        isChecking = false;
        if (!pending.isEmpty() || (isBulk && !hasFailed)) {
            checkSoon();
        }
        refuse(late);
    }

    private void refuse(List<Pending> calls) {
        calls.forEach(call -> call.reply()
                .completeExceptionally(
                        ErrorCode.UNAVAILABLE.because("Node " + node.id() + " doesn't answer. Try again.")));
    }
}
