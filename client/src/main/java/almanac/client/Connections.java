package almanac.client;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP client, made closable on every Java from 17, and replaced if an error has ended its thread. Thread-safe. */
final class Connections {
    private final Set<Runnable> cancels = ConcurrentHashMap.newKeySet();
    private final HttpClient.Builder builder;
    private volatile @Nullable Running http;

    /** @param selector the thread without which it answers nothing. Null in a JDK that names it otherwise */
    private record Running(HttpClient client, @Nullable Thread selector) {
        /** Before Java 21 only that thread tells whether a client has ended. It has the number with which the client's name ends. */
        static Running of(HttpClient client) {
            String name = client.toString().replaceFirst(".*\\((\\d+)\\)", "HttpClient-$1-SelectorManager");
            Thread[] threads = new Thread[2 * Thread.activeCount() + 16];
            return new Running(
                    client,
                    Arrays.stream(threads, 0, Thread.enumerate(threads))
                            .filter(thread -> thread.getName().equals(name))
                            .findAny()
                            .orElse(null));
        }

        boolean hasEnded() {
            return selector != null && !selector.isAlive();
        }
    }

    Connections(@Nullable SSLContext tls) {
        builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .connectTimeout(Duration.ofSeconds(2))
                .sslContext(tls == null ? DefaultTls.whenNeeded() : tls);
        if (tls == null) {
            // Empty ones leave each connection with its context's own.
            builder.sslParameters(new SSLParameters());
        }
        http = Running.of(builder.build());
    }

    /** Null if it is closed. */
    private @Nullable HttpClient client() {
        Running running = http;
        if (running != null && running.hasEnded()) {
            running = renew();
        }
        return running == null ? null : running.client();
    }

    private synchronized @Nullable Running renew() {
        Running running = http;
        if (running != null && running.hasEnded()) {
            http = Running.of(builder.build());
        }
        return http;
    }

    /**
     * The JDK completes its own future in the common pool, whose workers may all be waiting for replies. So this one is completed
     * by the reader of the body. Cancelling it ends the request.
     */
    <T> CompletableFuture<T> send(HttpRequest request, HttpResponse.BodyHandler<T> reader) {
        HttpClient client = client();
        if (client == null) {
            return CompletableFuture.failedFuture(new IOException("closed"));
        }
        CompletableFuture<T> reply = new CompletableFuture<>();
        CompletableFuture<?> sent = client.sendAsync(
                request, head -> HttpResponse.BodySubscribers.mapping(reader.apply(head), reply::complete));
        sent.whenComplete((response, failure) -> {
            if (failure != null) {
                reply.completeExceptionally(failure);
            }
        });
        Runnable forget = atClose(() -> reply.cancel(true));
        reply.whenComplete((response, failure) -> {
            forget.run();
            if (reply.isCancelled()) {
                sent.cancel(true);
            }
        });
        return reply;
    }

    /** Runs it at the closing, or now if that has been. Running the result takes that back. */
    Runnable atClose(Runnable cancel) {
        cancels.add(cancel);
        if (isClosed()) {
            cancel.run();
        }
        return () -> cancels.remove(cancel);
    }

    boolean isClosed() {
        return http == null;
    }

    void close() {
        Running running;
        synchronized (this) {
            running = http;
            http = null;
        }
        cancels.forEach(Runnable::run);
        if (running != null) {
            try {
                HttpClient.class.getMethod("shutdownNow").invoke(running.client());
            } catch (ReflectiveOperationException beforeJava21) {
                // There its thread and idle connections end when it is collected.
            }
        }
    }
}
