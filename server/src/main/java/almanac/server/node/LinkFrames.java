package almanac.server.node;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link between two nodes' event loops. Each frame is a length, a call's number and a message, and replies come in
 * any order. What a loop writes in one turn leaves together. It belongs to the channel's loop.
 */
@SuppressWarnings("ByteBufferBackingArray") // A message is the start of its array.
abstract class LinkFrames extends ByteToMessageDecoder {
    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf unsent;
    private final Runnable flush = this::flush;

    /** The message that is arriving, up to where it has. */
    private @Nullable ByteBuffer arriving;

    private int arrivingNumber;

    abstract void received(int number, byte[] message);

    /** Where a message of that length is gathered. */
    byte[] arrayFor(int length) {
        return new byte[length];
    }

    /** Whether to go on with the frames that have come. */
    boolean takesMore() {
        return true;
    }

    /** It reads ahead of Vert.x's own handler, which would copy and queue each buffer. */
    final void takeOver(HttpConnection connection) {
        ChannelPipeline pipeline = ((ConnectionBase) connection).channel().pipeline();
        pipeline.addBefore(pipeline.lastContext().name(), "link", this);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    final boolean isConnected() {
        return context != null;
    }

    final int unsentBytes() {
        return unsent == null ? 0 : unsent.readableBytes();
    }

    /** Only once it is connected. It copies the message, which is the start of an array. */
    final void write(int number, ByteBuffer message) {
        ChannelHandlerContext link = requireNonNull(context);
        if (unsent == null) {
            unsent = link.alloc().ioBuffer(1024 + message.limit());
            link.executor().execute(flush);
        }
        unsent.writeInt(message.limit()).writeInt(number).writeBytes(message.array(), 0, message.limit());
        // The next would have the buffer grow, which copies it.
        if (message.limit() > Limits.LIGHT_BYTES) {
            flush();
        }
    }

    final void flush() {
        ByteBuf frames = unsent;
        unsent = null;
        if (frames != null && context != null) {
            var _ = context.writeAndFlush(frames, context.voidPromise());
        }
    }

    /** Past the handlers of Vert.x and TLS, whose close waits for the other side to read. */
    final void close() {
        ChannelHandlerContext first =
                context == null ? null : context.pipeline().firstContext();
        if (first != null) {
            var _ = first.close();
        }
    }

    @Override
    protected final void decode(ChannelHandlerContext ignored, ByteBuf in, List<Object> out) {
        while (arriving != null || (in.readableBytes() >= HEAD_BYTES && takesMore())) {
            ByteBuffer message = arriving == null ? begin(in) : arriving;
            int bytes = Math.min(in.readableBytes(), message.remaining());
            in.readBytes(message.array(), message.position(), bytes);
            if (message.position(message.position() + bytes).hasRemaining()) {
                arriving = message;
                return;
            }
            arriving = null;
            received(arrivingNumber, message.array());
        }
    }

    private ByteBuffer begin(ByteBuf in) {
        int length = in.readInt();
        arrivingNumber = in.readInt();
        return ByteBuffer.wrap(arrayFor(length), 0, length);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext ignored, Throwable broken) {
        close();
    }
}
