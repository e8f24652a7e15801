package almanac.client;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A node's address, and whether it has been answering. Thread-safe. */
final class HttpNode {
    private static final long PROBE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    /** A lengthy call's node counts as frozen after this many times the patience for a short call. */
    static final int FROZEN_FACTOR = 10;

    /** After this many times that patience, probes no longer vouch for a call. */
    static final int STALLED_FACTOR = 60;

    private static final long EASING_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int RECENT_SAVES = 64;

    private final Connections http;
    private final URI url;
    private final AtomicLong probedAtNanos = new AtomicLong(System.nanoTime() - PROBE_GAP_NANOS);
    private volatile long heardAtNanos = System.nanoTime();
    private volatile long backAtNanos = System.nanoTime() - EASING_NANOS;
    private volatile long savedAtNanos;
    private volatile long slowestSaveNanos;
    private volatile boolean suspect;
    private volatile boolean away;

    HttpNode(Connections http, URI url) {
        this.http = http;
        this.url = url;
    }

    URI url() {
        return url;
    }

    /** Keeps calls away until a probe finds the node ready. */
    void suspect() {
        suspect = true;
    }

    /** The same for a node that is stopping or gone, and so may come back as a new process. */
    void noteAway() {
        away = true;
        suspect = true;
    }

    /** An edit that it has saved took so long. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // A lost update only shifts an estimate.
    void noteSaved(long nanos) {
        savedAtNanos = System.nanoTime();
        slowestSaveNanos = Math.max(nanos, slowestSaveNanos - slowestSaveNanos / RECENT_SAVES);
    }

    /**
     * Whether an edit that it has had since then is just in line: the node is saving others, which took about as long. Sending such edits
     * elsewhere too would only lengthen the line, until every edit is late.
     */
    boolean isWorkingOff(long sinceNanos, long patienceNanos) {
        return hasSavedWithin(patienceNanos) && System.nanoTime() - sinceNanos < 2 * slowestSaveNanos;
    }

    boolean hasSavedWithin(long nanos) {
        return slowestSaveNanos > 0 && System.nanoTime() - savedAtNanos < nanos;
    }

    boolean savesPromptly(long patienceNanos) {
        return hasSavedWithin(patienceNanos) && slowestSaveNanos < patienceNanos / 2;
    }

    /** For a node that says that it is slow. It {@link #sitsOut} like a new one, and the few calls that it gets show when it is well. */
    void noteSlow() {
        backAtNanos = System.nanoTime();
        slowestSaveNanos = 0;
    }

    boolean isSuspect() {
        return suspect;
    }

    /** A node that has just come back has no compiled code, so it sits out most of its turns at first, and then fewer. */
    boolean sitsOut() {
        double eased = (double) (System.nanoTime() - backAtNanos) / EASING_NANOS;
        return eased < 1 && ThreadLocalRandom.current().nextDouble() > eased * eased;
    }

    /** For a caller that has waited since then and asks now and again. Past its patience, the node is probed. */
    boolean hasFrozen(long sinceNanos, long patienceNanos) {
        return hasFrozen(sinceNanos, patienceNanos, FROZEN_FACTOR);
    }

    boolean hasFrozen(long sinceNanos, long patienceNanos, int factor) {
        long now = System.nanoTime();
        if (now - sinceNanos < patienceNanos) {
            return false;
        }
        probe();
        return Math.min(now - sinceNanos, now - heardAtNanos) > factor * patienceNanos;
    }

    /** As {@link #hasFrozen}, amid a reply. Behind a load balancer, another node may be answering the probes. */
    boolean hasStalled(long sinceNanos, long patienceNanos) {
        return hasFrozen(sinceNanos, patienceNanos) || System.nanoTime() - sinceNanos > STALLED_FACTOR * patienceNanos;
    }

    /** Asks after the node's health in the background, at most once a second. Completes once that is known, or isn't asked. */
    CompletableFuture<?> probe() {
        long last = probedAtNanos.get();
        long now = System.nanoTime();
        if (now - last >= PROBE_GAP_NANOS && probedAtNanos.compareAndSet(last, now)) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/health"))
                    .timeout(PROBE_TIMEOUT)
                    .build();
            return http.send(request, head -> BodySubscribers.replacing(head.statusCode()))
                    .thenAccept(status -> {
                        heardAtNanos = System.nanoTime();
                        if (away) {
                            backAtNanos = heardAtNanos;
                            away = status != 200;
                        }
                        suspect = status != 200;
                    })
                    .exceptionally(unanswered -> null);
        }
        return CompletableFuture.completedFuture(null);
    }
}
