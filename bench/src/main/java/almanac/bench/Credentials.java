package almanac.bench;

import almanac.server.config.ClusterConfig;
import almanac.server.config.TlsFiles;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** What it takes to call a cluster: its admin token and, if it uses TLS, trust in its authorities. */
record Credentials(String token, @Nullable SslContext tls) {
    static Credentials of(ClusterConfig cluster) {
        if (!cluster.usesTls()) {
            return new Credentials(cluster.adminToken(), null);
        }
        try {
            return new Credentials(
                    cluster.adminToken(),
                    SslContextBuilder.forClient()
                            .trustManager(TlsFiles.authoritiesOf(cluster).toFile())
                            .endpointIdentificationAlgorithm("HTTPS")
                            .build());
        } catch (SSLException | IllegalArgumentException e) {
            throw new BenchException(TlsFiles.authoritiesOf(cluster) + " must hold the cluster's authorities", e);
        }
    }

    /** Call it on a new channel, before anything is written. */
    void secure(Channel channel, InetSocketAddress peer) {
        if (tls != null) {
            channel.pipeline().addFirst(tls.newHandler(channel.alloc(), peer.getHostString(), peer.getPort()));
        }
    }
}
