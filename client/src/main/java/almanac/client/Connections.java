package almanac.client;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP client, made closable on every Java from 17. Thread-safe. */
final class Connections {
    private final Set<Runnable> cancels = ConcurrentHashMap.newKeySet();
    private volatile @Nullable HttpClient http;

    Connections(@Nullable SSLContext tls) {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .connectTimeout(Duration.ofSeconds(2));
        if (tls == null) {
            // Empty ones leave each connection with its context's own.
            builder.sslParameters(new SSLParameters());
        }
        http = builder.sslContext(tls == null ? DefaultTls.whenNeeded() : tls).build();
    }

    /**
     * The JDK completes its own future in the common pool, whose workers may all be waiting for replies. So this one is completed
     * by the reader of the body. Cancelling it ends the request.
     */
    <T> CompletableFuture<T> send(HttpRequest request, HttpResponse.BodyHandler<T> reader) {
        HttpClient client = http;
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
        HttpClient client = http;
        http = null;
        cancels.forEach(Runnable::run);
        if (client != null) {
            try {
                HttpClient.class.getMethod("shutdownNow").invoke(client);
            } catch (ReflectiveOperationException beforeJava21) {
                // There its thread and idle connections end when it is collected.
            }
        }
    }
}
