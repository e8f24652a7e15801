package almanac.server.http;

import static almanac.server.http.Reply.fields;

import almanac.engine.Engine;
import almanac.engine.core.Caller;
import almanac.engine.core.Limit;
import almanac.engine.tenant.Quotas;
import io.vertx.core.http.HttpMethod;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A tenant's limits. */
final class QuotaRoutes {
    private static final List<String> LIMITS =
            Stream.of(Limit.values()).map(Limit::label).toList();

    private final Engine engine;

    QuotaRoutes(Engine engine) {
        this.engine = engine;
    }

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.GET, Route.TENANT, Route.Guard.READ, this::show),
                Route.of(HttpMethod.PATCH, Route.TENANT, Route.Guard.ADMIN, this::change));
    }

    private CompletableFuture<Reply> show(Exchange exchange) {
        String tenant = exchange.tenant();
        return exchange.run(
                () -> {
                    engine.node().catalog().sync();
                    engine.tenants().require(tenant);
                    return describe(tenant);
                },
                Reply::json);
    }

    private CompletableFuture<Reply> change(Exchange exchange) {
        String tenant = exchange.tenant();
        Caller caller = exchange.caller();
        return exchange.withFields(LIMITS, body -> {
            Map<Limit, Long> set = new EnumMap<>(Limit.class);
            Set<Limit> reset = EnumSet.noneOf(Limit.class);
            for (Limit limit : Limit.values()) {
                String value = body.text(limit.label());
                if ("default".equals(value)) {
                    reset.add(limit);
                } else if (value != null) {
                    set.put(limit, body.requiredNumber(limit.label(), limit.least(), Long.MAX_VALUE));
                }
            }
            return exchange.run(
                    () -> {
                        engine.tenants().require(tenant);
                        engine.limits().change(tenant, caller, set, reset);
                        return describe(tenant);
                    },
                    Reply::json);
        });
    }

    private Map<String, Object> describe(String tenant) {
        Quotas.Usage usage = engine.quotas().usage(tenant);
        Map<String, Object> reply = fields("tenant", tenant);
        for (Limit limit : Limit.values()) {
            reply.put(limit.label(), engine.limits().of(tenant, limit));
        }
        reply.put("overridden", engine.limits().overrides(tenant).keySet());
        reply.put(
                "used",
                fields(
                        "storage_bytes",
                        usage.bytes(),
                        "history_bytes",
                        usage.historyBytes(),
                        "tables",
                        usage.tables().size()));
        return reply;
    }
}
