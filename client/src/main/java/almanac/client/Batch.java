package almanac.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one call, and where their answers go. The caller's thread encodes them, and hands them to one {@link Lane} in one
 * step. After that they belong to that lane's thread.
 */
abstract sealed class Batch {
    /** Fewer are better sent as lookups of their own, which share their commands with other calls'. */
    private static final int LEAST_FOR_SUB_BATCHES = 16;

    final long startedAtNanos = System.nanoTime();
    final Query[] queries;
    final @Nullable KnownTable[] tables;
    final long keys;

    /** Every query is in one of these two. */
    List<SubBatch> subBatches = List.of();

    List<PendingLookup> lookups = List.of();

    /** The one that arrived at its lane before it. */
    @Nullable
    Batch next;

    private Batch(Query query, SeenVersions seen) {
        queries = new Query[] {query};
        tables = new KnownTable[] {seen.find(query.table())};
        keys = query.keys().size();
        lookups = List.of(new PendingLookup(this, 0));
    }

    private Batch(Query[] queries, SeenVersions seen, Routes routes) {
        this.queries = queries;
        tables = seen.findAll(queries);
        lookups = new ArrayList<>();
        List<SubBatch.Plan> plans = new ArrayList<>();
        int[] nextInPlan = new int[queries.length];
        // Of each node, the plan that is being filled.
        IdentityHashMap<Routes.Target, SubBatch.Plan> open = new IdentityHashMap<>(4);
        long allKeys = 0;
        for (int index = 0; index < queries.length; index++) {
            int itsKeys = queries[index].keys().size();
            allKeys += itsKeys;
            Routes.Target target = queries.length < LEAST_FOR_SUB_BATCHES ? null : targetOf(index, routes);
            if (target == null) {
                lookups.add(new PendingLookup(this, index));
                continue;
            }
            SubBatch.Plan plan = open.get(target);
            if (plan != null && plan.keys + itsKeys <= Commands.BATCH_KEYS) {
                plan.add(index, itsKeys, nextInPlan);
            } else {
                plan = new SubBatch.Plan(target, index, itsKeys);
                open.put(target, plan);
                plans.add(plan);
            }
        }
        keys = allKeys;
        subBatches = new ArrayList<>(plans.size());
        plans.forEach(plan -> subBatches.add(new SubBatch(this, plan, nextInPlan)));
    }

    /** Null for a query that needs the lane's choice. */
    private Routes.@Nullable Target targetOf(int index, Routes routes) {
        KnownTable table = tables[index];
        if (!PendingLookup.fitsInBatch(queries[index], table)) {
            return null;
        } else if (table == null) {
            // Mostly a table that doesn't exist.
            Route route = routes.of(queries[index].table());
            return route.targets.isEmpty() ? null : route.target(route.preferred(), 0);
        }
        return table.slow || table.isDenied() ? null : table.preferred;
    }

    int firstTenant() {
        return lookups.isEmpty() ? subBatches.get(0).firstTenant() : lookups.get(0).tenant;
    }

    /** Called once for each query, also if it has failed. */
    abstract void answer(int index, Rows rows);

    /** One query, whose failure is its future's. */
    static final class One extends Batch implements Deadlines.Expiry {
        final CompletableFuture<Rows> result = new CompletableFuture<>();

        One(Query query, SeenVersions seen) {
            super(query, seen);
        }

        @Override
        void answer(int index, Rows rows) {
            if (rows.problem() != null) {
                result.completeExceptionally(rows.failure().orElseThrow());
            } else {
                result.complete(rows);
            }
        }

        @Override
        public void expire(Problem why) {
            answer(0, Rows.failed(queries[0], why));
        }
    }

    /** At least one query, each of which fails alone. */
    static final class Many extends Batch implements Deadlines.Expiry {
        final CompletableFuture<List<Rows>> result = new CompletableFuture<>();

        private final Rows[] answers;
        private final @Nullable ObjIntConsumer<Rows> each;

        /** Held while {@link #each} is called, which a thread that ends the call at its deadline does too. */
        private final @Nullable ReentrantLock calling;

        private int unanswered;

        Many(Query[] queries, SeenVersions seen, Routes routes, @Nullable ObjIntConsumer<Rows> each) {
            super(queries, seen, routes);
            this.answers = new Rows[queries.length];
            this.each = each;
            this.calling = each == null ? null : new ReentrantLock();
            this.unanswered = queries.length;
        }

        @Override
        void answer(int index, Rows rows) {
            if (calling == null) {
                answers[index] = rows;
            } else {
                calling.lock();
                try {
                    handOver(index, rows);
                } finally {
                    calling.unlock();
                }
            }
            if (--unanswered == 0) {
                complete(answers);
            }
        }

        @Override
        public void expire(Problem why) {
            if (calling == null) {
                // The lane may still be filling its own. Rows are immutable, so those that are seen here are whole.
                Rows[] sofar = answers.clone();
                Arrays.setAll(sofar, index -> sofar[index] != null ? sofar[index] : Rows.failed(queries[index], why));
                complete(sofar);
            } else if (calling.tryLock()) {
                try {
                    for (int index = 0; index < answers.length; index++) {
                        handOver(index, Rows.failed(queries[index], why));
                    }
                } finally {
                    calling.unlock();
                }
                complete(answers);
            }
        }

        private void handOver(int index, Rows rows) {
            if (answers[index] == null) {
                answers[index] = rows;
                try {
                    Objects.requireNonNull(each).accept(rows, index);
                } catch (RuntimeException | Error callersOwn) {
                    result.completeExceptionally(callersOwn);
                }
            }
        }

        private void complete(Rows[] all) {
            result.complete(Collections.unmodifiableList(Arrays.asList(all)));
        }
    }

    /** A lookup once more, for another least version. */
    static final class Repeat extends Batch {
        private final PendingLookup earlier;

        Repeat(PendingLookup earlier, long minVersion, SeenVersions seen) {
            super(new Query(earlier.query.table(), earlier.query.keys(), minVersion), seen);
            this.earlier = earlier;
        }

        @Override
        void answer(int index, Rows rows) {
            earlier.answer(rows);
        }
    }
}
