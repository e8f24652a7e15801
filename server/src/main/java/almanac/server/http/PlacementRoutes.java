package almanac.server.http;

import static almanac.server.http.Reply.fields;
import static java.util.Objects.requireNonNullElse;

import almanac.engine.Engine;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Grant.Access;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import io.vertx.core.http.HttpMethod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells clients which serving nodes hold which tables. */
final class PlacementRoutes {
    private static final long BARRIER_MILLIS = 500;

    private record Logged(
            long revision, int count, @Nullable List<String> written) {
        static Logged of(Catalog catalog, long since) {
            return new Logged(
                    catalog.revision(),
                    catalog.placements().count(),
                    catalog.placements().writtenAfter(since));
        }
    }

    private final Roster roster;
    private final Engine engine;

    PlacementRoutes(Roster roster, Engine engine) {
        this.roster = roster;
        this.engine = engine;
    }

    List<Route> routes() {
        return List.of(Route.of(HttpMethod.GET, "/v1/placement", Route.Guard.ANY_TOKEN, this::placement)
                .taking("table", "since"));
    }

    /** Clients need this most when the pointer service is down, so the mirror answers if a barrier doesn't pass. */
    private CompletableFuture<Reply> placement(Exchange exchange) {
        Grant grant = exchange.grant();
        String named = exchange.options().text("table");
        TableName table = named == null ? null : TableName.parse(named);
        if (table != null) {
            grant.require(table.tenant(), table.table(), Access.READ);
        } else {
            grant.require(requireNonNullElse(grant.tenant(), ""), Access.READ);
        }
        Long since = exchange.options().number("since");
        if (since != null && table != null) {
            throw ErrorCode.INVALID_REQUEST.because("Give 'table' or 'since', not both.");
        }
        Catalog catalog = engine.node().catalog();
        return exchange.capacity
                .run(() -> Tasks.attempt("barrier", catalog::sync))
                .completeOnTimeout(false, BARRIER_MILLIS, TimeUnit.MILLISECONDS)
                .thenCompose(_ -> {
                    if (!catalog.servesLookups()) {
                        throw NodeRoutes.notCaughtUp();
                    }
                    Executor workers = exchange.capacity.workers();
                    return since == null
                            ? CompletableFuture.supplyAsync(
                                    () -> Reply.json(
                                            fields("nodes", nodes(), "tables", holders(catalog, grant, table))),
                                    workers)
                            : engine.run(() -> Logged.of(catalog, since))
                                    .thenApplyAsync(
                                            logged -> Reply.json(changes(catalog, grant, since, logged)), workers);
                });
    }

    private List<Map<String, Object>> nodes() {
        return roster.current().with(Role.SERVE).stream().map(this::describe).toList();
    }

    private Map<String, Object> describe(NodeConfig node) {
        Map<String, Object> described = fields("id", node.id(), "url", node.url(), "resp_port", node.respPort());
        if (node.zone() != null) {
            described.put("zone", node.zone());
        }
        if (engine.node().members().sides().isRemote(node.id())) {
            described.put("remote", true);
        }
        if (node.id().equals(engine.node().id())) {
            described.put("answered", true);
        }
        return described;
    }

    /** It lists tables that are still being made too, since their placement won't change when they come to exist. */
    private Map<String, Object> changes(Catalog catalog, Grant grant, long since, Logged logged) {
        boolean readsAll = grant.tenant() == null;
        List<String> written = logged.written();
        Stream<Versioned<Placement>> candidates = readsAll && written != null
                ? written.stream().map(name -> catalog.read(Placement.FAMILY, name))
                : readable(catalog, grant);
        Map<String, List<String>> changed = new LinkedHashMap<>();
        candidates
                .filter(placement -> placement.value() != null && placement.generation() > since)
                .forEach(placement ->
                        changed.put(placement.name(), placement.get().present().holders()));
        long count = readsAll ? logged.count() : readable(catalog, grant).count();
        return fields("nodes", nodes(), "tables", changed, "revision", logged.revision(), "table_count", count);
    }

    private static Stream<Versioned<Placement>> readable(Catalog catalog, Grant grant) {
        String prefix = grant.tenant() == null ? "" : grant.tenant() + "/";
        return catalog.stream(Placement.FAMILY, prefix, "")
                .filter(placement -> grant.covers(placement.name().substring(prefix.length())));
    }

    private static Map<String, List<String>> holders(Catalog catalog, Grant grant, @Nullable TableName only) {
        Stream<Versioned<Placement>> placements =
                only == null ? readable(catalog, grant) : Stream.of(catalog.read(Placement.FAMILY, only.toString()));
        Map<String, List<String>> holders = new LinkedHashMap<>();
        placements.forEach(placement -> {
            Pointer pointer = catalog.get(Pointer.FAMILY, placement.name());
            if (placement.value() != null && pointer != null && pointer.exists()) {
                holders.put(placement.name(), placement.get().present().holders());
            }
        });
        return holders;
    }
}
