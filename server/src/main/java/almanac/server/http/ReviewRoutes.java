package almanac.server.http;

import static java.util.Objects.requireNonNull;

import almanac.engine.Engine;
import almanac.engine.catalog.Ids;
import almanac.engine.core.TableName;
import almanac.engine.upload.Reviews;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Looking at a replace that is in review, and approving it. Only a builder runs these handlers. */
final class ReviewRoutes {
    private final Engine engine;

    ReviewRoutes(Engine engine) {
        this.engine = engine;
    }

    List<Route> routes() {
        return Stream.of(
                        Route.of(HttpMethod.POST, UploadRoutes.UPLOAD + "/lookup", Route.Guard.EDIT, this::lookup),
                        export(HttpMethod.GET),
                        export(HttpMethod.HEAD),
                        Route.of(HttpMethod.POST, UploadRoutes.UPLOAD + "/approve", Route.Guard.EDIT, this::approve))
                .map(Route::atBuilder)
                .toList();
    }

    private Route export(HttpMethod method) {
        return Route.of(method, UploadRoutes.UPLOAD + HistoryRoutes.EXPORT, Route.Guard.EDIT, this::export)
                .taking("format", "spreadsheet", "where", "contains", "columns");
    }

    private CompletableFuture<Reply> lookup(Exchange exchange) {
        TableName table = exchange.table();
        long upload = UploadRoutes.id(exchange);
        return exchange.withFields(List.of("keys"), body -> {
            List<String> keys = body.texts("keys");
            LookupLimits.checkedCount(keys.size());
            Supplier<Reviews.Rows> lookup =
                    () -> reviews().lookup(table, exchange.grant().credential(), upload, keys, exchange.charge());
            return exchange.capacity
                    .run(() -> engine.lookups().charged(table, keys.size(), lookup))
                    .thenCompose(found -> SlicedReply.listing(
                            exchange,
                            Reply.fields("upload", Ids.text(upload), "version", found.version()),
                            "rows",
                            new SlicedReply.Items(found.rows().iterator(), null)));
        });
    }

    private CompletableFuture<Reply> export(Exchange exchange) {
        TableName table = exchange.table();
        long upload = UploadRoutes.id(exchange);
        ExportStream stream = new ExportStream(exchange, table, Ids.text(upload), engine.node());
        return stream.from(() -> {
            reviews().export(table, exchange.grant().credential(), upload, stream, exchange.charge());
            return (digest, rows) ->
                    engine.reads().noteExport(table, engine.node().table(table), digest, rows);
        });
    }

    private CompletableFuture<Reply> approve(Exchange exchange) {
        TableName table = exchange.table();
        long upload = UploadRoutes.id(exchange);
        return exchange.withoutFields(() -> exchange.run(
                () -> reviews().approve(table, exchange.caller(), upload),
                result -> Reply.json(UploadReplies.result(result))));
    }

    private Reviews reviews() {
        return requireNonNull(engine.builder()).reviews();
    }
}
