package almanac.server.node;

import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.netty.channel.EventLoop;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Each event loop's {@link CallingLink}s, so that a call and its reply never leave the loop that wants them. Any thread. */
final class LoopLinks {
    private record OfLoop(ContextInternal context, Map<String, CallingLink> links) {}

    private final PeerNetwork network;
    private final boolean isBulk;

    /** For the calls of threads that are no event loops. */
    private final ContextInternal spare;

    private final Map<EventLoop, OfLoop> loops = new ConcurrentHashMap<>();

    LoopLinks(PeerNetwork network, Context spare, boolean isBulk) {
        this.isBulk = isBulk;
        this.network = network;
        this.spare = (ContextInternal) spare;
    }

    void send(NodeConfig node, ByteBuffer message, long timeoutMillis, CompletableFuture<byte[]> reply) {
        EventLoop loop = TaskScheduler.currentLoop();
        if (loop == null) {
            spare.nettyEventLoop().execute(() -> send(node, message, timeoutMillis, reply));
            return;
        }
        OfLoop own = loops.get(loop);
        if (own == null) {
            own = new OfLoop(spare.owner().contextBuilder().withEventLoop(loop).build(), new HashMap<>());
            loops.put(loop, own);
        }
        CallingLink link = own.links().get(node.id());
        if (link == null || !link.leadsTo(node)) {
            link = new CallingLink(node, network, own.context(), isBulk);
            CallingLink former = own.links().put(node.id(), link);
            if (former != null) {
                former.fail();
            }
        }
        link.send(message, timeoutMillis, reply);
    }
}
