package almanac.server.http;

import almanac.engine.admit.Budget;
import almanac.server.disk.Rounds;
import almanac.server.net.IdleConnections;
import almanac.server.net.PeerNetwork;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.impl.tcp.Http1xOrH2CHandler;
import io.vertx.core.http.impl.tcp.TcpHttpServer;
import io.vertx.core.internal.http.HttpServerInternal;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.impl.tcp.NetServerImpl;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Does for an HTTP/1 connection what Vert.x has no option for. It declines offers to upgrade to HTTP/2,
 * which java.net.http makes by default: Vert.x reads the body of such a request without back-pressure. And it closes a
 * connection whose client goes long without sending a whole request head, however its bytes trickle, or without reading
 * its reply. One that waits for the node stays open. It also tells the {@link Backlog} of pipelined requests.
 */
final class Http1Guard extends ChannelDuplexHandler {
    private final java.util.concurrent.Future<?> idleCheck;
    private final Backlog backlog;

    /** The sizes of the requests that wait behind the one in hand. Vert.x decodes all that one read brings. */
    private final Deque<Long> waitingBytes = new ArrayDeque<>(0);

    /** Those of the body in hand, which is paused while its token is checked. One read may bring tens of thousands. */
    private long chunksInCheck;

    /** That of the request whose body is arriving. */
    private @Nullable HttpRequest head;

    private int unanswered;
    private boolean inBody;
    private boolean used;
    private boolean isMalformed;
    private long unsentBytes;

    private Http1Guard(ChannelPipeline pipeline, long idleMillis, Budget budget) {
        backlog = new Backlog(pipeline.channel(), budget, idleMillis);
        idleCheck = Rounds.repeat(
                pipeline.channel().eventLoop(), "close an idle connection", idleMillis, () -> closeIfIdle(pipeline));
        pipeline.channel().closeFuture().addListener(_ -> idleCheck.cancel(false));
    }

    /**
     * Serves {@code server}'s handlers on the port that {@code options} names. Vert.x shows a connection only after its
     * first request, too late for a guard, so a plain TCP server accepts it and hands it to the HTTP server's own set-up.
     * That exists only once the HTTP server has listened, which it does for an instant on a spare port.
     */
    static Future<?> listen(
            Vertx vertx,
            HttpServer server,
            HttpServerOptions options,
            long idleMillis,
            IdleConnections idle,
            Budget budget) {
        return server.listen(0, "127.0.0.1").compose(_ -> {
            TcpHttpServer unwrapped = (TcpHttpServer) ((HttpServerInternal) server).unwrap();
            Handler<NetSocket> setUpHttp = ((NetServerImpl) unwrapped.tcpServer()).connectHandler();
            return server.close()
                    .compose(_ -> vertx.createNetServer(new NetServerOptions(options))
                            .connectHandler(socket -> {
                                ChannelPipeline pipeline = ((NetSocketInternal) socket)
                                        .channelHandlerContext()
                                        .pipeline();
                                PeerNetwork.allowLargeReads(pipeline.channel(), options.getMaxChunkSize());
                                setUpHttp.handle(socket);
                                Http1Guard guard = new Http1Guard(pipeline, idleMillis, budget);
                                idle.watch(pipeline.channel(), () -> guard.isIdle(pipeline));
                                if (socket.isSsl()) {
                                    guard.join(pipeline);
                                } else {
                                    guard.joinOnceProtocolIsKnown(pipeline);
                                }
                            })
                            // A failed handshake is the client's to report.
                            .exceptionHandler(_ -> {})
                            .listen());
        });
    }

    /** Whether what arrives next belongs to the one request that awaits its reply. */
    boolean isInBodyOfOnlyRequest() {
        return unanswered == 1 && inBody;
    }

    /** Without a token nothing counts as work in hand, or an unfinished request would keep its connection for good. */
    private boolean isIdle(ChannelPipeline pipeline) {
        if (backlog.isStranger()) {
            return true;
        }
        Http2ConnectionHandler http2 = backlog.isHttp1() ? null : pipeline.get(Http2ConnectionHandler.class);
        return http2 == null ? unanswered == 0 : http2.connection().numActiveStreams() == 0;
    }

    private void closeIfIdle(ChannelPipeline pipeline) {
        long unsentNow = pipeline.channel().bytesBeforeWritable();
        boolean unread = unsentNow > 0 && unsentNow == unsentBytes;
        if (!used && (unanswered == 0 || unread)) {
            // Past Vert.x's handler, whose close waits for the client to read.
            pipeline.firstContext().close();
        }
        used = false;
        unsentBytes = unsentNow;
    }

    private void join(ChannelPipeline pipeline) {
        if (pipeline.get("httpEncoder") == null) {
            idleCheck.cancel(false);
        } else {
            backlog.speaksHttp1();
            pipeline.addAfter("httpEncoder", null, this);
        }
    }

    private void joinOnceProtocolIsKnown(ChannelPipeline pipeline) {
        // Vert.x's detector of the protocol passes bytes on only when it has put a decoder in place.
        pipeline.addAfter(pipeline.context(Http1xOrH2CHandler.class).name(), null, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                join(pipeline);
                pipeline.remove(this);
                context.fireChannelRead(bytes);
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!context.channel().isOpen()) {
            // The rest of a read for which the backlog had no room.
            ReferenceCountUtil.release(message);
            return;
        }
        used = true;
        if (message instanceof HttpRequest request) {
            head = request;
            isMalformed = request.decoderResult().isFailure();
            request.headers().remove(HttpHeaderNames.UPGRADE);
            if (unanswered++ > 0) {
                waitingBytes.add(0L);
                holdForLast(Backlog.bytesOfHead(request.uri(), request.headers()));
            }
        }
        if (message instanceof HttpContent chunk && !waitingBytes.isEmpty()) {
            holdForLast(Backlog.CHUNK_BYTES + chunk.content().readableBytes());
        } else if (message instanceof HttpContent && unanswered > 0 && backlog.isStranger()) {
            chunksInCheck++;
            backlog.hold(Backlog.CHUNK_BYTES);
        } else if (!backlog.isStranger()) {
            releaseChunks();
        }
        if (message instanceof LastHttpContent end && head != null) {
            Trailers.note(head, end);
            head = null;
        }
        inBody = !(message instanceof LastHttpContent);
        context.fireChannelRead(message);
    }

    private void releaseChunks() {
        backlog.hold(-chunksInCheck * Backlog.CHUNK_BYTES);
        chunksInCheck = 0;
    }

    private void holdForLast(long bytes) {
        waitingBytes.add(waitingBytes.removeLast() + bytes);
        backlog.hold(bytes);
        backlog.settle();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        boolean interim =
                message instanceof HttpResponse response && response.status().code() < 200;
        if (message instanceof LastHttpContent && !interim) {
            unanswered--;
            releaseChunks();
            backlog.hold(waitingBytes.isEmpty() ? 0 : -waitingBytes.remove());
        }
        used = true;
        context.write(message, promise);
    }

    /** To close with bytes unread would reset the connection, and lose the refusal. The decoder discards them, until the idle check. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (isMalformed && context.channel() instanceof DuplexChannel socket && !socket.isOutputShutdown()) {
            socket.shutdownOutput(promise);
        } else {
            context.close(promise);
        }
    }
}
