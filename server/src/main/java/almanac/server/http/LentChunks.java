package almanac.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Spares the event loop Vert.x's copy of each large chunk of an HTTP/1 body. Vert.x gets a ticket in the chunk's place, so
 * that order, pausing and the end stay its business. State is the loop's.
 */
final class LentChunks extends ChannelInboundHandlerAdapter {
    /** A smaller chunk would keep a pooled buffer of many times its size. */
    private static final int LEAST_BYTES = 64 << 10;

    private static final ByteBuf TICKET = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[1]));

    private final Deque<ByteBuf> lent = new ArrayDeque<>();
    private boolean closed;

    /** Takes the rest of the request's body, unless another request has already followed it. */
    LentChunks(HttpServerRequest request) {
        if (request.connection() instanceof ConnectionBase connection) {
            ChannelPipeline pipeline = connection.channel().pipeline();
            Http1Guard guard = pipeline.get(Http1Guard.class);
            if (guard != null && guard.isInBodyOfOnlyRequest()) {
                pipeline.addAfter(pipeline.context(guard).name(), null, this);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (closed || message instanceof LastHttpContent || !(message instanceof HttpContent content)) {
            context.pipeline().remove(this);
            context.fireChannelRead(message);
        } else if (content.content().readableBytes() < LEAST_BYTES) {
            context.fireChannelRead(message);
        } else {
            lent.add(content.content());
            context.fireChannelRead(new DefaultHttpContent(TICKET));
        }
    }

    /** The bytes that a chunk from Vert.x stands for. The caller releases them. */
    @SuppressWarnings("ReferenceEquality") // A ticket is told from a chunk of one zero by its identity.
    ByteBuf redeem(Buffer chunk) {
        ByteBuf bytes = ((BufferInternal) chunk).unwrap();
        return bytes == TICKET ? lent.remove() : bytes;
    }

    /** No chunk may be redeemed after this. */
    void close() {
        closed = true;
        lent.forEach(ByteBuf::release);
        lent.clear();
    }
}
