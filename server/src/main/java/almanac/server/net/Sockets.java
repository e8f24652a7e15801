package almanac.server.net;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Sets up blocking sockets between nodes, with TLS if the cluster has it. A read on one waits for so many milliseconds. Any thread. */
public final class Sockets {
    private static final int PROBE_AFTER_SECONDS = 60;

    private final Addresses addresses;
    private final @Nullable Tls tls;

    Sockets(Addresses addresses, @Nullable Tls tls) {
        this.addresses = addresses;
        this.tls = tls;
    }

    public SocketStreams connect(String host, int port, int readMillis) throws IOException {
        String address = addresses.of(host);
        // These connections last, so a new one may mean that the host has moved.
        addresses.doubt(host);
        Socket socket = new Socket(Proxy.NO_PROXY);
        try {
            socket.connect(new InetSocketAddress(address, port), PeerNetwork.CONNECT_MILLIS);
            tune(socket, readMillis);
            return tls == null ? SocketStreams.plain(socket) : SocketStreams.secured(socket, tls.calling(host, port));
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    public SocketStreams accept(Socket socket, int readMillis) throws IOException {
        tune(socket, readMillis);
        return tls == null ? SocketStreams.plain(socket) : SocketStreams.secured(socket, tls.serving());
    }

    private static void tune(Socket socket, int readMillis) throws IOException {
        socket.setSoTimeout(readMillis);
        socket.setTcpNoDelay(true);
        // Otherwise a thread would read for ever from a machine that has gone.
        socket.setKeepAlive(true);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_AFTER_SECONDS);
    }
}
