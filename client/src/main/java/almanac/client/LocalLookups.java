package almanac.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each lookup is answered. A local table answers if it is fresh and has the version. Otherwise the network is asked, and a
 * stale table answers if that fails, or at once while no node answers. Thread-safe.
 */
final class LocalLookups {
    /** One query in so many is counted for its table, since threads that write to a table's image slow its other readers. */
    private static final int SAMPLE = 16;

    /** What a lookup expects of the network, which decides whether a stale table answers it. */
    enum Network {
        MAY_ANSWER,
        HAS_FAILED,
        /** An enricher's, during an outage and soon after it. See {@link Lookups#isOutOrRecovering}. */
        IS_SPARED
    }

    final LocalKeeper keeper;

    private final Lookups network;
    private final SeenVersions seen;
    private final LongAdder localKeys = new LongAdder();
    private final LongAdder staleKeys = new LongAdder();
    private final LongAdder remoteKeys = new LongAdder();
    private final LongAdder fallbackKeys = new LongAdder();

    LocalLookups(Lookups network, SeenVersions seen, LocalKeeper keeper) {
        this.network = network;
        this.seen = seen;
        this.keeper = keeper;
    }

    CompletableFuture<Rows> get(Query query) {
        Rows here = answerHere(new Query[] {query}, Network.MAY_ANSWER)[0];
        CompletableFuture<Rows> result = new CompletableFuture<>();
        if (here != null) {
            complete(result, here);
        } else {
            network.deadlines.watchWhole(result);
            var unused = answerRest(new Query[] {query}, List.of(0), (rows, index) -> complete(result, rows));
        }
        return result;
    }

    CompletableFuture<List<Rows>> getAll(List<Query> list, @Nullable ObjIntConsumer<Rows> each, Network expected) {
        Query[] queries = list.toArray(new Query[0]);
        @Nullable Rows[] answers = answerHere(queries, expected);
        List<Integer> left = new ArrayList<>(0);
        try {
            for (int index = 0; index < answers.length; index++) {
                Rows rows = answers[index];
                if (rows == null) {
                    left.add(index);
                } else if (each != null) {
                    each.accept(rows, index);
                }
            }
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
        List<Rows> all = Collections.unmodifiableList(Arrays.asList(answers));
        if (left.isEmpty()) {
            return CompletableFuture.completedFuture(all);
        }
        ObjIntConsumer<Rows> answered = (rows, index) -> {
            synchronized (all) {
                answers[index] = rows;
                if (each != null) {
                    each.accept(rows, index);
                }
            }
        };
        CompletableFuture<List<Rows>> result = new CompletableFuture<>();
        network.deadlines.watchWhole(result);
        answerRest(queries, left, answered).whenComplete((unused, failure) -> settle(result, all, failure));
        return result;
    }

    /**
     * Answers the slots whose tables are local and have the client's version, if they are fresh or the network is to be spared. It makes no object
     * for a lookup, and leaves every other case to {@link #getAll}. Returns whether no slot with a key is left.
     */
    boolean answerAtOnce(@Nullable KnownTable[] known, Answers answers, int from, int to) {
        long nowMillis = LocalClock.now();
        if (nowMillis > keeper.tables().tokenExpiresAtMillis || !keeper.tables().ownsKnownTables) {
            return false;
        }
        @Nullable LocalImage[] images = new LocalImage[to];
        LocalProbe probe = new LocalProbe(images, answers.keys, answers.cells, answers.rowAt);
        int keys = 0;
        for (int first = from; first < to; first += LocalProbe.WINDOW) {
            int end = Math.min(to, first + LocalProbe.WINDOW);
            keys += admit(known, images, answers, first, end, nowMillis);
            probe.find(first, end);
            probe.gather(first, end);
        }
        localKeys.add(keys);
        for (int slot = from; slot < to; slot++) {
            keys -= answers.keys[slot] == null ? 0 : 1;
        }
        return keys == 0;
    }

    /** Gives those slots their images, and returns how many they are. */
    private int admit(
            @Nullable KnownTable[] known,
            @Nullable LocalImage[] images,
            Answers answers,
            int from,
            int to,
            long nowMillis) {
        for (int slot = from; slot < to; slot++) {
            KnownTable table = known[slot];
            images[slot] = table == null || answers.keys[slot] == null ? null : table.local;
        }
        fetch(images, from, to);
        int sampled = ThreadLocalRandom.current().nextInt(SAMPLE);
        int keys = 0;
        int stale = 0;
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            KnownTable table = known[slot];
            if (image == null || table == null) {
                continue;
            }
            boolean isStale = nowMillis > image.freshUntilMillis;
            if (!hasVersion(image, 0, table)
                    || (isStale && !(nowMillis <= image.usableUntilMillis && network.isOutOrRecovering()))) {
                images[slot] = null;
                continue;
            }
            table.saw(image.version);
            answers.columns[slot] = image.shape.columns();
            answers.versions[slot] = image.version;
            answers.areStale[slot] = isStale;
            keys++;
            stale += isStale ? 1 : 0;
            if (slot % SAMPLE == sampled) {
                image.keys += SAMPLE;
            }
        }
        if (stale > 0) {
            staleKeys.add(stale);
        }
        return keys;
    }

