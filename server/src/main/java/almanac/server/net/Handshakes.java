package almanac.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.spi.transport.Transport;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections whose TLS handshake has not ended, by closing the oldest. Vert.x shows a connection only after
 * that, so {@link IdleConnections} can't. Each takes about 4 KB of heap and up to 60 KB outside it. Any thread.
 */
final class Handshakes {
    private static final int HEAP_BYTES_FOR_EACH = 128 << 10;

    static final Handshakes OF_PROCESS = new Handshakes(Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_EACH);

    private final long most;
    private final SequencedSet<Channel> unfinished = new LinkedHashSet<>();

    Handshakes(long most) {
        this.most = most;
    }

    /** The usual transport, with all its listening ports watched. */
    io.vertx.core.transport.Transport transport() {
        io.vertx.core.transport.Transport best = io.vertx.core.transport.Transport.nativeTransport();
        io.vertx.core.transport.Transport usual =
                best != null && best.available() ? best : io.vertx.core.transport.Transport.NIO;
        Transport plain = usual.implementation();
        Transport watched = (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[arguments.length - 1] instanceof ServerBootstrap port) {
                        port.handler(new Acceptor());
                    }
                    try {
                        Object result = method.invoke(plain, arguments);
                        return result instanceof ChannelFactory<?> channels
                                ? (ChannelFactory<Channel>) () -> WithinMachine.watch(channels.newChannel())
                                : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        return new Chosen(usual.name(), watched);
    }

    private record Chosen(String name, Transport implementation) implements io.vertx.core.transport.Transport {
        @Override
        public boolean available() {
            return true;
        }

        @Override
        public @Nullable Throwable unavailabilityCause() {
            return null;
        }
    }

    @ChannelHandler.Sharable
    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private static final int MOST_UNSEEN = 256;

        /**
         * Counts the connections that no event loop has got to. The rest wait in the kernel's bounded queue, or in a flood each
         * would be read only after its client had given up.
         */
        private final Semaphore room = new Semaphore(MOST_UNSEEN);

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) throws InterruptedException {
            // Not for ever, since the loops may be closing.
            boolean isCounted = room.tryAcquire(1, TimeUnit.SECONDS);
            context.fireChannelRead(accepted);
            Channel channel = (Channel) accepted;
            int permits = isCounted ? 1 : 0;
            try {
                // By now it has its event loop, which sets its handlers up before it runs this.
                channel.eventLoop().execute(() -> {
                    room.release(permits);
                    watch(channel);
                });
            } catch (IllegalStateException | RejectedExecutionException _) {
                // No loop took it, since the port is only just opening, or is closing.
                room.release(permits);
            }
        }
    }

    private void watch(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            begin(channel);
            tls.handshakeFuture().addListener(_ -> end(channel));
        }
    }

    private synchronized void begin(Channel channel) {
        unfinished.add(channel);
        if (unfinished.size() > most) {
            Channel oldest = unfinished.removeFirst();
            oldest.eventLoop().execute(() -> closeIfUnfinished(oldest));
        }
    }

    private synchronized void end(Channel channel) {
        unfinished.remove(channel);
    }

    private static void closeIfUnfinished(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null && !tls.handshakeFuture().isDone()) {
            // Past the handler, which would first wait to send its notice.
            channel.pipeline().context(tls).close();
        }
    }
}
