package almanac.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.LookupOptions;
import almanac.client.Query;
import almanac.client.TableName;
import almanac.reference.KnownBug;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.junit.jupiter.api.Test;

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

    private volatile String token = "old";

    @Test
    @KnownBug("user4-4")
    void taskThatRestartsAfterARefusalConnectsWithTheNewToken() throws Exception {
        HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        node.createContext("/", this::answer);
        node.start();
        try {
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            FlinkEnrichment enrichment = FlinkEnrichment.of(
                    () -> Almanac.connect(url, token),
                    client -> client.openLookups(LookupOptions.DEFAULT.withDeadline(Duration.ofMinutes(1))));
            assertThat(failureInANewTask(enrichment)).as("before the rotation").isEmpty();
            token = "new";
            failureInANewTask(enrichment);

            assertThat(failureInANewTask(enrichment)).as("after a restart").isEmpty();
        } finally {
            releaseHooks.forEach(Runnable::run);
            node.stop(0);
        }
    }

    private String failureInANewTask(FlinkEnrichment enrichment) throws Exception {
        return enrichment
                .lookupsIn(task)
                .getAll(List.of(new Query(TableName.parse("acme/prices"), List.of("k"))))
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