    LocalStats stats() {
        long nowMillis = LocalClock.now();
        Set<TableName> names = new HashSet<>();
        int stale = 0;
        long lagMillis = 0;
        for (LocalTable table : keeper.tables().byName.values()) {
            LocalImage image = table.image;
            long asOfMillis = table.currentAsOfMillis;
            if (image != null && asOfMillis != LocalClock.NEVER) {
                names.add(table.table);
                stale += nowMillis > image.freshUntilMillis ? 1 : 0;
                lagMillis = Math.max(lagMillis, nowMillis - asOfMillis);
            }
        }
        return new LocalStats(
                Collections.unmodifiableSet(names),
                keeper.tables().room.usedBytes(),
                stale,
                Duration.ofMillis(lagMillis),
                localKeys.sum(),
                staleKeys.sum(),
                remoteKeys.sum(),
                fallbackKeys.sum());
    }

    /** Null for each that can't be answered here, or shouldn't be. */
    private @Nullable Rows[] answerHere(Query[] queries, Network expected) {
        @Nullable Rows[] answers = new Rows[queries.length];
        long nowMillis = LocalClock.now();
        if (nowMillis > keeper.tables().tokenExpiresAtMillis) {
            return answers;
        }
        @Nullable KnownTable[] known = seen.findAll(queries);
        @Nullable LocalImage[] images = imagesOf(queries, known);
        int sampled = ThreadLocalRandom.current().nextInt(SAMPLE);
        int keys = 0;
        for (int index = 0; index < queries.length; index++) {
            Query query = queries[index];
            LocalImage image = images[index];
            KnownTable table = known[index];
            if (image == null || table == null) {
                images[index] = null;
                answers[index] = missingTable(query, table, nowMillis, expected);
                keys += answers[index] == null ? 0 : query.keys().size();
            } else if (hasVersion(image, query.minVersion(), table) && mayAnswer(image, query, nowMillis, expected)) {
                table.saw(image.version);
                keys += query.keys().size();
                if (index % SAMPLE == sampled) {
                    image.keys += SAMPLE * query.keys().size();
                }
            } else {
                images[index] = null;
            }
        }
        LocalProbe.answer(queries, images, nowMillis, answers);
        localKeys.add(keys);
        return answers;
    }

    private @Nullable LocalImage[] imagesOf(Query[] queries, @Nullable KnownTable[] known) {
        @Nullable LocalImage[] images = new LocalImage[queries.length];
        for (int index = 0; index < queries.length; index++) {
            KnownTable table = known[index];
            if (keeper.tables().ownsKnownTables) {
                images[index] = table == null ? null : table.local;
            } else {
                LocalTable own = keeper.tables().byName.get(queries[index].table());
                images[index] = own == null ? null : own.image;
            }
        }
        fetch(images, 0, images.length);
        return images;
    }

    /** No version is 0, and no table has no key. Both are read so that both ends of the images are fetched from memory together. */
    private static void fetch(@Nullable LocalImage[] images, int from, int to) {
        for (int index = from; index < to; index++) {
            LocalImage image = images[index];
            if (image != null && (image.version == 0 || image.shape.keyColumns() == 0)) {
                images[index] = null;
            }
        }
    }

    /** A version from before a recovery may be a lost one, which only a node can tell. */
    private static boolean hasVersion(LocalImage image, long asked, KnownTable table) {
        return !table.isDenied()
                && image.version >= table.seen()
                && (asked == 0 || SeenVersions.Floor.minVersion(asked, image.version) == image.version)
                && image.version >= asked;
    }

    private boolean mayAnswer(LocalImage image, Query query, long nowMillis, Network expected) {
        return nowMillis <= image.freshUntilMillis
                || (nowMillis <= image.usableUntilMillis
                        && mayAnswerStale(keeper.tables().byName.get(query.table()), query, expected));
    }

