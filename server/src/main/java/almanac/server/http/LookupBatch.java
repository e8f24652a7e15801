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

    private final Engine engine;
    private final Exchange exchange;
    private final Allowance allowance;
    private final long waitMillis;
    /** As they were sent. Each is checked when it begins, so that a malformed one fails alone. */
    private final List<?> lookups;
    /** For each lookup that has begun, what makes the steps that write its result. */
    private final List<CompletableFuture<Function<AnswerJson, BooleanSupplier>>> results = new ArrayList<>();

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
        while (results.size() < lookups.size() && bytes < (long) lights * Limits.LIGHT_BYTES) {
            Object item = lookups.get(results.size());
            long before = replyBytes.get();
            results.add(begin(item));
            long keyBytes = (long) keyCountOf(item) * Limits.LIGHT_BYTES / Limits.LIGHT_KEYS;
            bytes += Math.max(keyBytes, replyBytes.get() - before)
                    + (results.getLast().isDone() ? 0 : MISS_BYTES);
        }
        return results.size() < lookups.size();
    }

    /** One without a list of keys counts as one key, since its refusal is work too. */
    private static int keyCountOf(@Nullable Object item) {
        return item instanceof Map<?, ?> lookup && lookup.get("keys") instanceof List<?> keys ? keys.size() : 1;
    }

    private CompletableFuture<Function<AnswerJson, BooleanSupplier>> begin(@Nullable Object item) {
        try {
            Fields lookup = Fields.ofObject(item, "A lookup", ITEM_FIELDS);
            String tenant = lookup.requiredText("tenant");
            String table = lookup.requiredText("table");
            Keys keys = Keys.of(lookup.texts("keys"));
            exchange.grant().require(tenant, table, Access.READ);
            if (replyBytes.get() > Allowance.MAX_REPLY_BYTES) {
                throw Allowance.replyTooLarge();
            }
            return LookupRoutes.answer(
                            engine, exchange, new TableName(tenant, table), keys, lookup, waitMillis, () -> allowance)
                    .handle((answer, failure) -> failure == null ? rows(keys, answer) : error(failure));
        } catch (AlmanacException e) {
            return completedFuture(error(e));
        }
    }

    private Function<AnswerJson, BooleanSupplier> rows(Keys keys, Answer answer) {
        if (replyBytes.addAndGet(AnswerJson.expectedBytes(keys, answer)) <= Allowance.MAX_REPLY_BYTES) {
            return json -> json.rows(keys, answer);
        }
        return error(Allowance.replyTooLarge());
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
