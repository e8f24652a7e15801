package almanac.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.ObjectStore;
import almanac.engine.port.Troubles;
import almanac.server.store.StoreCluster;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A bucket on loopback that holds only its mark, and whose puts the test answers. */
@Timeout(120)
class MarkBesidePutTest {
    private static final Map<String, String> KEYS = Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "key");

    private final Queue<IntSupplier> puts = new ConcurrentLinkedQueue<>();
    private final Semaphore looks = new Semaphore(0);
    private volatile boolean hasMark = true;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private HttpServer server;
    private S3ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        int port = StoreCluster.freePort();
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/", this::answer);
        server.setExecutor(threads);
        server.start();
        Map<String, String> settings =
                Map.of("s3_endpoint", "http://127.0.0.1:" + port, "s3_region", "us-east-1", "s3_bucket", "almanac");
        store = new S3ObjectStore(S3Settings.of(settings, KEYS), new Troubles(() -> 0));
        store.mark().expect();
        // The SDK loads its classes in a lane that has the patience for that.
        puts.add(() -> 200);
        store.put("base/a", new byte[1], ObjectStore.Lane.BULK).join();
        looks.drainPermits();
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
        threads.shutdownNow();
    }

    @Test
    void markIsLookedForWhileThePutIsUnderWay() {
        puts.add(() -> {
            looks.acquireUninterruptibly();
            return 200;
        });

        put();
    }

    @Test
    void putThatIsSentAgainIsNotConfirmedByAnEarlierLook() {
        puts.add(() -> {
            looks.acquireUninterruptibly(2);
            hasMark = false;
            return 500;
        });
        puts.add(() -> 200);

        assertThatThrownBy(this::put).hasMessageContaining("mark is gone");
    }

    @Test
    void lookThatWasSentBeforeAPutBeganDoesNotCountForIt() {
        List<CompletableFuture<Void>> sent = new ArrayList<>();
        MarkSightings sightings = new MarkSightings(beforeSending -> {
            beforeSending.run();
            sent.add(new CompletableFuture<>());
            return sent.getLast();
        });
        CompletableFuture<Void> first = sightings.next();
        CompletableFuture<Void> second = sightings.next();

        sent.getFirst().complete(null);
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();

        var _ = sightings.next();
        sent.getLast().complete(null);
        assertThat(second).isCompleted();
    }

    private void put() {
        store.put("pack/a", new byte[1], ObjectStore.Lane.PROMPT).join();
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("PUT")) {
                exchange.sendResponseHeaders(puts.remove().getAsInt(), -1);
            } else {
                int status = hasMark ? 200 : 404;
                looks.release();
                exchange.getResponseHeaders().set("Content-Length", "0");
                exchange.sendResponseHeaders(status, -1);
            }
        }
    }
}
