package almanac.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A proxy to one node that notes the parts that pass, and can swallow one halfway or hold a batch of edits back. */
final class Valve implements AutoCloseable {
    static final Pattern NOTHING = Pattern.compile("(?!)");

    private static final Pattern PART = Pattern.compile("PUT \\S+/parts/(\\d+) ");
    private static final Pattern EDITS = Pattern.compile("POST \\S+/edits ");
    private static final Pattern OPENED = Pattern.compile("\\{\"upload\":\"(\\w+)\",\"base\"");

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Set<Integer> parts = ConcurrentHashMap.newKeySet();
    private volatile Runnable beforeEdits = () -> {};
    private final Map<Integer, Runnable> beforeParts = new ConcurrentHashMap<>();
    private volatile Runnable beforeComparison = () -> {};
    private final Set<String> uploads = ConcurrentHashMap.newKeySet();
    private volatile int swallowedPart;
    private final Set<String> toSwallow = ConcurrentHashMap.newKeySet();
    private volatile boolean used;
    private volatile boolean isCut;
    private volatile Pattern unanswered = NOTHING;
    private final Set<Socket> toHangUp = ConcurrentHashMap.newKeySet();

    Valve(URI node) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(node.getHost(), node.getPort());
                    Thread.startVirtualThread(() -> pump(client, server));
                    Thread.startVirtualThread(() -> pump(server, client));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + port();
    }

    int port() {
        return listener.getLocalPort();
    }

    /** From here on nothing passes. */
    void cut() {
        isCut = true;
    }

    void shutAtPart(int part) {
        parts.clear();
        swallowedPart = part;
    }

    void open() {
        shutAtPart(0);
    }

    /** Runs this when the next batch of edits comes. Until it is done, neither that nor a retry of it passes. */
    void beforeTheNextBatch(Runnable meanwhile) {
        beforeEdits = meanwhile;
    }

    /** Holds the first request for this part back until that has run. Any other passes. */
    void beforePart(int part, Runnable meanwhile) {
        beforeParts.put(part, meanwhile);
    }

    /** As {@link #beforeTheNextBatch}, for the question about a table's last file. */
    void beforeTheNextComparison(Runnable meanwhile) {
        beforeComparison = meanwhile;
    }

    /** The ids of the uploads that were opened through it. */
    Set<String> uploads() {
        return uploads;
    }

    /** Passes on the requests that match, and hangs up when their reply comes. */
    void loseRepliesTo(Pattern request) {
        unanswered = request;
    }

    /** The next request with this text is neither passed on nor answered. */
    void swallow(String text) {
        toSwallow.add(text);
    }

    boolean hasSwallowed() {
        return toSwallow.isEmpty();
    }

    boolean wasUsed() {
        return used;
    }

    boolean isShut() {
        return parts.contains(swallowedPart);
    }

    /** Since it was last shut or opened. */
    Set<Integer> parts() {
        return parts;
    }

    private synchronized void holdBatch() {
        beforeEdits.run();
        beforeEdits = () -> {};
    }

    private synchronized void holdComparison() {
        beforeComparison.run();
        beforeComparison = () -> {};
    }

    private void pump(Socket from, Socket to) {
        try (from;
                to) {
            InputStream input = from.getInputStream();
            byte[] buffer = new byte[64 << 10];
            boolean cut = false;
            for (int length; (length = input.read(buffer)) > 0; ) {
                used = true;
                String text = new String(buffer, 0, length, ISO_8859_1);
                if (isCut || toHangUp.contains(to)) {
                    return;
                }
                if (unanswered.matcher(text).find()) {
                    toHangUp.add(from);
                }
                if (EDITS.matcher(text).find()) {
                    holdBatch();
                }
                if (text.contains("/last-file ")) {
                    holdComparison();
                }
                OPENED.matcher(text).results().forEach(opened -> uploads.add(opened.group(1)));
                Matcher part = PART.matcher(text);
                if (part.find()) {
                    int number = Integer.parseInt(part.group(1));
                    parts.add(number);
                    Optional.ofNullable(beforeParts.remove(number)).ifPresent(Runnable::run);
                }
                cut |= toSwallow.removeIf(text::contains);
                if (!cut) {
                    cut = isShut();
                    to.getOutputStream().write(buffer, 0, cut ? Math.min(length, 1000) : length);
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
