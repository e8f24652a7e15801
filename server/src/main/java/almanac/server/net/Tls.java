package almanac.server.net;

import static java.util.Objects.requireNonNull;

import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.TlsFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.ClientOptionsBase;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Whom a process trusts, and a node's certificate and key. They are read once, so new files take a restart. */
final class Tls {
    private final @Nullable PemKeyCertOptions identity;
    private final Buffer authorities;
    private @Nullable SslContext calling;
    private @Nullable SslContext serving;

    private Tls(ClusterConfig cluster, @Nullable PemKeyCertOptions identity) {
        this.identity = identity;
        authorities = read(TlsFiles.authoritiesOf(cluster), "tls_ca");
    }

    /** For a process that only calls nodes. */
    static @Nullable Tls trusting(ClusterConfig cluster) {
        return cluster.usesTls() ? new Tls(cluster, null) : null;
    }

    /** Null if the node may do without. */
    static @Nullable Tls of(ClusterConfig cluster, NodeConfig self) throws UnknownHostException {
        if (!cluster.usesTls()) {
            requirePlaintextAllowed(cluster, self);
            return null;
        }
        TlsFiles files = TlsFiles.of(cluster, self.host());
        Buffer certificate = read(files.certificate(), "tls_certificate");
        Buffer key = read(files.key(), "tls_key");
        Tls tls = new Tls(
                cluster, new PemKeyCertOptions().setCertValue(certificate).setKeyValue(key));
        try {
            tls.shakeHandsWithItself(self.host());
        } catch (SSLException | RuntimeException e) {
            throw new UnsafeNetworkException(("other nodes would not accept %s (%s). %s must be a current certificate"
                            + " for %s from an authority in %s, and %s its key, as unencrypted PKCS #8")
                    .formatted(
                            self.id(), reason(e), files.certificate(), self.host(), files.authorities(), files.key()));
        }
        return tls;
    }

    void secure(NetServerOptions options) {
        options.setSsl(true)
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setKeyCertOptions(requireNonNull(identity));
    }

    void secure(ClientOptionsBase options) {
        options.setSsl(true)
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setTrustOptions(new PemTrustOptions().addCertValue(authorities));
    }

    /** For a connection without an event loop, which times the handshake itself. */
    synchronized SslHandler calling(String host, int port) throws SSLException {
        if (calling == null) {
            calling = SslContextBuilder.forClient()
                    .trustManager(stream(authorities))
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        }
        SslHandler caller = calling.newHandler(ByteBufAllocator.DEFAULT, host, port);
        caller.setHandshakeTimeoutMillis(0);
        return caller;
    }

    /** The same for the side that was called. */
    synchronized SslHandler serving() throws SSLException {
        if (serving == null) {
            PemKeyCertOptions own = requireNonNull(identity);
            serving = SslContextBuilder.forServer(stream(own.getCertValue()), stream(own.getKeyValue()))
                    .build();
        }
        SslHandler server = serving.newHandler(ByteBufAllocator.DEFAULT);
        server.setHandshakeTimeoutMillis(0);
        return server;
    }

    private static void requirePlaintextAllowed(ClusterConfig cluster, NodeConfig self) throws UnknownHostException {
        if (self.url().getScheme().equals("https")) {
            throw new UnsafeNetworkException(
                    self.id() + " has an https url, but TLS is off. Set tls=true in cluster.json, or write http");
        }
        if (!cluster.isOn("allow_plaintext_network")
                && !InetAddress.getByName(self.listenHost()).isLoopbackAddress()) {
            throw new UnsafeNetworkException(("%s won't listen on %s without TLS, as tokens and rows would cross the"
                            + " network in the clear. Turn TLS on (`almanac cluster init --tls`, or tls=true with your"
                            + " own certificates), or set allow_plaintext_network=true in cluster.json's settings")
                    .formatted(self.id(), self.listenHost()));
        }
    }

    /** In memory. A node with a wrong certificate would otherwise start, and only seem to be down. */
    private void shakeHandsWithItself(String host) throws SSLException {
        SslHandler caller = calling(host, 0);
        EmbeddedChannel server = new EmbeddedChannel(serving());
        EmbeddedChannel client = new EmbeddedChannel(caller);
        while (!client.outboundMessages().isEmpty()) {
            deliver(client, server);
            deliver(server, client);
        }
        if (!caller.handshakeFuture().isSuccess()) {
            throw new SSLException(
                    "the handshake failed", caller.handshakeFuture().cause());
        }
        client.finishAndReleaseAll();
        server.finishAndReleaseAll();
    }

    private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    private static InputStream stream(Buffer pem) {
        return new ByteArrayInputStream(pem.getBytes());
    }

    private static String reason(Throwable failure) {
        return failure.getCause() == null ? String.valueOf(failure.getMessage()) : reason(failure.getCause());
    }

    private static Buffer read(Path file, String setting) {
        try {
            return Buffer.buffer(Files.readAllBytes(file));
        } catch (IOException e) {
            throw new UnsafeNetworkException(
                    "TLS is on, but %s can't be read. Put the PEM file there, or name it with the setting %s"
                            .formatted(file, setting));
        }
    }
}
