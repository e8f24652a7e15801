package almanac.server.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Charges what an HTTP connection holds beside its admitted requests: requests that wait in a pipeline, HTTP/2 streams that
 * are answered but still open, their unread bodies, and a stranger's unsent replies. None of that can be refused with a
 * reply, which would only add to it, so a connection that finds no room is closed. State is the loop's.
 */
final class Backlog extends ChannelDuplexHandler {
    /** About what a chunk or a frame of a body holds beside its bytes. */
    static final int CHUNK_BYTES = 192;

    private static final AttributeKey<Backlog> KEY = AttributeKey.valueOf(Backlog.class, "backlog");

    /** Those that have shown no token share this. Their requests' checks have a share of their own. */
    private static final String STRANGERS = "(strangers' connections)";

    /** It is charged in steps of this much, so that a connection with a request or two never is. */
    private static final int STEP_BYTES = 16 << 10;

    /** A stranger's bytes are decoded this many at a time, since they may grow to thirty times their size. */
    private static final int SLICE_BYTES = 2 << 10;

    private static final int PART_OF_BUDGET_FOR_A_STRANGER = 4;
    private static final int HEAD_BYTES = 1 << 10;
    private static final int HEADER_BYTES = 64;

    private final Channel channel;
    private final Budget budget;
    private final long idleMillis;
    private final Map<Integer, Long> bytesByStream = new HashMap<>();
    private @Nullable Http2Connection http2;
    private Charge charge;
    private long heldBytes;
    private long unsentBytes;
    private long unreadFrames;
    private int requestsInHand;
    private boolean isRemoved;
    private boolean awaitsCheck;
    private boolean ofNode;
    private boolean isHttp1;
    private volatile boolean stranger = true;

    Backlog(Channel channel, Budget budget, long idleMillis) {
        this.channel = channel;
        this.budget = budget;
        this.idleMillis = idleMillis;
        charge = budget.open(STRANGERS);
        channel.attr(KEY).set(this);
        channel.pipeline().addFirst(this);
    }

    static Backlog of(HttpServerRequest request) {
        return requireNonNull(
                ((ConnectionBase) request.connection()).channel().attr(KEY).get());
    }

    /** About the memory of a request's head. */
    static long bytesOfHead(@Nullable String uri, Iterable<Map.Entry<String, String>> headers) {
        long bytes = (long) HEAD_BYTES + (uri == null ? 0 : uri.length());
        for (Map.Entry<String, String> header : headers) {
            bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
        }
        return bytes;
    }

    /** Whether no request on it has had a valid token. Any thread. */
    boolean isStranger() {
        return stranger;
    }

    /** No connection is upgraded, so this spares each read a search of the pipeline. */
    void speaksHttp1() {
        isHttp1 = true;
    }

    /** Another thread may get a late answer. */
    boolean isHttp1() {
        return isHttp1;
    }

    /** It is so before its requests hear of it. Any thread. */
    boolean isClosed() {
        return !channel.isOpen();
    }

    boolean isOfNode() {
        return ofNode;
    }

    /** The first valid token decides. The share is beside the payer's own, so that its overload still gets 429. */
    void belongsTo(String payer) {
        if (stranger && channel.isOpen()) {
            stranger = false;
            unsentBytes = 0;
            charge.close();
            charge = budget.open(Budget.connectionsOf(payer));
        }
    }

    /** Nodes bound their own calls. */
    void belongsToNode() {
        if (stranger && channel.isOpen()) {
            stranger = false;
            ofNode = true;
            channel.pipeline().remove(this);
        }
    }

    /** A negative amount gives back. The charge follows after each read and each flush. */
    void hold(long bytes) {
        heldBytes += bytes;
    }

    /** An HTTP/2 stream stays until its client has both read the reply and ended the request. */
    void holdWhileOpen(HttpServerRequest request) {
        Http2Connection connection = request.version() == HttpVersion.HTTP_2 ? http2() : null;
        if (connection != null && connection.stream((int) request.streamId()) != null) {
            long bytes = bytesOfHead(request.uri(), request.headers());
            bytesByStream.put((int) request.streamId(), bytes);
            hold(bytes);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        while (stranger && channel.isOpen() && bytes.readableBytes() > SLICE_BYTES) {
            pass(context, bytes.readRetainedSlice(SLICE_BYTES));
        }
        if (channel.isOpen()) {
            pass(context, bytes);
        } else {
            bytes.release();
        }
    }

    /** Until it has ended, it keeps all that its connection has read, even if that is closed. */
    void requestBegan() {
        requestsInHand++;
    }

    void requestEnded() {
        requestsInHand--;
        closeIfFree();
    }

    /** No sooner is its memory free. A loop reads from all its other connections between a close and this. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        isRemoved = true;
        closeIfFree();
    }

    private void closeIfFree() {
        if (isRemoved && requestsInHand == 0) {
            charge.close();
        }
    }

    private void pass(ChannelHandlerContext context, ByteBuf bytes) {
        int received = bytes.readableBytes();
        long unreadBefore = unreadBytes();
        context.fireChannelRead(bytes);
        long kept = unreadBytes() - unreadBefore;
        if (kept > 0) {
            // What else came may all be the heads of frames, which have at least a byte each.
            unreadFrames += Math.clamp((received - kept) / FRAME_HEADER_LENGTH, 0, kept);
        }
        settle();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        unsentBytes = stranger && unsent != null ? unsent.totalPendingWriteBytes() : 0;
        settle();
    }

    private @Nullable Http2Connection http2() {
        Http2ConnectionHandler handler =
                http2 == null && !isHttp1 ? channel.pipeline().get(Http2ConnectionHandler.class) : null;
        if (handler != null) {
            http2 = handler.connection();
            http2.addListener(new Http2ConnectionAdapter() {
                @Override
                public void onStreamClosed(Http2Stream stream) {
                    Long bytes = bytesByStream.remove(stream.id());
                    hold(bytes == null ? 0 : -bytes);
                }
            });
        }
        return http2;
    }

    /** Of HTTP/2 bodies, such as one that is paused while its token is checked. */
    private long unreadBytes() {
        Http2Connection connection = http2();
        return connection == null
                ? 0
                : connection.local().flowController().unconsumedBytes(connection.connectionStream());
    }

    /** Brings the charge up to date, or closes the connection. */
    void settle() {
        if (isRemoved) {
            return;
        }
        long unreadBytes = unreadBytes();
        // A tenant's body flows while it is counted, so its frames would only add up.
        unreadFrames = stranger && unreadBytes > 0 ? unreadFrames : 0;
        long bytes = (heldBytes + unsentBytes + unreadBytes + CHUNK_BYTES * unreadFrames) / STEP_BYTES * STEP_BYTES;
        long more = bytes - charge.bytes();
        if (more < 0) {
            charge.giveBack(-more);
        } else if (more > 0 && channel.isOpen()) {
            if ((stranger && bytes > budget.bytes() / PART_OF_BUDGET_FOR_A_STRANGER) || !charge.tryAdd(more)) {
                drop();
            } else if (stranger && !awaitsCheck) {
                awaitsCheck = true;
                channel.eventLoop().schedule(this::dropIfStillCharged, idleMillis, TimeUnit.MILLISECONDS);
            }
        }
    }

    /** Otherwise a few that never read would keep the strangers' share for good. */
    private void dropIfStillCharged() {
        awaitsCheck = false;
        if (stranger && charge.bytes() > 0) {
            drop();
        }
    }

    /** Past the handlers of Vert.x and TLS, whose close waits for the client to read. */
    private void drop() {
        channel.pipeline().firstContext().close();
    }
}
