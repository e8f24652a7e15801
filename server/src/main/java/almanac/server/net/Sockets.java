package almanac.server.net;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Blocking sockets between nodes. Each method returns the socket to speak through, which has TLS if the cluster does. Close the
 * bare one, since TLS would first wait for a blocked write. Any thread.
 */
public final class Sockets {
    private static final int PROBE_AFTER_SECONDS = 60;

    private final Addresses addresses;
    private final @Nullable Tls tls;

    Sockets(Addresses addresses, @Nullable Tls tls) {
        this.addresses = addresses;
        this.tls = tls;
    }

    public Socket connect(Socket bare, String host, int port) throws IOException {
        String address = addresses.of(host);
        // These connections last, so a new one may mean that the host has moved.
        addresses.doubt(host);
        bare.connect(new InetSocketAddress(address, port), PeerNetwork.CONNECT_MILLIS);
        tune(bare);
        if (tls == null) {
            return bare;
        }
        SSLSocket secured = (SSLSocket) tls.sockets().createSocket(bare, host, port, true);
        SSLParameters parameters = secured.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secured.setSSLParameters(parameters);
        return secured;
    }

    public Socket accept(Socket bare) throws IOException {
        tune(bare);
        return tls == null ? bare : tls.sockets().createSocket(bare, null, true);
    }

    private static void tune(Socket bare) throws IOException {
        bare.setTcpNoDelay(true);
        // Otherwise a thread would read for ever from a machine that has gone.
        bare.setKeepAlive(true);
        bare.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_AFTER_SECONDS);
    }
}
