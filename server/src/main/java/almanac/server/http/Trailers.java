package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Finds a digest among a request's trailers, where it comes too late to be checked. Vert.x drops trailers, so one is noted
 * among the request's headers before its body ends.
 */
final class Trailers {
    private static final CharSequence HAD_DIGEST = HttpHeaders.createOptimized("almanac-digest-in-trailer");
    private static final AttributeKey<Listener> LISTENER = AttributeKey.valueOf(Trailers.class, "listener");

    private Trailers() {}

    /** For HTTP/1. */
    static void note(HttpRequest head, LastHttpContent end) {
        if (!end.trailingHeaders().isEmpty()
                && BodyDigests.HEADERS.stream().anyMatch(end.trailingHeaders()::contains)) {
            head.headers().set(HAD_DIGEST, "true");
        }
    }

    /** For HTTP/2, as soon as the head has come. */
    static void watch(HttpServerRequest request) {
        if (request.version() == HttpVersion.HTTP_2) {
            Channel channel = ((ConnectionBase) request.connection()).channel();
            Attribute<Listener> listener = channel.attr(LISTENER);
            if (listener.get() == null) {
                Http2ConnectionDecoder decoder =
                        channel.pipeline().get(Http2ConnectionHandler.class).decoder();
                listener.set(new Listener(decoder));
                decoder.frameListener(listener.get());
            }
            listener.get().watch(request);
        }
    }

    /** Of a write whose body has ended, if it needs one. Like that of a damaged body, it leaves the idempotency key free. */
    static @Nullable AlmanacException refusal(Exchange exchange) {
        return !exchange.entry().route().isRead() && exchange.request.headers().contains(HAD_DIGEST)
                ? ErrorCode.DIGEST_MISMATCH.because(Conditions.DIGEST_IN_TRAILER)
                : null;
    }

    /** Sees an HTTP/2 connection's frames before Vert.x does. State is the loop's. */
    private static final class Listener extends Http2FrameListenerDecorator {
        private final Http2Connection connection;
        private final Http2Connection.PropertyKey headKey;

        Listener(Http2ConnectionDecoder decoder) {
            super(decoder.frameListener());
            connection = decoder.connection();
            headKey = connection.newKey();
        }

        void watch(HttpServerRequest request) {
            Http2Stream stream = connection.stream((int) request.streamId());
            if (stream != null) {
                stream.setProperty(headKey, request.headers());
            }
        }

        /** The decoder hands every block of headers to this one of the two methods. */
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean isEnd)
                throws Http2Exception {
            Http2Stream stream = connection.stream(streamId);
            MultiMap head = stream == null ? null : stream.getProperty(headKey);
            if (head != null
                    && BodyDigests.HEADERS.stream().anyMatch(name -> headers.contains(name.toLowerCase(Locale.ROOT)))) {
                head.set(HAD_DIGEST, "true");
            }
            super.onHeadersRead(context, streamId, headers, dependency, weight, exclusive, padding, isEnd);
        }
    }
}
