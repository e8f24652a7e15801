package almanac.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call of an {@link Enricher}. For each round of the plan it reads the keys, has local tables answer what they can straight away, and
 * asks for the rest by {@link Lookups#getAllAsync}, a query for each table. The next round runs on the thread that ended the last.
 */
final class EnrichmentBatch<E> {
    /** Larger queries can't share a command. */
    private static final int QUERY_KEYS = 256;

    /** So many keys are asked at a time, so that a huge batch isn't refused for its own size. */
    private static final int WAVE_KEYS = 8192;

    private static final long RETRY_MILLIS = 25;

    /** The slots of one query. */
    private record Group(TableName table, List<Integer> slots) {}

    private final Lookups lookups;
    private final List<EnrichmentPlan.Step<E>> steps;
    private final PlanTables tables;
    private final Answers answers;
    private final List<Enriched<E>> events;
    private final @Nullable String[] tenants;
    private final @Nullable KnownTable[] known;
    private final CompletableFuture<List<Enriched<E>>> result = new CompletableFuture<>();
    private final EnrichmentPlan.Field<E> tenantOf;

    private volatile long askedAtNanos;

    // These two belong to the deadlines' thread.
    private long watchedAskAtNanos;
    private long idleTicks;

    EnrichmentBatch(Lookups lookups, EnrichmentPlan<E> plan, PlanTables tables, List<? extends E> given) {
        this.lookups = lookups;
        this.steps = plan.steps;
        this.tenantOf = plan.tenant;
        this.tables = tables;
        this.answers = new Answers(tables.names, given.size());
        this.events = new ArrayList<>(given.size());
        for (E event : given) {
            events.add(new Enriched<>(event, answers, events.size()));
        }
        this.tenants = new String[events.size()];
        this.known = new KnownTable[answers.keys.length];
    }

    CompletableFuture<List<Enriched<E>>> start() {
        try {
            findTables();
            goOnFrom(0);
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
        if (!result.isDone()) {
            lookups.deadlines.watchWhole(result, this::failIfStuck);
        }
        return result;
    }

    /** It may take any number of lookups, but each of those ends in its time. */
    private void failIfStuck(Problem why) {
        long atNanos = askedAtNanos;
        if (atNanos != watchedAskAtNanos) {
            watchedAskAtNanos = atNanos;
            idleTicks = 0;
        } else if (++idleTicks > lookups.deadlines.wholeTicks()) {
            result.completeExceptionally(new UnavailableException(why, /* traced= */ false));
        }
    }

    private void findTables() {
        for (int event = 0; event < tenants.length; event++) {
            tenants[event] = tenantOf.of(events.get(event).event());
        }
        for (int event = 0; event < tenants.length; event++) {
            // A loop of its own has all names fetched from memory together.
            String tenant = tenants[event];
            tenants[event] = tenant == null || tenant.isEmpty() ? null : tenant;
        }
        @Nullable KnownTable[][] ofEvents = tables.of(tenants);
        for (int event = 0; event < tenants.length; event++) {
            @Nullable KnownTable[] own = ofEvents[event];
            for (int step = 0; step < own.length; step++) {
                known[step * tenants.length + event] = own[step];
            }
        }
    }

    private void goOnFrom(int firstStep) {
        int step = firstStep;
        while (step < steps.size()) {
            int from = step * tenants.length;
            answers.answered = from;
            int round = steps.get(step).round();
            while (step < steps.size() && steps.get(step).round() == round) {
                readKeys(step++);
            }
            int next = step;
            int to = next * tenants.length;
            if (!lookups.answerAtOnce(known, answers, from, to)) {
                CompletableFuture<Void> asked = askInWaves(groupsLeft(from, to), 0);
                if (!asked.isDone() || asked.isCompletedExceptionally()) {
                    asked.thenRun(() -> goOnFrom(next)).exceptionally(this::fail);
                    return;
                }
            }
        }
        answers.answered = answers.keys.length;
        result.complete(Collections.unmodifiableList(events));
    }

    private @Nullable Void fail(Throwable failure) {
        result.completeExceptionally(failure instanceof CompletionException ? failure.getCause() : failure);
        return null;
    }

    private void readKeys(int step) {
        EnrichmentPlan.Field<Enriched<E>> key = steps.get(step).key();
        for (int event = 0, slot = step * tenants.length; event < tenants.length; event++, slot++) {
            try {
                answers.keys[slot] = key.of(events.get(event));
            } catch (AlmanacClientException earlierFailure) {
                answers.fail(slot, earlierFailure.problem());
            }
        }
    }

    private List<Group> groupsLeft(int from, int to) {
        List<Group> groups = new ArrayList<>();
        Map<TableName, Group> filling = new LinkedHashMap<>();
        for (int slot = from; slot < to; slot++) {
            if (answers.keys[slot] == null || answers.columns[slot] != null) {
                continue;
            }
            int step = slot / tenants.length;
            String tenant = tenants[slot % tenants.length];
            TableName table = tables.nameOf(step, tenant);
            if (table == null) {
                answers.fail(
                        slot,
                        Problem.of(
                                0,
                                "invalid_request",
                                tenant == null
                                        ? "The event names no tenant."
                                        : "'" + tenant + "' is not a tenant's name."));
                continue;
            }
            if (known[slot] == null) {
                tables.learn(step, tenant, table);
            }
            Group group = filling.get(table);
            if (group == null || group.slots().size() == QUERY_KEYS) {
                group = new Group(table, new ArrayList<>(2));
                filling.put(table, group);
                groups.add(group);
            }
            group.slots().add(slot);
        }
        return groups;
    }

    private CompletableFuture<Void> askInWaves(List<Group> groups, int first) {
        for (int from = first; from < groups.size(); ) {
            int to = from;
            for (int keys = 0; to < groups.size() && keys < WAVE_KEYS; to++) {
                keys += groups.get(to).slots().size();
            }
            CompletableFuture<Void> wave = ask(groups.subList(from, to), System.nanoTime());
            int next = to;
            if (!wave.isDone() || wave.isCompletedExceptionally()) {
                return wave.thenCompose(unused -> askInWaves(groups, next));
            }
            from = next;
        }
        return CompletableFuture.completedFuture(null);
    }

    /** A client with local tables takes 35 ms of silence for an outage, so what fails in the first moments of one is asked again. */
    private CompletableFuture<Void> ask(List<Group> groups, long startNanos) {
        askedAtNanos = System.nanoTime();
        List<Query> queries = new ArrayList<>(groups.size());
        for (Group group : groups) {
            List<String> keys = new ArrayList<>(group.slots().size());
            group.slots().forEach(slot -> keys.add(Objects.requireNonNull(answers.keys[slot])));
            queries.add(new Query(group.table(), keys));
            lookups.followListOf(group.table().tenant(), /* lacksTable= */ false);
        }
        return lookups.getAllForEnricher(queries).thenCompose(all -> {
            List<Group> failed = new ArrayList<>(0);
            for (int index = 0; index < groups.size(); index++) {
                Rows rows = all.get(index);
                take(groups.get(index), rows);
                Problem problem = rows.isNoTable() ? null : rows.problem();
                if (problem != null && problem.code().equals("unavailable") && !problem.equals(Stalls.STALLED)) {
                    failed.add(groups.get(index));
                }
            }
            return failed.isEmpty() || !lookups.isWorthWaiting(startNanos)
                    ? CompletableFuture.completedFuture(null)
                    : new CompletableFuture<>()
                            .completeOnTimeout(failed, RETRY_MILLIS, TimeUnit.MILLISECONDS)
                            .thenCompose(unused -> ask(failed, startNanos));
        });
    }

    private void take(Group group, Rows rows) {
        for (int index = 0; index < group.slots().size(); index++) {
            answers.set(group.slots().get(index), rows, index);
        }
        if (rows.isNoTable() && !rows.local()) {
            lookups.followListOf(group.table().tenant(), /* lacksTable= */ true);
        }
    }
}
