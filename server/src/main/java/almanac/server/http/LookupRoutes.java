package almanac.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.AlmanacException;
import almanac.engine.Engine;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.Problem;
import almanac.engine.TableName;
import almanac.engine.access.Grant.Access;
import almanac.engine.serve.Answer;
import almanac.engine.serve.Lookups;
import almanac.format.Keys;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lookups. One that this node's copy can answer at once never leaves the event loop. */
final class LookupRoutes {
    private static final List<String> FIELDS = List.of("keys", "min_version", "wait_ms");
    private static final List<String> BATCH_FIELDS = List.of("lookups", "wait_ms");
    private static final List<String> ITEM_FIELDS = List.of("tenant", "table", "keys", "min_version", "wait_ms");
    private static final int MAX_KEYS_PER_BATCH = 10 * Limits.KEYS_PER_LOOKUP;

    private final Engine engine;

    LookupRoutes(Engine engine) {
        this.engine = engine;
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
        String key = EditRoutes.keyOf(exchange);
        if (key.isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("A key can't be empty. To list rows, drop the last slash.");
        }
        Keys keys = Keys.of(List.of(key));
        return answer(exchange, exchange.table(), keys, exchange.options(), Lookups.MAX_WAIT_MILLIS)
                .thenApply(answer -> AnswerJson.ofRow(keys, answer));
    }

    private CompletableFuture<Reply> lookup(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(FIELDS, fields -> {
            Keys keys = Keys.of(fields.texts("keys"));
            return answer(exchange, table, keys, fields, Lookups.MAX_WAIT_MILLIS)
                    .thenCompose(answer -> {
                        long bytes = AnswerJson.expectedBytes(keys, answer);
                        return render(exchange, bytes, json -> json.rows(keys, answer));
                    });
        });
    }

    private CompletableFuture<Reply> batch(Exchange exchange) {
        return exchange.withFields(BATCH_FIELDS, batch -> {
            long waitMillis = batch.number("wait_ms", Lookups.MAX_WAIT_MILLIS);
            List<Fields> lookups = new ArrayList<>();
            int keyCount = 0;
            for (Object item : batch.list("lookups")) {
                lookups.add(Fields.ofObject(item, "A lookup", ITEM_FIELDS));
                keyCount += lookups.getLast().list("keys").size();
            }
            if (keyCount > MAX_KEYS_PER_BATCH) {
                throw ErrorCode.TOO_LARGE.because(
                        "A batch of lookups has at most " + MAX_KEYS_PER_BATCH + " keys. Split it into several.");
            }
            AtomicLong bytes = new AtomicLong(16);
            List<CompletableFuture<Consumer<AnswerJson>>> results = new ArrayList<>(lookups.size());
            for (Fields lookup : lookups) {
                results.add(result(exchange, lookup, waitMillis, bytes));
            }
            return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> render(exchange, bytes.get(), json -> {
                        json.literal("{\"results\":[");
                        for (int index = 0; index < results.size(); index++) {
                            results.get(index).resultNow().accept(index == 0 ? json : json.literal(","));
                        }
                        json.literal("]}");
                    }));
        });
    }

    /** What writes one result of a batch. {@code bytes} sums the answers that the batch holds, and so bounds them. */
    private CompletableFuture<Consumer<AnswerJson>> result(
            Exchange exchange, Fields lookup, long waitMillis, AtomicLong bytes) {
        String tenant = lookup.requiredText("tenant");
        String table = lookup.requiredText("table");
        Keys keys = Keys.of(lookup.texts("keys"));
        CompletableFuture<Answer> answered;
        try {
            exchange.grant().require(tenant, Access.READ);
            if (bytes.get() > AnswerJson.MAX_BYTES) {
                throw AnswerJson.tooLarge();
            }
            answered = answer(exchange, new TableName(tenant, table), keys, lookup, waitMillis);
        } catch (AlmanacException e) {
            answered = CompletableFuture.failedFuture(e);
        }
        return answered.handle((answer, failure) -> {
            if (failure == null && bytes.addAndGet(AnswerJson.expectedBytes(keys, answer)) <= AnswerJson.MAX_BYTES) {
                return json -> json.rows(keys, answer);
            }
            Problem problem = Failures.problemOf(failure == null ? AnswerJson.tooLarge() : failure);
            return json -> json.error(problem);
        });
    }

    /** Never completes on the engine's thread, so that what follows doesn't run there. */
    private CompletableFuture<Answer> answer(
            Exchange exchange, TableName table, Keys keys, Fields fields, long defaultWaitMillis) {
        long minVersion = fields.number("min_version", 0);
        long waitMillis = fields.number("wait_ms", defaultWaitMillis);
        Answer here = engine.lookups().tryHere(table, LookupLimits.checked(keys), minVersion);
        if (here != null) {
            return completedFuture(here);
        }
        Lookups.Lookup lookup = new Lookups.Lookup(table, keys, minVersion, waitMillis);
        return exchange.capacity
                .run(() -> engine.lookups().lookup(lookup))
                .whenCompleteAsync((_, _) -> {}, exchange::onLoop);
    }

    private static CompletableFuture<Reply> render(Exchange exchange, long bytes, Consumer<AnswerJson> write) {
        Supplier<Reply> reply = () -> {
            AnswerJson json = new AnswerJson(bytes);
            write.accept(json);
            return json.reply(200);
        };
        return bytes <= 4 * Exchange.LIGHT_BYTES
                ? completedFuture(reply.get())
                : CompletableFuture.supplyAsync(reply, exchange.capacity.workers());
    }
}
