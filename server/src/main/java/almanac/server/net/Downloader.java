package almanac.server.net;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import io.vertx.core.http.RequestOptions;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Gets large bodies from other nodes, each on the thread that asks for it. Thread-safe. */
final class Downloader {
    private static final Executor ONCE_IDLE = CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS, Runnable::run);

    /** One spell of a connection's idleness. */
    private record Idle(BlockingConnection connection, long sinceNanos) {}

    private final Addresses addresses;
    private final @Nullable Tls tls;
    private final Map<String, Deque<Idle>> idle = new ConcurrentHashMap<>();

    Downloader(Addresses addresses, @Nullable Tls tls) {
        this.addresses = addresses;
        this.tls = tls;
    }

    Download get(RequestOptions request, LongPredicate givesUpAfterMillis) throws IOException {
        boolean isFound = false;
        try {
            Download download = getOnAnyConnection(request, givesUpAfterMillis);
            isFound = download.status() < 400;
            return download;
        } finally {
            if (!isFound) {
                addresses.doubt(request.getHost());
            }
        }
    }

    private Download getOnAnyConnection(RequestOptions request, LongPredicate givesUpAfterMillis) throws IOException {
        Idle used = idleAt(request).poll();
        if (used != null) {
            try {
                return getOn(used.connection(), request, givesUpAfterMillis);
            } catch (EOFException _) {
                // The other node may have closed it meanwhile.
            }
        }
        return getOn(connect(request.getHost(), request.getPort(), givesUpAfterMillis), request, givesUpAfterMillis);
    }

    private BlockingConnection connect(String host, int port, LongPredicate givesUpAfterMillis) throws IOException {
        BlockingConnection connection = new BlockingConnection();
        try {
            connection.connect(
                    new InetSocketAddress(InetAddress.getByName(addresses.of(host)), port),
                    tls == null ? null : tls.calling(host, port),
                    givesUpAfterMillis.or(millis -> millis > PeerNetwork.CONNECT_MILLIS));
            return connection;
        } catch (IOException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    private Download getOn(BlockingConnection connection, RequestOptions request, LongPredicate givesUpAfterMillis)
            throws IOException {
        try {
            HttpRequest head = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, request.getURI());
            head.headers().set(HttpHeaderNames.HOST, authorityOf(request));
            request.getHeaders().forEach((name, value) -> head.headers().add(name, value));
            connection.send(head);
            return new Download(connection, givesUpAfterMillis, () -> keep(connection, idleAt(request)));
        } catch (IOException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    private static void keep(BlockingConnection connection, Deque<Idle> others) {
        Idle spell = new Idle(connection, System.nanoTime());
        others.push(spell);
        ONCE_IDLE.execute(() -> {
            if (others.remove(spell)) {
                connection.close();
            }
        });
    }

    private Deque<Idle> idleAt(RequestOptions request) {
        return idle.computeIfAbsent(authorityOf(request), _ -> new ConcurrentLinkedDeque<>());
    }

    private static String authorityOf(RequestOptions request) {
        return NetUtil.toSocketAddressString(request.getHost(), request.getPort());
    }
}
