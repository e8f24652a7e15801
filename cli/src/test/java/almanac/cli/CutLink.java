package almanac.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A proxy to one node that breaks at one request. From then on it answers with a page of its own, at which a client gives up
 * at once, so no test depends on a timeout.
 */
final class CutLink implements AutoCloseable {
    enum Point {
        BEFORE_REQUEST,
        MID_REQUEST,
        BEFORE_REPLY,
        /** As the last, for a request that gets 400 or 422. */
        BEFORE_REFUSAL
    }

    private static final Pattern HEAD_OF_BODY =
            Pattern.compile("(?is).*(content-length: [1-9]|transfer-encoding).*?\r\n\r\n(?<!\n0\r\n\r\n)");
    private static final byte[] PAGE =
            "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".getBytes(ISO_8859_1);

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Pattern request;
    private final Point point;
    private final @Nullable Runnable insteadOfCut;
    private volatile boolean isCut;

    /** @param request matches the start of the request's line */
    CutLink(URI node, String request, Point point) throws IOException {
        this(node, request, point, null);
    }

    /** Never breaks, but holds each such request back until {@code meanwhile} has run. */
    static CutLink holding(URI node, String request, Runnable meanwhile) throws IOException {
        return new CutLink(node, request, Point.BEFORE_REQUEST, meanwhile);
    }

    private CutLink(URI node, String request, Point point, @Nullable Runnable insteadOfCut) throws IOException {
        this.insteadOfCut = insteadOfCut;
        this.request = Pattern.compile(request);
        this.point = point;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(node.getHost(), node.getPort());
                    AtomicBoolean losesReply = new AtomicBoolean();
                    Thread.startVirtualThread(() -> carryRequests(client, server, losesReply));
                    Thread.startVirtualThread(() -> carryReplies(server, client, losesReply));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    boolean isCut() {
        return isCut;
    }

    private void carryRequests(Socket client, Socket server, AtomicBoolean losesReply) {
        try (client;
                server) {
            byte[] buffer = new byte[64 << 10];
            boolean isChosen = false;
            for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
                if (isCut) {
                    client.getOutputStream().write(PAGE);
                    client.getInputStream().transferTo(OutputStream.nullOutputStream());
                    return;
                }
                String text = new String(buffer, 0, length, ISO_8859_1);
                boolean begins = request.matcher(text).lookingAt();
                if (begins && insteadOfCut != null) {
                    insteadOfCut.run();
                } else {
                    isChosen |= begins;
                }
                boolean arrives = point == Point.BEFORE_REPLY || point == Point.BEFORE_REFUSAL;
                losesReply.set(isChosen && arrives);
                boolean awaitsBody = point == Point.MID_REQUEST
                        && begins
                        && HEAD_OF_BODY.matcher(text).matches();
                if (isChosen && !arrives && !awaitsBody) {
                    isCut = true;
                    server.getOutputStream().write(buffer, 0, point == Point.MID_REQUEST ? length / 2 : 0);
                    return;
                }
                server.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException closed) {
            // Either end went away, and now both have.
        }
    }

    /** Only an outcome is lost. After a 429 the client tries again by itself. */
    private void carryReplies(Socket server, Socket client, AtomicBoolean losesReply) {
        try (client;
                server) {
            byte[] buffer = new byte[64 << 10];
            Pattern lost = Pattern.compile(point == Point.BEFORE_REFUSAL ? "HTTP/1.1 (400|422)" : "HTTP/1.1 2");
            for (int length; (length = server.getInputStream().read(buffer)) > 0; ) {
                if (losesReply.get()
                        && lost.matcher(new String(buffer, 0, length, ISO_8859_1))
                                .lookingAt()) {
                    isCut = true;
                    return;
                }
                client.getOutputStream().write(buffer, 0, length);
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
