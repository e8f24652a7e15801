package almanac.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A reply's body, whose reads fail once its node has frozen or its client is closed. No timeout of the HTTP client covers a body, and before Java 21 no closing. */
final class WatchedStream extends InputStream {
    private final InputStream body;
    private final HttpNode node;
    private final long patienceNanos;
    private final Runnable forget;
    private boolean reading;
    private long readingSinceNanos;
    private boolean checkIsDue;
    private volatile boolean frozen;

    WatchedStream(InputStream body, Connections http, HttpNode node, long patienceNanos) {
        this.body = body;
        this.node = node;
        this.patienceNanos = patienceNanos;
        forget = http.atClose(() -> {
            try {
                body.close();
            } catch (IOException ignored) {
                // The connection is gone either way.
            }
        });
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        beginRead();
        try {
            return body.read(bytes, offset, length);
        } catch (IOException e) {
            throw frozen ? new IOException(node.url() + " stopped answering", e) : e;
        } finally {
            endRead();
        }
    }

    @Override
    public int available() throws IOException {
        return body.available();
    }

    @Override
    public void close() throws IOException {
        forget.run();
        body.close();
    }

    private synchronized void beginRead() {
        reading = true;
        readingSinceNanos = System.nanoTime();
        if (!checkIsDue) {
            checkLater();
        }
    }

    private synchronized void endRead() {
        reading = false;
    }

    private synchronized void checkLater() {
        checkIsDue = true;
        CompletableFuture.delayedExecutor(patienceNanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(this::check);
    }

    private synchronized void check() {
        checkIsDue = false;
        if (!reading) {
            return;
        }
        if (!node.hasStalled(readingSinceNanos, patienceNanos)) {
            checkLater();
            return;
        }
        frozen = true;
        node.suspect();
        try {
            // This wakes the reader.
            body.close();
        } catch (IOException e) {
            checkLater();
        }
    }
}
