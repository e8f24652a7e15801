package almanac.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers an outage that is only partial: nodes speak, but a table's lookup has waited for its whole deadline in vain. Later lookups of
 * that table are still tried, but don't wait. Once two tenants' <em>unknown</em> tables have stalled, which the client has neither read nor
 * found in the placement, the nodes can't tell which tables exist, and that holds for all unknown ones. One lookup at a time waits in their place, to find out when it is over. Only its lane's thread touches it.
 */
final class Stalls {
    static final Problem STALLED = Problem.of(
            0, "unavailable", "A part of the cluster is down, and no node can answer for this table. Try again later.");

    private static final int MOST_TABLES = 64;
    private static final long UNASKED_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long PROBE_GAP_MILLIS = 250;

    private final Loop loop;
    private final Function<Query, CompletableFuture<Rows>> send;
    private final Predicate<TableName> isUnknown;

    /** When each was last asked for. They are probed in this order. */
    private final Map<TableName, Long> tables = new LinkedHashMap<>();

    private boolean isWide;
    private @Nullable Query probe;

    Stalls(Loop loop, Function<Query, CompletableFuture<Rows>> send, Predicate<TableName> isUnknown) {
        this.loop = loop;
        this.send = send;
        this.isUnknown = isUnknown;
    }

    boolean isEmpty() {
        return tables.isEmpty();
    }

    /** Whether that says only that no answer is to be had. */
    static boolean isOfOutage(@Nullable Problem problem) {
        return problem != null
                && (problem.code().equals("unavailable") || problem.code().equals("no_reply"));
    }

    void waitedInVain(Query query) {
        TableName table = query.table();
        boolean widens = !isWide && isUnknown.test(table) && !tenantsOfUnknown().contains(table.tenant());
        if (!isProbe(query) && (tables.size() < MOST_TABLES || widens)) {
            tables.put(table, System.nanoTime());
            noteWidth();
            if (probe == null) {
                probeNext(0);
            }
        }
    }

    /** A node has given rows, or a refusal that stands. */
    void answered(TableName table) {
        if (!isEmpty() && tables.remove(table) != null) {
            noteWidth();
        }
    }

    private void noteWidth() {
        isWide = tenantsOfUnknown().size() > 1;
    }

    private Set<String> tenantsOfUnknown() {
        return tables.keySet().stream().filter(isUnknown).map(TableName::tenant).collect(Collectors.toSet());
    }

    /** Whether it ends once each copy has turned it down, or after a moment, since nodes may be holding it until the pointer service answers. */
    boolean cutsShort(Query query) {
        return !isEmpty()
                && !isProbe(query)
                && (tables.replace(query.table(), System.nanoTime()) != null
                        || (isWide && isUnknown.test(query.table())));
    }

    @SuppressWarnings("ReferenceEquality") // A caller's query may be equal to it.
    private boolean isProbe(Query query) {
        return query == probe;
    }

    private TableName first() {
        return tables.keySet().iterator().next();
    }

    private void probeNext(long afterMillis) {
        while (!isEmpty() && System.nanoTime() - tables.getOrDefault(first(), 0L) > UNASKED_NANOS) {
            answered(first());
        }
        if (isEmpty()) {
            probe = null;
            return;
        }
        TableName table = first();
        tables.put(table, Objects.requireNonNull(tables.remove(table)));
        Query next = new Query(table, List.of(""));
        probe = next;
        loop.schedule(
                () -> send.apply(next)
                        .whenComplete((rows, failure) ->
                                loop.guard(() -> probeNext(tables.containsKey(table) ? PROBE_GAP_MILLIS : 0))),
                afterMillis,
                TimeUnit.MILLISECONDS);
    }
}
