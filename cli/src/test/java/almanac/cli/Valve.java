package almanac.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicLong;

/** A proxy to one node that passes on only so many of the clients' bytes, and swallows the rest. */
final class Valve implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicLong allowanceBytes = new AtomicLong();

    Valve(URI node) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(node.getHost(), node.getPort());
                    Thread.startVirtualThread(() -> pump(client, server, allowanceBytes));
                    Thread.startVirtualThread(() -> pump(server, client, new AtomicLong(Long.MAX_VALUE)));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    void allow(long bytes) {
        allowanceBytes.set(bytes);
    }

    boolean isShut() {
        return allowanceBytes.get() < 0;
    }

    private static void pump(Socket from, Socket to, AtomicLong allowanceBytes) {
        try (from;
                to) {
            InputStream input = from.getInputStream();
            byte[] buffer = new byte[64 << 10];
            boolean cut = false;
            for (int length; (length = input.read(buffer)) > 0; ) {
                cut = cut || allowanceBytes.addAndGet(-length) < 0;
                if (!cut) {
                    to.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException closed) {
            // Either end went away, and now both have.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
