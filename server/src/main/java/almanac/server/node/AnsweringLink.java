package almanac.server.node;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.format.bytes.Spares;
import almanac.server.net.PeerNetwork;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The end of a {@link CallingLink} at the node that is asked. It reads no more calls while its replies aren't being read. */
final class AnsweringLink extends LinkFrames {
    /** Replies that took a task can't be held back, so a node that leaves this much unread loses its link. */
    private static final long MOST_UNREAD_BYTES = 16 << 20;

    private final HttpServerRequest opening;
    private final PeerNetwork network;
    private final Function<byte[], CompletableFuture<byte[]>> answer;
    private final Channel channel;
    private final boolean isBulk;

    private AnsweringLink(
            HttpServerRequest opening, PeerNetwork network, Function<byte[], CompletableFuture<byte[]>> answer) {
        this.opening = opening;
        this.network = network;
        this.answer = answer;
        this.channel = ((ConnectionBase) opening.connection()).channel();
        this.isBulk = Boolean.parseBoolean(opening.getHeader(CallingLink.BULK_HEADER));
    }

    static void serve(
            HttpServerRequest request, PeerNetwork network, Function<byte[], CompletableFuture<byte[]>> answer) {
        if (network.isFromNode(request)) {
            AnsweringLink link = new AnsweringLink(request, network, answer);
            request.toNetSocket().onSuccess(_ -> link.takeOver(request.connection()));
        } else {
            request.response().setStatusCode(ErrorCode.UNAUTHORIZED.status()).end();
        }
    }

    @Override
    byte[] arrayFor(int length) {
        return isBulk ? Spares.take(length) : super.arrayFor(length);
    }

    @Override
    void received(int number, byte[] message) {
        CompletableFuture<byte[]> answered = answer.apply(message);
        if (isBulk) {
            // A handler that has failed may have left work behind.
            var _ = answered.thenRun(() -> Spares.give(message));
        }
        CompletableFuture<byte[]> reply = answered.exceptionally(_ -> CallingLink.FAILED);
        if (reply.isDone()) {
            write(number, ByteBuffer.wrap(reply.resultNow()));
        } else {
            var _ = reply.thenAcceptAsync(bytes -> writeLate(number, bytes), channel.eventLoop());
        }
    }

    @Override
    boolean takesMore() {
        if (unsentBytes() > Limits.LIGHT_BYTES) {
            flush();
        }
        return channel.isWritable();
    }

    /** The secret with which it was opened may since have been taken back. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        if (network.isFromNode(opening)) {
            flush();
        } else {
            close();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.config().setAutoRead(channel.isWritable());
        if (channel.isWritable()) {
            channel.eventLoop().execute(() -> takeWaitingCalls(context));
        }
    }

    private void takeWaitingCalls(ChannelHandlerContext context) {
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception broken) {
            close();
        }
    }

    private void writeLate(int number, byte[] reply) {
        if (channel.bytesBeforeWritable() + unsentBytes() > MOST_UNREAD_BYTES) {
            close();
        } else {
            write(number, ByteBuffer.wrap(reply));
        }
    }
}
