package almanac.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.server.disk.Rounds;
import almanac.server.s3.Bucket;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One unbroken time of holding a file in a bucket, by changing it again and again. It is lost for good once the file is gone or
 * another's, or may have stood still for {@link #STILL}. Any thread.
 */
final class Lease {
    static final Duration STILL = Duration.ofSeconds(7);

    private static final Logger LOG = LoggerFactory.getLogger(Lease.class);
    private static final long RENEW_SECONDS = 2;

    private final Bucket bucket;
    private final String name;
    private final String writer;

    private final Object renewing = new Object();
    private long renewedAtNanos = System.nanoTime();
    private final CompletableFuture<Boolean> lost = new CompletableFuture<>();

    private Lease(Bucket bucket, String name, String writer) {
        this.bucket = bucket;
        this.name = name;
        this.writer = writer;
    }

    /** Throws if the file is no longer as it was found, where the server heeds conditions. */
    static Lease take(
            Bucket bucket, String name, Optional<Bucket.Text> found, String writer, ScheduledExecutorService renewals)
            throws IOException {
        Lease lease = new Lease(bucket, name, writer);
        // A write that was sent twice is refused for its own effect.
        if (!lease.write(found)
                && bucket.readText(name).filter(file -> isBy(writer, file)).isEmpty()) {
            throw BackupFolder.busy(bucket.locate(""));
        }
        Future<?> rounds = Rounds.repeat(renewals, "renew the lock", 1000 * RENEW_SECONDS, lease::renew);
        var _ = lease.lost.thenRun(() -> rounds.cancel(false));
        return lease;
    }

    static boolean isBy(String writer, Bucket.Text file) {
        return file.text().startsWith(writer);
    }

    String name() {
        return name;
    }

    boolean isHeld() throws IOException {
        return read().isPresent();
    }

    /** It waits for a renewal that is under way, which would bring a deleted file back. Returns whether it was still running. */
    boolean end() {
        synchronized (renewing) {
            boolean wasRunning = isRunning();
            lose();
            return wasRunning;
        }
    }

    private void renew() {
        synchronized (renewing) {
            try {
                Optional<Bucket.Text> own = read();
                long startNanos = System.nanoTime();
                if (own.isPresent() && write(own)) {
                    renewedAt(startNanos);
                }
            } catch (IOException | RuntimeException e) {
                // The writer meets the same failure, and tells of it.
                LOG.debug("the lock was not renewed", e);
            }
        }
    }

    /** Empty unless it holds. */
    private Optional<Bucket.Text> read() throws IOException {
        Optional<Bucket.Text> found = isRunning() ? bucket.readText(name) : Optional.empty();
        if (found.filter(file -> isBy(writer, file)).isEmpty()) {
            lose();
        }
        return found.filter(_ -> isRunning());
    }

    private boolean write(Optional<Bucket.Text> found) throws IOException {
        return bucket.replace(name, found, (writer + " " + System.nanoTime()).getBytes(UTF_8));
    }

    private synchronized boolean isRunning() {
        if (System.nanoTime() - renewedAtNanos >= STILL.toNanos()) {
            lose();
        }
        return !lost.isDone();
    }

    private synchronized void renewedAt(long startNanos) {
        if (isRunning()) {
            renewedAtNanos = startNanos;
        }
    }

    private synchronized void lose() {
        lost.complete(true);
    }
}
