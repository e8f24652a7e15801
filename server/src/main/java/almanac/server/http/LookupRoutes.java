package almanac.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.lookup.Queries;
import almanac.format.cells.Keys;
import almanac.readers.options.Fields;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lookups. One that this node's copy can answer at once never leaves the event loop. */
final class LookupRoutes {

    private static final List<String> FIELDS = List.of("keys", "min_version", "wait_ms");
    private static final List<String> BATCH_FIELDS = List.of("lookups", "wait_ms");
    private final Engine engine;

    LookupRoutes(Engine engine) {
        this.engine = engine;
    }

    static boolean include(Route route) {
        return route.isRead()
                && route.place() == Route.Place.HERE
                && (route.path().endsWith("/lookup")
                        || route.path().equals(EditRoutes.ROW)
                        || route.path().equals(EditRoutes.ROW_BY_OPTION));
    }

    List<Route> routes() {
        return EditRoutes.inBothForms(
                Route.of(HttpMethod.GET, EditRoutes.ROW, Route.Guard.READ, this::get)
                        .taking("min_version", "wait_ms"),
                Route.of(HttpMethod.POST, Route.TABLE + "/lookup", Route.Guard.READ, this::lookup)
                        .taking("min_version", "wait_ms"),
                Route.of(HttpMethod.POST, "/v1/lookup", Route.Guard.ANY_TOKEN, this::batch));
    }

    private CompletableFuture<Reply> get(Exchange exchange) {
        Keys keys = Keys.of(List.of(EditRoutes.keyOf(exchange)));
        return answer(exchange, exchange.table(), keys, exchange.options()).thenCompose(answer -> {
            long bytes = AnswerJson.expectedBytes(keys, answer);
            return bytes <= Limits.LIGHT_BYTES
                    ? completedFuture(AnswerJson.ofRow(keys, answer))
                    : exchange.hold(2 * bytes)
                            .thenApplyAsync(_ -> AnswerJson.ofRow(keys, answer), exchange.capacity.workers());
        });
    }

    private CompletableFuture<Reply> lookup(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(FIELDS, fields -> {
            Keys keys = Keys.of(fields.texts("keys"));
            return answer(exchange, table, keys, fields).thenCompose(answer -> {
                long bytes = AnswerJson.expectedBytes(keys, answer);
                if (bytes > Limits.LOOKUP_REPLY_BYTES) {
                    throw Limits.replyTooLarge();
                }
                AnswerJson json = new AnswerJson(bytes);
                return json.send(exchange, bytes, json.rows(keys, answer));
            });
        });
    }

    private CompletableFuture<Reply> batch(Exchange exchange) {
        return exchange.withFields(BATCH_FIELDS, batch -> new LookupBatch(engine, exchange, batch).answer());
    }

    private CompletableFuture<Answer> answer(Exchange exchange, TableName table, Keys keys, Fields fields) {
        Supplier<Allowance> allowance = () -> new Allowance(engine.node().scheduler(), exchange.charge());
        Lookups.Lookup lookup = lookupOf(exchange, table, keys, fields, Lookups.MAX_WAIT_MILLIS);
        Queries one = Queries.of(lookup);
        engine.lookups().answer(one);
        return answer(engine, exchange, lookup, one, 0, allowance);
    }

    static Lookups.Lookup lookupOf(
            Exchange exchange, TableName table, Keys keys, Fields fields, long defaultWaitMillis) {
        long minVersion = fields.number("min_version", 0);
        long waitMillis = Math.min(fields.number("wait_ms", defaultWaitMillis), exchange.leftMillis());
        return new Lookups.Lookup(table, LookupLimits.checked(keys), minVersion, waitMillis);
    }

    /** Goes on from a pass's verdict. Never completes on the engine's thread, so that what follows doesn't run there. */
    static CompletableFuture<Answer> answer(
            Engine engine,
            Exchange exchange,
            Lookups.Lookup lookup,
            Queries queries,
            int query,
            Supplier<Allowance> allowance) {
        if (queries.hasRows(query)) {
            Answer here = queries.answer(query, engine.node().id());
            // Less than this is covered by the request's charge, or by that for its JSON.
            boolean isCovered = here.bytes() <= Exchange.REQUEST_BYTES / 8;
            return completedFuture(
                    isCovered ? here : allowance.get().keep(lookup.table(), here, exchange.charge()::add));
        }
        if (queries.isSettled(query)) {
            return CompletableFuture.failedFuture(new AlmanacException(queries.problem(query)));
        }
        Lookups.chargeTask(exchange.charge(), lookup.keys());
        return engine.lookups()
                .submit(queries.isPaid(query) ? lookup.paid() : lookup, allowance)
                .whenCompleteAsync((_, _) -> {}, exchange::onLoop);
    }
}
