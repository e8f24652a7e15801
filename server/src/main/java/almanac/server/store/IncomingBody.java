package almanac.server.store;

import almanac.server.disk.Seal;
import almanac.server.net.PeerNetwork;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * A large HTTP body, for a worker thread to read. Vert.x would copy every chunk to the heap, which makes gigabytes of
 * garbage a second, so this takes Netty's pooled buffers just before they reach it. The socket is read only while few
 * bytes wait.
 */
final class IncomingBody extends ChannelInboundHandlerAdapter implements Seal.Source, AutoCloseable {
    static final int CHUNK_BYTES = 512 << 10;
    private static final int MAX_WAITING_BYTES = 2 << 20;
    private static final int CHECK_MILLIS = 50;

    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>();
    private final ChannelHandlerContext vertxHandler;
    private final LongPredicate givesUpAfterMillis;
    private int waitingBytes;
    private boolean ended;
    private boolean closed;

    /** Takes the connection's next body. Call it on the connection's event loop, before any of that body is read. */
    IncomingBody(HttpConnection connection, LongPredicate givesUpAfterMillis) {
        this.vertxHandler = ((ConnectionBase) connection).channelHandlerContext();
        this.givesUpAfterMillis = givesUpAfterMillis;
        vertxHandler.pipeline().addBefore(vertxHandler.name(), null, this);
    }

    /** Call it on every new connection that may carry such a body. */
    static HttpConnection prepare(HttpConnection connection) {
        PeerNetwork.allowLargeReads(((ConnectionBase) connection).channel(), CHUNK_BYTES);
        return connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof HttpContent content)) {
            context.fireChannelRead(message);
            return;
        }
        boolean last = content instanceof LastHttpContent;
        add(content.content(), last);
        if (last) {
            context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
            context.pipeline().remove(this);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        synchronized (this) {
            ended = true;
            notifyAll();
        }
        context.fireChannelInactive();
    }

    @Override
    public void fill(ByteBuffer buffer) throws IOException {
        int limit = buffer.limit();
        while (buffer.position() < limit) {
            ByteBuf chunk = next();
            int length = Math.min(chunk.readableBytes(), limit - buffer.position());
            chunk.readBytes(buffer.limit(buffer.position() + length));
            consumed(chunk, length);
        }
    }

    /** Drops the rest of the body as it arrives. */
    @Override
    public synchronized void close() {
        closed = true;
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        waitingBytes = 0;
        resumeReading();
    }

    /** Closes the connection if more of the body is still to come. */
    synchronized void abort() {
        if (!ended) {
            vertxHandler.close();
        }
        close();
    }

    private synchronized void add(ByteBuf chunk, boolean last) {
        if (closed || !chunk.isReadable()) {
            chunk.release();
        } else {
            chunks.add(chunk);
            waitingBytes += chunk.readableBytes();
        }
        ended |= last;
        vertxHandler.channel().config().setAutoRead(ended || waitingBytes < MAX_WAITING_BYTES);
        notifyAll();
    }

    private synchronized ByteBuf next() throws IOException {
        long start = System.nanoTime();
        while (chunks.isEmpty()) {
            if (ended) {
                throw new EOFException("the connection closed in the middle of an object");
            }
            if (givesUpAfterMillis.test((System.nanoTime() - start) / 1_000_000)) {
                abort();
                throw new IOException("the other node stopped sending");
            }
            try {
                wait(CHECK_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        return chunks.getFirst();
    }

    private synchronized void consumed(ByteBuf chunk, int length) {
        if (!chunk.isReadable()) {
            chunks.removeFirst().release();
        }
        boolean wasHigh = waitingBytes > MAX_WAITING_BYTES / 2;
        waitingBytes -= length;
        if (wasHigh && waitingBytes <= MAX_WAITING_BYTES / 2) {
            resumeReading();
        }
    }

    /** On the event loop, like every other change of this switch, so that none overtakes another. */
    private void resumeReading() {
        if (!ended && !vertxHandler.executor().isShuttingDown()) {
            vertxHandler.executor().execute(this::resumeIfLow);
        }
    }

    private synchronized void resumeIfLow() {
        if (!ended && waitingBytes < MAX_WAITING_BYTES) {
            vertxHandler.channel().config().setAutoRead(true);
        }
    }
}
