package almanac.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A node's address, and whether it has been answering. Thread-safe. */
final class HttpNode {
    private static final long PROBE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private final HttpClient http;
    private final URI url;
    private final AtomicLong probedAtNanos = new AtomicLong(System.nanoTime() - PROBE_GAP_NANOS);
    private volatile long heardAtNanos = System.nanoTime();
    private volatile boolean suspect;

    HttpNode(HttpClient http, URI url) {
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

    boolean isSuspect() {
        return suspect;
    }

    /** When it last answered a probe. */
    long heardAtNanos() {
        return heardAtNanos;
    }

    /** Asks after the node's health in the background, at most once a second. */
    void probe() {
        long last = probedAtNanos.get();
        long now = System.nanoTime();
        if (now - last >= PROBE_GAP_NANOS && probedAtNanos.compareAndSet(last, now)) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/health"))
                    .timeout(PROBE_TIMEOUT)
                    .build();
            http.sendAsync(request, BodyHandlers.discarding()).thenAccept(response -> {
                heardAtNanos = System.nanoTime();
                suspect = response.statusCode() != 200;
            });
        }
    }
}
