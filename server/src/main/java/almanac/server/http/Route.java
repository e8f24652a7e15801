package almanac.server.http;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One method on one path.
 *
 * @param path with variables in braces, as the OpenAPI file has it
 * @param options the query options that it takes; any other is refused
 * @param place which node answers it
 */
record Route(
        HttpMethod method,
        String path,
        Guard guard,
        List<String> options,
        Place place,
        Function<Exchange, CompletableFuture<Reply>> handler) {
    static final String TENANT = "/v1/tenants/{tenant}";
    static final String TABLE = TENANT + "/tables/{table}";
    static final String EDITS = "/v1/edits";
    static final String ABANDON_HISTORY = "abandon_history";
    static final String[] PAGING = {"limit", "cursor"};

    enum Place {
        HERE,
        /** Any node but one that only serves or stores. */
        WHOLE_MAP,
        /** The builder of the table in the path. */
        BUILDER,
        /** The least busy of those that share that table's uploads. */
        ANY_BUILDER;

        boolean isBuilder() {
            return this == BUILDER || this == ANY_BUILDER;
        }
    }

    /** Who may call a route. From {@code READ} to {@code MANAGE} they are rights to the tenant and any table in the path. */
    enum Guard {
        NONE,
        ANY_TOKEN,
        READ,
        EDIT,
        WRITE,
        MANAGE,
        METRICS,
        ADMIN
    }

    static Route of(HttpMethod method, String path, Guard guard, Function<Exchange, CompletableFuture<Reply>> handler) {
        return new Route(method, path, guard, List.of(), Place.HERE, handler);
    }

    /** Whether it changes nothing. Lookups do so by POST. */
    boolean isRead() {
        return method.equals(HttpMethod.GET)
                || method.equals(HttpMethod.HEAD)
                || path.endsWith("/lookup")
                || guard == Guard.READ
                || (guard == Guard.ANY_TOKEN && !isEdit());
    }

    /** Whether it edits rows, and is no upload. */
    boolean isEdit() {
        return (place == Place.HERE && guard == Guard.EDIT) || path.equals(EDITS);
    }

    Route taking(String... more) {
        List<String> all = Stream.concat(options.stream(), Stream.of(more)).toList();
        return new Route(method, path, guard, all, place, handler);
    }

    Route at(String otherPath) {
        return new Route(method, otherPath, guard, options, place, handler);
    }

    Route atBuilder() {
        return place.isBuilder() ? this : new Route(method, path, guard, options, Place.BUILDER, handler);
    }

    Route atAnyBuilder() {
        return new Route(method, path, guard, options, Place.ANY_BUILDER, handler);
    }

    /** For a route that reads tables which a serving node may not hold. */
    Route withWholeMap() {
        return place == Place.HERE ? new Route(method, path, guard, options, Place.WHOLE_MAP, handler) : this;
    }
}
