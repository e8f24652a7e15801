package almanac.server.http;

import static almanac.server.http.Reply.fields;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.AlmanacException;
import almanac.engine.Engine;
import almanac.engine.ErrorCode;
import almanac.engine.Role;
import almanac.engine.TableName;
import almanac.engine.access.Grant;
import almanac.engine.access.Grant.Access;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.task.Tasks;
import almanac.server.config.Roster;
import io.vertx.core.http.HttpMethod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Health, status, metrics and placement. */
final class NodeRoutes {
    private static final long BARRIER_MILLIS = 500;

    private final Roster roster;
    private final Engine engine;
    private final Operations operations;

    NodeRoutes(Roster roster, Engine engine, Operations operations) {
        this.roster = roster;
        this.engine = engine;
        this.operations = operations;
    }

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.GET, "/health", Route.Guard.NONE, _ -> health()),
                Route.of(HttpMethod.GET, "/v1/status", Route.Guard.ADMIN, this::status),
                Route.of(HttpMethod.GET, "/metrics", Route.Guard.READ_ALL, this::metrics),
                Route.of(HttpMethod.GET, "/v1/placement", Route.Guard.ANY_TOKEN, this::placement)
                        .taking("table", "since"));
    }

    private CompletableFuture<Reply> health() {
        if (!operations.isReady()) {
            throw notCaughtUp();
        }
        return completedFuture(
                Reply.json(fields("status", "ready", "node", engine.node().id())));
    }

    private CompletableFuture<Reply> status(Exchange exchange) {
        return operations.status().thenApplyAsync(Reply::json, exchange.capacity.workers());
    }

    private CompletableFuture<Reply> metrics(Exchange exchange) {
        return CompletableFuture.supplyAsync(
                () -> Reply.of(
                        200,
                        "text/plain; version=0.0.4; charset=utf-8",
                        operations.metrics().getBytes(UTF_8)),
                exchange.capacity.workers());
    }

    /** Clients need this most when the pointer service is down, so the mirror answers if a barrier doesn't pass. */
    private CompletableFuture<Reply> placement(Exchange exchange) {
        Grant grant = exchange.grant();
        String named = exchange.options().text("table");
        TableName table = named == null ? null : TableName.parse(named);
        if (table != null) {
            grant.require(table.tenant(), Access.READ);
        }
        Long since = exchange.options().number("since");
        if (since != null && table != null) {
            throw ErrorCode.INVALID_REQUEST.because("Give 'table' or 'since', not both.");
        }
        Catalog catalog = engine.node().catalog();
        return exchange.capacity
                .run(() -> Tasks.attempt("barrier", catalog::sync))
                .completeOnTimeout(false, BARRIER_MILLIS, TimeUnit.MILLISECONDS)
                .thenApplyAsync(
                        _ -> {
                            if (!catalog.hasSynced()) {
                                throw notCaughtUp();
                            }
                            return Reply.json(
                                    since == null
                                            ? fields("nodes", nodes(), "tables", holders(catalog, grant, table))
                                            : changes(catalog, grant, since));
                        },
                        exchange.capacity.workers());
    }

    private List<Map<String, Object>> nodes() {
        return roster.current().with(Role.SERVE).stream()
                .map(node -> fields("id", node.id(), "url", node.url(), "resp_port", node.respPort()))
                .toList();
    }

    /** It lists tables that are still being made too, since their placement won't change when they come to exist. */
    private Map<String, Object> changes(Catalog catalog, Grant grant, long since) {
        long revision = catalog.revision();
        Map<String, List<String>> changed = new LinkedHashMap<>();
        int[] count = {0};
        readable(catalog, grant).forEach(placement -> {
            count[0]++;
            if (placement.generation() > since) {
                changed.put(placement.name(), placement.get().holders());
            }
        });
        return fields("nodes", nodes(), "tables", changed, "revision", revision, "table_count", count[0]);
    }

    private static Stream<Versioned<Placement>> readable(Catalog catalog, Grant grant) {
        return catalog.stream(Placement.FAMILY, grant.tenant() == null ? "" : grant.tenant() + "/", "");
    }

    private static Map<String, List<String>> holders(Catalog catalog, Grant grant, @Nullable TableName only) {
        Stream<Versioned<Placement>> placements =
                only == null ? readable(catalog, grant) : Stream.of(catalog.read(Placement.FAMILY, only.toString()));
        Map<String, List<String>> holders = new LinkedHashMap<>();
        placements.forEach(placement -> {
            Pointer pointer = catalog.get(Pointer.FAMILY, placement.name());
            if (placement.value() != null && pointer != null && pointer.exists()) {
                holders.put(placement.name(), placement.get().holders());
            }
        });
        return holders;
    }

    private static AlmanacException notCaughtUp() {
        return ErrorCode.UNAVAILABLE.because(
                "This node is still catching up, or is stopping. Try again, or ask another.");
    }
}