    /** Null unless the tenant's list shows that there is no such table. */
    private @Nullable Rows missingTable(Query query, @Nullable KnownTable known, long nowMillis, Network expected) {
        LocalTenant tenant = keeper.tables().tenants.get(query.table().tenant());
        // A list that is older than a version which the client has seen may lack the table because that is new. Its
        // time is read first.
        if (query.minVersion() != 0
                || tenant == null
                || (known != null && known.seenAtMillis() >= tenant.currentAsOfMillis)) {
            return null;
        }
        boolean isFresh = tenant.isFresh(nowMillis);
        LocalTenant.Listing listing = tenant.isWanted ? tenant.listing : null;
        if (listing == null
                || !listing.isComplete()
                || listing.tables().contains(query.table().table())) {
            return null;
        }
        if (isFresh) {
            seen.noteDenied(query.table(), tenant.listedAtNanos);
        }
        return isFresh || (tenant.isUsable(nowMillis) && mayAnswerStale(tenant, query, expected))
                ? Rows.noLocalTable(query, !isFresh)
                : null;
    }

    private boolean mayAnswerStale(@Nullable Followed held, Query query, Network expected) {
        if (held == null) {
            return false;
        }
        AtomicBoolean probe = held.probe;
        if (expected == Network.IS_SPARED || network.isInOutage()) {
            // Nothing needs trying: the client calls the nodes by itself.
            probe = null;
        } else if (expected == Network.HAS_FAILED) {
            held.probe = probe != null ? probe : new AtomicBoolean();
            probe = null;
        } else if (probe == null) {
            return false;
        }
        if (probe != null && !probe.get() && probe.compareAndSet(false, true)) {
            tryNetworkAgain(held, probe, query);
        }
        staleKeys.add(query.keys().size());
        return true;
    }

    private void tryNetworkAgain(Followed held, AtomicBoolean probe, Query query) {
        network.sendAll(List.of(new Query(query.table(), List.of(""))), null).whenComplete((all, failure) -> {
            if (failure == null && !hasFailed(all.get(0))) {
                held.probe = null;
            }
            probe.set(false);
        });
    }

    private CompletableFuture<?> answerRest(Query[] queries, List<Integer> left, ObjIntConsumer<Rows> answered) {
        List<CompletableFuture<?>> parts = new ArrayList<>();
        List<Integer> remote = new ArrayList<>();
        for (int index : left) {
            Query query = queries[index];
            LocalTable table =
                    keeper.tables().countRemote(query.table(), query.keys().size());
            LocalImage image = table == null ? null : table.image;
            CompletableFuture<Void> catchingUp = table == null || query.minVersion() > 0 ? null : table.catchingUp;
            if (catchingUp == null) {
                remote.add(index);
                fallbackKeys.add(image == null ? 0 : query.keys().size());
            } else {
                parts.add(catchingUp.thenCompose(unused -> afterCatchingUp(queries, index, answered)));
            }
        }
        CompletableFuture<?> sent = send(queries, remote, answered);
        parts.add(sent);
        return parts.size() == 1 ? sent : CompletableFuture.allOf(parts.toArray(new CompletableFuture<?>[0]));
    }

    private CompletableFuture<?> afterCatchingUp(Query[] queries, int index, ObjIntConsumer<Rows> answered) {
        Rows here = answerHere(new Query[] {queries[index]}, Network.MAY_ANSWER)[0];
        if (here == null) {
            fallbackKeys.add(queries[index].keys().size());
            return send(queries, List.of(index), answered);
        }
        answered.accept(here, index);
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<?> send(Query[] queries, List<Integer> places, ObjIntConsumer<Rows> answered) {
        List<Query> some = new ArrayList<>(places.size());
        long keys = 0;
        for (int place : places) {
            some.add(queries[place]);
            keys += queries[place].keys().size();
        }
        remoteKeys.add(keys);
        return network.sendAll(some, (rows, index) -> {
            if (rows.isNoTable() && !rows.stale()) {
                keeper.tables().noteMissing(some.get(index).table());
            }
            Rows instead = hasFailed(rows) ? answerHere(new Query[] {some.get(index)}, Network.HAS_FAILED)[0] : null;
            answered.accept(Objects.requireNonNullElse(instead, rows), places.get(index));
        });
    }

    private static boolean hasFailed(Rows rows) {
        Problem problem = rows.problem();
        return problem != null && !rows.isNoTable() && problem.isPassing();
    }

    private static void complete(CompletableFuture<Rows> result, Rows rows) {
        settle(result, rows, rows.failure().orElse(null));
    }

    /** A future that depends on another wraps its failure, and callers expect the client's own exceptions. */
    private static <T> void settle(CompletableFuture<T> result, T value, @Nullable Throwable failure) {
        if (failure == null) {
            result.complete(value);
        } else {
            result.completeExceptionally(failure instanceof CompletionException ? failure.getCause() : failure);
        }
    }
}
