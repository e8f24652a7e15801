package almanac.server.http;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.Engine;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Deadlines;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import almanac.engine.tenant.Grant.Access;
import almanac.format.bytes.Encoder;
import almanac.readers.options.Fields;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@code POST /v1/edits}. Each edit is checked alone, and then {@link ManyEdits} saves those that have passed. */
final class EditsOfTables {
    private static final String KEY = "idempotency_key";
    private static final List<String> FIELDS = Stream.concat(
                    Stream.of("tenant", "table", KEY, "actor", "tenant_id"), EditRoutes.EDIT_FIELDS.stream())
            .toList();

    /** Checking and hashing so many holds an event loop up for about as long as a light lookup may. */
    private static final int FEW = 32;

    /** About what a narrow edit holds. */
    private static final int EDIT_BYTES = 400;

    private final Engine engine;
    private final Exchange exchange;

    EditsOfTables(Engine engine, Exchange exchange) {
        this.engine = engine;
        this.exchange = exchange;
    }

    CompletableFuture<Reply> answer() {
        if (exchange.request.headers().contains("Idempotency-Key")) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "Each of these edits has its own " + KEY + ". Leave the header Idempotency-Key out.");
        }
        return exchange.withFields(List.of("edits"), body -> {
            List<?> items = body.list("edits");
            Caller sender = exchange.caller();
            boolean isFew = items.size() <= FEW;
            Executor workers = exchange.capacity.workers();
            Function<ManyEdits, CompletableFuture<List<ManyEdits.Result>>> save = none -> CompletableFuture.supplyAsync(
                            () -> read(items, sender, none), isFew ? Runnable::run : workers)
                    .thenCompose(
                            edits -> engine.run(() -> edits.saveBeside(exchange.charge(), exchange.deadlineMillis())));
            long bytes = Math.max(exchange.contentLength(), (long) EDIT_BYTES * items.size());
            return exchange.admitEdits(
                            payerOf(items),
                            bytes,
                            items.stream().anyMatch(EditsOfTables::readsRow),
                            () -> save.apply(engine.tables().manyEdits()))
                    .exceptionallyCompose(failure -> save.apply(turnedAway(failure)))
                    .thenApplyAsync(EditsOfTables::reply, isFew ? exchange::onLoop : workers);
        });
    }

    /** The edits of several tenants are admitted together, since they travel together. */
    private String payerOf(List<?> items) {
        Set<String> tenants = new HashSet<>();
        for (int index = 0; index < items.size() && tenants.size() < 2; index++) {
            if (items.get(index) instanceof Map<?, ?> edit && edit.get("tenant") instanceof String tenant) {
                tenants.add(tenant);
            }
        }
        return requireNonNullElse(
                exchange.grant().tenant(),
                tenants.size() == 1 ? tenants.iterator().next() : Budget.ALL_TENANTS);
    }

    /** As {@link Edit#readsRow}, for an edit that is yet to be read. It only chooses a line to wait in. */
    private static boolean readsRow(@Nullable Object item) {
        return item instanceof Map<?, ?> edit
                && ("patch".equals(edit.get("op"))
                        || "expire".equals(edit.get("op"))
                        || edit.containsKey("if_match")
                        || Boolean.TRUE.equals(edit.get("if_absent")));
    }

    /** Overload, and a deadline that passed in the queue, are told in each edit's result. Any other failure is thrown. */
    private ManyEdits turnedAway(Throwable failure) {
        if (AlmanacException.unwrap(failure) instanceof AlmanacException refusal
                && (Budget.isOverload(refusal) || Deadlines.isMissed(refusal))) {
            return engine.tables().manyEdits().turningAway(refusal);
        }
        throw new CompletionException(failure);
    }

    private ManyEdits read(List<?> items, Caller sender, ManyEdits edits) {
        for (Object item : items) {
            try {
                add(item, sender, edits);
            } catch (AlmanacException refusal) {
                edits.addRefused(refusal);
            }
        }
        // The JSON was charged for its parsing too, and a committer on this node needs that room.
        exchange.charge().giveBack(Math.max(0, exchange.charge().bytes() - Exchange.REQUEST_BYTES - 2 * edits.bytes()));
        return edits;
    }

    private void add(@Nullable Object item, Caller sender, ManyEdits edits) {
        Fields fields = Fields.ofObject(item, "An edit", FIELDS);
        String tenant = fields.requiredText("tenant");
        String table = fields.requiredText("table");
        exchange.grant().require(tenant, table, Access.EDIT);
        Long tenantId = TenantCheck.idOf(fields.text("tenant_id"));
        Caller caller = sender.keyedBy(keyOf(fields))
                .actingFor(requireNonNullElse(fields.text("actor"), sender.actor()))
                .inTenant(tenantId != null ? tenantId : sender.tenantId());
        edits.add(new TableName(tenant, table), caller, EditRoutes.ofItem(fields));
    }

    /** Clients send other text in a header in different ways, so such a key could have one outcome by each route. */
    private static String keyOf(Fields edit) {
        String key = edit.requiredText(KEY);
        if (key.startsWith(" ") || key.endsWith(" ") || key.chars().anyMatch(letter -> letter < ' ' || letter > '~')) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "An " + KEY + " is printable ASCII, with no space at either end, as in a header.");
        }
        return key;
    }

    private static Reply reply(List<ManyEdits.Result> results) {
        Encoder json = new Encoder(16 + 24 * results.size());
        RowJson.literal(json, "{\"results\":[");
        String comma = "";
        for (ManyEdits.Result result : results) {
            RowJson.literal(json, comma);
            Reply one = switch (result) {
                case ManyEdits.Result.Saved(long version) -> Reply.version(version);
                case ManyEdits.Result.Failed(RuntimeException cause) -> error(Failures.problemOf(cause));
            };
            json.raw(one.body(), 0, one.length());
            comma = ",";
        }
        RowJson.literal(json, "]}");
        return new Reply(200, Reply.JSON_TYPE, Map.of(), json.array(), json.size());
    }

    private static Reply error(Problem problem) {
        int status = problem.code().status();
        return Reply.json(Reply.fields("error", Reply.errorFields(problem.with("status", status)), "status", status));
    }
}
