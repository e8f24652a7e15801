package almanac.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.EnrichmentPlan;
import almanac.client.LookupOptions;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RotatedTokenTest {
    private final List<Runnable> releaseHooks = new ArrayList<>();
    private final RuntimeContext task = (RuntimeContext) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {RuntimeContext.class}, (self, method, arguments) -> {
                if (method.getName().equals("getUserCodeClassLoader")) {
                    return getClass().getClassLoader();
                }
                releaseHooks.add((Runnable) arguments[1]);
                return null;
            });

    private final HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    private final FlinkEnrichment enrichment = FlinkEnrichment.of(
            () -> Almanac.connect("http://127.0.0.1:" + node.getAddress().getPort(), this.givenToken),
            client -> client.openLookups(LookupOptions.DEFAULT.withDeadline(Duration.ofMinutes(1))));

    private volatile String token = "old";
    private volatile String givenToken = "old";

    RotatedTokenTest() throws IOException {
        node.createContext("/", this::answer);
        node.start();
    }

    @AfterEach
    void stop() {
        releaseHooks.forEach(Runnable::run);
        node.stop(0);
    }

    @Test
    void rotationFailsNoEventOfAnyOperatorOrOfATaskThatRestarts() throws Exception {
        var first = newTask();
        var second = newTask();
        assertThat(failureIn(first)).as("before the rotation").isEmpty();

        token = "new";
        givenToken = "new";

        assertThat(List.of(failureIn(first), failureIn(second), failureIn(newTask())))
                .containsOnly("");
    }

    @Test
    void revokedTokenFailsEventsUntilANewOneIsInPlace() throws Exception {
        var stage = newTask();
        token = "new";
        assertThat(failureIn(stage)).isEqualTo("unauthorized");

        givenToken = "new";

        while (!failureIn(stage).isEmpty()) {
            Thread.sleep(10);
        }
    }

    private SharedClient.Stage<String> newTask() throws Exception {
        return enrichment.clientIn(task)
        .new Stage<>(EnrichmentPlan.<String>byTenant(event -> "acme").lookUp("prices", event -> event));
    }

    private static String failureIn(SharedClient.Stage<String> stage) throws Exception {
        return stage.enrichAll(List.of("k"))
                .get(0)
                .failure()
                .map(failure -> failure.code())
                .orElse("");
    }

    private void answer(HttpExchange exchange) throws IOException {
        boolean isValid =
                ("Bearer " + token).equals(exchange.getRequestHeaders().getFirst("Authorization"));
        String json = !isValid
                ? "{'error':{'code':'unauthorized','message':'It is revoked.'}}"
                : exchange.getRequestMethod().equals("GET")
                        ? "{'revision':1,'tables':{},'nodes':[]}"
                        : "{'results':[{'version':1,'stale':false,'rows':[null]}]}";
        byte[] body = json.replace('\'', '"').getBytes(UTF_8);
        exchange.sendResponseHeaders(isValid ? 200 : 401, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
