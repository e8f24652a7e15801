package almanac.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens connections to the RESP ports of serving nodes. */
final class Dialer {
    /** Each read is a system call, so a small reply mustn't shrink the buffer for the next large one. */
    private static final int READ_BYTES = 64 << 10;

    private Dialer() {}

    /** @param tls null for the JVM's own, which only a target with TLS needs */
    static ChannelFuture connect(Routes.Target target, Loop loop, @Nullable SSLContext tls, ChannelHandler handler) {
        return new Bootstrap()
                .group(loop)
                .channelFactory((ChannelFactory<Channel>) loop::newChannel)
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(READ_BYTES / 4, READ_BYTES / 4, READ_BYTES))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel fresh) throws NoSuchAlgorithmException {
                        if (target.tls()) {
                            fresh.pipeline()
                                    .addLast(new SslHandler(
                                            tlsEngine(tls == null ? SSLContext.getDefault() : tls, target.address())));
                        }
                        fresh.pipeline().addLast(handler);
                    }
                })
                .connect(target.address());
    }

    private static SSLEngine tlsEngine(SSLContext tls, InetSocketAddress address) {
        SSLEngine engine = tls.createSSLEngine(address.getHostString(), address.getPort());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }
}
