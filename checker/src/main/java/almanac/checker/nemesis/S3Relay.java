package almanac.checker.nemesis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** Stands between a cluster and an S3 server that speaks plain HTTP, and fails as S3 or the way to it would. */
public final class S3Relay implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 * 1024;
    private static final Pattern REQUEST = Pattern.compile("(GET|PUT|POST|HEAD|DELETE) /");
    private static final String SLOW_DOWN = "<Error><Code>SlowDown</Code><Message>Throttled.</Message></Error>";
    private static final byte[] THROTTLED = ("HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: "
                    + SLOW_DOWN.length() + "\r\n\r\n" + SLOW_DOWN)
            .getBytes(ISO_8859_1);

    private final URI server;
    private final ServerSocket listener;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile Mode mode = Mode.WHOLE;

    enum Mode {
        WHOLE,
        /** Every connection breaks. */
        DOWN,
        /** Nothing moves. What was sent arrives afterwards, so puts and deletes land after their senders gave up. */
        FROZEN,
        /** Connections break at random, also between a put and its reply, and in the middle of a download. */
        CUTS,
        /** Half of the requests get 503. */
        THROTTLED
    }

    public S3Relay(URI server, int port) throws IOException {
        this.server = server;
        listener = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(this::accept);
    }

    public String endpoint() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    void set(Mode next) {
        mode = next;
    }

    private void accept() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.startVirtualThread(() -> relay(client));
            }
        } catch (IOException _) {
            // It was closed.
        }
    }

    private void relay(Socket client) {
        sockets.add(client);
        try (client;
                Socket upstream = new Socket(server.getHost(), server.getPort())) {
            Thread.startVirtualThread(() -> {
                try (client) {
                    pump(upstream, client, false);
                } catch (IOException | InterruptedException _) {
                    // The node sees its connection break.
                }
            });
            pump(client, upstream, true);
            Thread.sleep(500); // The server would drop a request whose connection closes at once.
        } catch (IOException | InterruptedException _) {
            // The node sees its connection break.
        } finally {
            sockets.remove(client);
        }
    }

    /** Returns when the connection is to end. */
    private void pump(Socket from, Socket to, boolean requests) throws IOException, InterruptedException {
        to.setTcpNoDelay(true);
        byte[] bytes = new byte[BUFFER_BYTES];
        for (int length; (length = from.getInputStream().read(bytes)) > 0; ) {
            while (mode == Mode.FROZEN) {
                Thread.sleep(20);
            }
            ThreadLocalRandom random = ThreadLocalRandom.current();
            if (mode == Mode.DOWN || (mode == Mode.CUTS && random.nextInt(12) == 0)) {
                to.getOutputStream().write(bytes, 0, mode == Mode.DOWN ? 0 : random.nextInt(length));
                from.close();
                return;
            }
            if (mode == Mode.THROTTLED && requests && startsRequest(bytes, length) && random.nextBoolean()) {
                from.getOutputStream().write(THROTTLED);
                return;
            }
            to.getOutputStream().write(bytes, 0, length);
        }
    }

    private static boolean startsRequest(byte[] bytes, int length) {
        return REQUEST.matcher(new String(bytes, 0, Math.min(length, 8), ISO_8859_1))
                .lookingAt();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
