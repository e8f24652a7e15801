package almanac.server.resp;

import io.netty.channel.Channel;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * BoringSSL that goes on writing after the client's {@code close_notify}. Netty 4.2.21 closes both directions when it first sees
 * that alert, so each engine is told from the start that it has seen it. Netty then fires no event for it: ask {@link #hasInputEnded}.
 */
final class HalfClosableTls extends OpenSSLEngineOptions {
    private static final VarHandle RECEIVED_SHUTDOWN = findReceivedShutdown();

    /** False without TLS. On the connection's event loop. */
    static boolean hasInputEnded(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        // An engine that has been freed has no pointer.
        long ssl =
                tls != null && tls.engine() instanceof ReferenceCountedOpenSslEngine engine ? engine.sslPointer() : 0;
        return ssl != 0 && (SSL.getShutdown(ssl) & SSL.SSL_RECEIVED_SHUTDOWN) != 0;
    }

    @Override
    public HalfClosableTls copy() {
        return new HalfClosableTls();
    }

    @Override
    public SslContextFactory sslContextFactory() {
        return new DefaultSslContextFactory(SslProvider.OPENSSL, isSessionCacheEnabled()) {
            @Override
            public SslContext create() throws SSLException {
                return new DelegatingSslContext(super.create()) {
                    @Override
                    protected void initEngine(SSLEngine engine) {
                        RECEIVED_SHUTDOWN.set((ReferenceCountedOpenSslEngine) engine, true);
                    }
                };
            }
        };
    }

    private static VarHandle findReceivedShutdown() {
        try {
            return MethodHandles.privateLookupIn(ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
                    .findVarHandle(ReferenceCountedOpenSslEngine.class, "receivedShutdown", boolean.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This Netty has no receivedShutdown", e);
        }
    }
}
