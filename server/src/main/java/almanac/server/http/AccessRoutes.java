package almanac.server.http;

import static almanac.server.http.Reply.fields;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.Engine;
import almanac.engine.access.Grant;
import almanac.engine.access.Grant.Access;
import io.vertx.core.http.HttpMethod;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tenants and tokens. */
final class AccessRoutes {
    private static final int SALT_BYTES = 24;

    private final SecureRandom random = new SecureRandom();
    private final Engine engine;

    AccessRoutes(Engine engine) {
        this.engine = engine;
    }

    List<Route> routes() {
        return List.of(
                admin(HttpMethod.GET, "/v1/tenants", this::listTenants).taking(Route.PAGING),
                admin(HttpMethod.PUT, Route.TENANT, this::createTenant),
                admin(
                        HttpMethod.POST,
                        Route.TENANT + "/tokens",
                        exchange -> issue(exchange, exchange.tenant(), "read", "write")),
                admin(HttpMethod.POST, "/v1/tokens", exchange -> issue(exchange, null, "read")),
                admin(
                        HttpMethod.DELETE,
                        Route.TENANT + "/tokens/{id}",
                        exchange -> revoke(exchange, exchange.tenant())),
                admin(HttpMethod.DELETE, "/v1/tokens/{id}", exchange -> revoke(exchange, null)),
                Route.of(HttpMethod.GET, "/v1/whoami", Route.Guard.ANY_TOKEN, AccessRoutes::whoAmI));
    }

    private static Route admin(HttpMethod method, String path, Function<Exchange, CompletableFuture<Reply>> handler) {
        return Route.of(method, path, Route.Guard.ADMIN, handler);
    }

    private CompletableFuture<Reply> listTenants(Exchange exchange) {
        String cursor = exchange.options().pageCursor();
        int limit = exchange.options().pageLimit();
        return exchange.run(
                () -> engine.tenants().list(cursor, limit),
                page -> Reply.page("tenants", page, name -> Map.of("name", name)));
    }

    private CompletableFuture<Reply> createTenant(Exchange exchange) {
        String tenant = exchange.tenant();
        return exchange.withoutFields(() -> exchange.run(
                () -> {
                    engine.tenants().create(tenant);
                    return Map.of("tenant", tenant);
                },
                Reply::json));
    }

    private CompletableFuture<Reply> issue(Exchange exchange, @Nullable String tenant, String... accesses) {
        return exchange.withFields(List.of("access"), body -> {
            Access access =
                    Access.valueOf(body.requiredOneOf("access", accesses).toUpperCase(Locale.ROOT));
            byte[] bytes = new byte[SALT_BYTES];
            random.nextBytes(bytes);
            String key = exchange.caller().idempotencyKey();
            String salt = HexFormat.of().formatHex(bytes);
            return exchange.run(() -> engine.tenants().issue(tenant, access, key, salt), Reply::json);
        });
    }

    private CompletableFuture<Reply> revoke(Exchange exchange, @Nullable String tenant) {
        String id = exchange.path("{id}");
        return exchange.withoutFields(() -> exchange.run(
                () -> {
                    engine.tenants().revoke(tenant, id);
                    return fields("id", id, "revoked", true);
                },
                Reply::json));
    }

    private static CompletableFuture<Reply> whoAmI(Exchange exchange) {
        Grant grant = exchange.grant();
        String access = grant.access().name().toLowerCase(Locale.ROOT);
        return completedFuture(Reply.json(fields("token", grant.token(), "tenant", grant.tenant(), "access", access)));
    }
}
