package almanac.bench;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.FutureListener;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's HTTP/1.1 connections to one node. Each carries a request at a time, so none waits behind another. */
final class HttpNode {
    private static final int MOST_WAITING = 100_000;
    private static final int MOST_REPLY_BYTES = 1 << 30;

    final String url;

    private final EventLoop loop;
    private final String host;
    private final String authorization;
    private final FixedChannelPool pool;
    /** The connections that wait for their next request. Only on the loop. */
    private final Set<Channel> idle = new HashSet<>();

    HttpNode(EventLoop loop, URI url, Credentials credentials, int mostConnections) {
        this.loop = loop;
        this.url = url.toString();
        host = url.getAuthority();
        authorization = "Bearer " + credentials.token();
        InetSocketAddress address = new InetSocketAddress(url.getHost(), url.getPort());
        pool = new FixedChannelPool(
                EventLoops.bootstrap(loop, address),
                new AbstractChannelPoolHandler() {
                    @Override
                    public void channelCreated(Channel channel) {
                        credentials.secure(channel, address);
                        channel.pipeline()
                                .addLast(new HttpClientCodec(), new HttpObjectAggregator(MOST_REPLY_BYTES), new Turn());
                    }
                },
                mostConnections,
                MOST_WAITING);
    }

    static @Nullable HttpNode withUrl(List<HttpNode> nodes, @Nullable String url) {
        return nodes.stream().filter(node -> node.url.equals(url)).findFirst().orElse(null);
    }

    /** Any thread may call it. The listener is told exactly once, on the loop. */
    void send(Request request, Consumer<Reply> listener) {
        exchange(
                request.timeoutSeconds(),
                channel -> channel.writeAndFlush(withHeaders(
                        new DefaultFullHttpRequest(
                                HttpVersion.HTTP_1_1,
                                request.method(),
                                request.path(),
                                Unpooled.wrappedBuffer(request.body())),
                        request,
                        request.body().length)),
                listener);
    }

    /** Lends a connection to {@code writer}, on the loop, for one request. It is not called if there is none to be had. */
    void exchange(int timeoutSeconds, Consumer<Channel> writer, Consumer<Reply> listener) {
        pool.acquire().addListener((FutureListener<Channel>) acquired -> {
            if (acquired.isSuccess()) {
                Channel channel = acquired.getNow();
                channel.pipeline().get(Turn.class).begin(channel, timeoutSeconds, listener);
                writer.accept(channel);
            } else {
                loop.execute(() -> listener.accept(Reply.none(acquired.cause())));
            }
        });
    }

    HttpRequest withHeaders(HttpRequest message, Request request, long contentBytes) {
        message.headers().add(HttpHeaderNames.HOST, host).add(HttpHeaderNames.AUTHORIZATION, authorization);
        if (request.idempotencyKey() != null) {
            message.headers().add("Idempotency-Key", request.idempotencyKey());
        }
        if (request.method().equals(HttpMethod.DELETE) && !request.path().contains("/row")) {
            message.headers()
                    .add(
                            "Almanac-Confirm",
                            request.path().substring(request.path().lastIndexOf('/') + 1));
        }
        if (contentBytes > 0) {
            message.headers().add(HttpHeaderNames.CONTENT_TYPE, request.contentType());
        }
        HttpUtil.setContentLength(message, contentBytes);
        return message;
    }

    /** The request that a connection is carrying. */
    private final class Turn extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Consumer<Reply> listener;
        private @Nullable Future<?> timeout;

        void begin(Channel channel, int timeoutSeconds, Consumer<Reply> listener) {
            idle.remove(channel);
            this.listener = listener;
            timeout =
                    loop.schedule(() -> end(channel, Reply.none("timed out"), false), timeoutSeconds, TimeUnit.SECONDS);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            Reply reply = new Reply(
                    response.status().code(),
                    ByteBufUtil.getBytes(response.content()),
                    response.headers().get("Almanac-Committer"),
                    response.headers().contains("Almanac-Slow"));
            end(context.channel(), reply, HttpUtil.isKeepAlive(response));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end(context.channel(), Reply.none("the connection was closed"), false);
        }

        /** A machine that has lost power closes no connection, and resets each at its next use. That would take a retry for each. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            List.copyOf(idle).forEach(Channel::close);
            end(context.channel(), Reply.none(cause), false);
        }

        private void end(Channel channel, Reply reply, boolean reusable) {
            Consumer<Reply> told = listener;
            listener = null;
            if (reusable) {
                idle.add(channel);
            } else {
                idle.remove(channel);
                channel.close();
            }
            if (told != null && timeout != null) {
                timeout.cancel(false);
                pool.release(channel);
                told.accept(reply);
            }
        }
    }
}
