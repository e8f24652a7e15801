package almanac.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.lookup.Queries;
import almanac.engine.tenant.Grant.Access;
import almanac.format.cells.Keys;
import almanac.readers.options.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One {@code POST /v1/lookup}. It leaves its event loop once it has done as much there as one light lookup may. */
final class LookupBatch {
    private static final List<String> ITEM_FIELDS = List.of("tenant", "table", "keys", "min_version", "wait_ms");
    private static final int MAX_KEYS = 10 * Limits.KEYS_PER_LOOKUP;
    /** What a lookup that missed the fast path counts as. Most cost nothing there, and a few a whole light lookup. */
    private static final int MISS_BYTES = Limits.LIGHT_BYTES / 16;

    /** @param keys as they were sent */
    private record Pending(
            Lookups.Lookup lookup, Keys keys, CompletableFuture<Function<AnswerJson, BooleanSupplier>> result) {}

    private final Engine engine;
    private final Exchange exchange;
    private final Allowance allowance;
    private final long waitMillis;
    /** As they were sent. Each is checked when it begins, so that a malformed one fails alone. */
    private final List<?> lookups;
    /** For each lookup that has been read, what makes the steps that write its result. */
    private final List<CompletableFuture<Function<AnswerJson, BooleanSupplier>>> results = new ArrayList<>();

    /** Those that have been read, and are yet to get a verdict. */
    private List<Pending> pending = new ArrayList<>();

    private final AtomicLong replyBytes = new AtomicLong(16);

    LookupBatch(Engine engine, Exchange exchange, Fields batch) {
        this.engine = engine;
        this.exchange = exchange;
        allowance = new Allowance(engine.node().scheduler(), exchange.charge());
        waitMillis = batch.number("wait_ms", Lookups.MAX_WAIT_MILLIS);
        lookups = batch.list("lookups");
        int keyCount = 0;
        for (Object item : lookups) {
            keyCount += keyCountOf(item);
        }
        if (keyCount > MAX_KEYS) {
            throw ErrorCode.TOO_LARGE.because(
                    "A batch of lookups has at most " + MAX_KEYS + " keys. Split it into several.");
        }
    }

    CompletableFuture<Reply> answer() {
        CompletableFuture<?> begun = beginSome(1)
                ? exchange.inTurn(() -> {
                    boolean more = true;
                    while (more) {
                        more = engine.node().compute(() -> beginSome(8));
                    }
                    return more;
                })
                : completedFuture(false);
        return begun.thenCompose(_ -> CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)))
                .thenComposeAsync(_ -> render(), exchange::onLoop);
    }

    /** Begins as much work as so many light lookups at their largest, and returns whether any is left. */
    private boolean beginSome(int lights) {
        long bytes = 0;
        while (hasMore() && bytes < (long) lights * Limits.LIGHT_BYTES) {
            int keys = pending.stream().mapToInt(left -> left.keys().count()).sum();
            while (results.size() < lookups.size() && keys < Limits.LIGHT_KEYS) {
                Object item = lookups.get(results.size());
                keys += Math.max(1, keyCountOf(item));
                results.add(read(item));
            }
            long before = replyBytes.get();
            bytes += (long) MISS_BYTES * beginPending(keys);
            bytes += Math.max((long) keys * Limits.LIGHT_BYTES / Limits.LIGHT_KEYS, replyBytes.get() - before);
        }
        return hasMore();
    }

    private boolean hasMore() {
        return results.size() < lookups.size() || !pending.isEmpty();
    }

    /** Takes them through one pass. Returns how many must wait. */
    private int beginPending(int keys) {
        List<Pending> tried = pending;
        pending = new ArrayList<>();
        if (replyBytes.get() > Limits.LOOKUP_REPLY_BYTES) {
            tried.forEach(one -> one.result().complete(error(Limits.replyTooLarge())));
            return 0;
        }
        Queries queries = new Queries(Queries.Later.SUBMITTED, tried.size(), Math.min(keys, Limits.LIGHT_KEYS), 0);
        tried.forEach(one -> queries.add(one.lookup()));
        engine.lookups().answer(queries);
        int waiting = 0;
        for (int query = 0; query < tried.size(); query++) {
            Pending one = tried.get(query);
            if (queries.verdict(query) == Queries.Verdict.UNTRIED) {
                pending.add(queries.isPaid(query) ? new Pending(one.lookup().paid(), one.keys(), one.result()) : one);
            } else {
                begin(one, queries, query);
                waiting += one.result().isDone() ? 0 : 1;
            }
        }
        return waiting;
    }

    /** One without a list of keys counts as one key, since its refusal is work too. */
    private static int keyCountOf(@Nullable Object item) {
        return item instanceof Map<?, ?> lookup && lookup.get("keys") instanceof List<?> keys ? keys.size() : 1;
    }

    /** Checks a lookup, and adds it to those that are pending. */
    private CompletableFuture<Function<AnswerJson, BooleanSupplier>> read(@Nullable Object item) {
        try {
            Fields fields = Fields.ofObject(item, "A lookup", ITEM_FIELDS);
            String tenant = fields.requiredText("tenant");
            String table = fields.requiredText("table");
            Keys keys = Keys.of(fields.texts("keys"));
            exchange.grant().require(tenant, table, Access.READ);
            Lookups.Lookup lookup =
                    LookupRoutes.lookupOf(exchange, new TableName(tenant, table), keys, fields, waitMillis);
            pending.add(new Pending(lookup, keys, new CompletableFuture<>()));
            return pending.getLast().result();
        } catch (AlmanacException e) {
            return completedFuture(error(e));
        }
    }

    private void begin(Pending one, Queries queries, int query) {
        try {
            LookupRoutes.answer(engine, exchange, one.lookup(), queries, query, () -> allowance)
                    .handle((answer, failure) -> failure == null ? rows(one.keys(), answer) : error(failure))
                    .whenComplete((steps, bug) -> one.result().complete(bug == null ? steps : error(bug)));
        } catch (AlmanacException e) {
            one.result().complete(error(e));
        }
    }

    private Function<AnswerJson, BooleanSupplier> rows(Keys keys, Answer answer) {
        if (replyBytes.addAndGet(AnswerJson.expectedBytes(keys, answer)) <= Limits.LOOKUP_REPLY_BYTES) {
            return json -> json.rows(keys, answer);
        }
        return error(Limits.replyTooLarge());
    }

    private static Function<AnswerJson, BooleanSupplier> error(Throwable failure) {
        Problem problem = Failures.problemOf(failure);
        return json -> () -> {
            json.error(problem);
            return false;
        };
    }

    private CompletableFuture<Reply> render() {
        AnswerJson json = new AnswerJson(replyBytes.get()).literal("{\"results\":[");
        return json.send(exchange, replyBytes.get(), new BooleanSupplier() {
            private int written;
            private BooleanSupplier current = () -> false;

            @Override
            public boolean getAsBoolean() {
                if (current.getAsBoolean()) {
                    return true;
                }
                if (written == results.size()) {
                    json.literal("]}");
                    return false;
                }
                current = results.get(written).resultNow().apply(written++ == 0 ? json : json.literal(","));
                return true;
            }
        });
    }
}
