package almanac.engine.simulation;

import almanac.engine.catalog.Family;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Shares;
import almanac.engine.core.ErrorCode;
import almanac.engine.maintain.ForcedStart;
import almanac.engine.port.PointerStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The pointer store: one map with its log. */
final class FakePointers {
    private static final long TIMEOUT_MILLIS = 2000;
    private static final long POLL_MILLIS = 500;

    /** Whether every swap is sent twice, and answered for the second time. */
    boolean resends;

    /** Whether a voter is away, whose disk keeps the map as it then was. */
    boolean lacksVoter;

    /** Whether a pointer node fails to drop its old log. */
    boolean keepsLog;

    long forgottenThrough;

    private final World world;
    private final Network network;
    private final NavigableMap<String, PointerStore.Change> map = new TreeMap<>();
    private final List<List<Shares.Notice>> log = new ArrayList<>();
    private final List<Long> appliedMillis = new ArrayList<>();
    private final List<Consumer<List<PointerStore.Change>>> watchers = new ArrayList<>();
    private List<Runnable> polls = new ArrayList<>();
    private Shares shares = new Shares(map::get);

    /** A mirror from before this revision gets the whole map. */
    private long eraStart = 1;

    FakePointers(World world, Network network) {
        this.world = world;
        this.network = network;
    }

    /** Writes the level as a cold start does, before any node runs. */
    void startAt(int level) {
        apply(new PointerStore.Swap(
                List.of(),
                List.of(new PointerStore.Update(
                        Level.FAMILY.key(""), Level.FAMILY.encoder().apply(new Level(level))))));
    }

    /** The watcher sees the changes of each swap at the moment that it applies. */
    void watch(Consumer<List<PointerStore.Change>> watcher) {
        watchers.add(watcher);
    }

    long revision() {
        return log.size();
    }

    /** What a copy of a pointer node's disk would hold. */
    List<PointerStore.Change> records() {
        return List.copyOf(map.values());
    }

    /** Goes on from an earlier map, as after {@code cluster force}. Nodes keep running, and no watcher is told. */
    void force(List<PointerStore.Change> earlier) {
        log.add(List.of());
        appliedMillis.add(world.nowMillis());
        eraStart = revision();
        lacksVoter = false;
        map.clear();
        shares = new Shares(map::get);
        ForcedStart.mapAfter(new PointerStore.Changes(eraStart, true, earlier), world.nowMillis())
                .changes()
                .forEach(record -> map.put(record.key(), record));
        map.values().forEach(shares::load);
    }

    /** The last moment at which a revision was the latest. */
    long currentUntilMillis(long revision) {
        return revision >= revision() ? world.nowMillis() : appliedMillis.get((int) revision);
    }

    <T> T get(Family<T> family, String name) {
        PointerStore.Change record = map.get(family.key(name));
        return record == null ? null : family.decoder().apply(record.value());
    }

    List<String> names(Family<?> family) {
        return map.tailMap(family.prefix()).keySet().stream()
                .takeWhile(key -> key.startsWith(family.prefix()))
                .map(key -> key.substring(family.prefix().length()))
                .toList();
    }

    long generation(String key) {
        return map.containsKey(key) ? map.get(key).generation() : 0;
    }

    /** The feed gives the share of {@code holder}, or with null the whole map. */
    PointerStore portOf(Life life, String holder) {
        return new PointerStore() {
            @Override
            public CompletableFuture<List<SwapResult>> swap(List<Swap> swaps) {
                String keys = swaps.stream()
                        .flatMap(swap -> swap.updates().stream())
                        .map(Update::key)
                        .collect(Collectors.joining(" "));
                return network.<List<SwapResult>>call(
                                life, Network.POINTER, "swap " + keys, TIMEOUT_MILLIS, reply -> receive(swaps, reply))
                        .exceptionally(_ -> Collections.nCopies(swaps.size(), new SwapResult.Unknown("no reply")));
            }

            @Override
            public CompletableFuture<Long> barrier() {
                return network.call(
                        life, Network.POINTER, "barrier", TIMEOUT_MILLIS, reply -> reply.complete(revision()));
            }

            @Override
            public CompletableFuture<Long> barrierOfAllVoters() {
                if (!lacksVoter) {
                    return CompletableFuture.completedFuture(revision());
                }
                return network.call(life, Network.POINTER, "voters", TIMEOUT_MILLIS, reply -> {
                    if (lacksVoter) {
                        reply.completeExceptionally(ErrorCode.UNAVAILABLE.because("A voter is away."));
                    } else {
                        reply.complete(revision());
                    }
                });
            }

            @Override
            public CompletableFuture<List<String>> forgetThrough(long revision, List<String> members) {
                if (keepsLog) {
                    return CompletableFuture.completedFuture(List.of("pointer-1"));
                }
                forgottenThrough = Math.max(forgottenThrough, revision);
                return CompletableFuture.completedFuture(List.of());
            }

            @Override
            public CompletableFuture<Changes> changesAfter(long revision) {
                return network.call(
                        life, Network.POINTER, "feed", TIMEOUT_MILLIS, reply -> poll(revision, holder, reply));
            }
        };
    }

    private void receive(List<PointerStore.Swap> swaps, CompletableFuture<List<PointerStore.SwapResult>> reply) {
        List<PointerStore.SwapResult> results = swaps.stream().map(this::apply).toList();
        if (resends || world.dice.chance(network.weather.repeated())) {
            world.after(
                    network.delay(),
                    () -> reply.complete(swaps.stream().map(this::apply).toList()));
        } else {
            reply.complete(results);
        }
    }

    private PointerStore.SwapResult apply(PointerStore.Swap swap) {
        if (!swap.conditions().stream().allMatch(condition -> generation(condition.key()) == condition.generation())
                || !swap.updates().stream().allMatch(this::fits)) {
            return new PointerStore.SwapResult.Conflict(revision());
        }
        long next = revision() + 1;
        List<PointerStore.Change> changes = swap.updates().stream()
                .map(update -> new PointerStore.Change(update.key(), next, update.value()))
                .toList();
        List<Shares.Notice> notices = new ArrayList<>();
        for (PointerStore.Change change : changes) {
            shares.route(change, notices::add);
            world.note(Network.POINTER, next + (change.value() == null ? " deletes " : " writes ") + change.key());
            map.compute(change.key(), (_, _) -> change.value() == null ? null : change);
        }
        log.add(notices);
        appliedMillis.add(world.nowMillis());
        watchers.forEach(watcher -> watcher.accept(changes));
        List<Runnable> waiting = polls;
        polls = new ArrayList<>();
        waiting.forEach(answer -> world.after(0, answer));
        return new PointerStore.SwapResult.Applied(next);
    }

    private boolean fits(PointerStore.Update update) {
        PointerStore.Change held = map.get(update.key());
        return update.over() == null || (held != null && Arrays.equals(held.value(), update.over()));
    }

    private void poll(long after, String holder, CompletableFuture<PointerStore.Changes> reply) {
        Runnable answer = () -> {
            if (!reply.isDone()) {
                reply.complete(changesAfter(after, holder));
            }
        };
        if (world.dice.chance(network.weather.feed() / 4)) {
            world.after(1000 * world.dice.spread(1500), answer);
        } else if (after < revision()) {
            answer.run();
        } else {
            polls.add(answer);
            world.after(1000 * POLL_MILLIS, answer);
        }
    }

    private PointerStore.Changes changesAfter(long after, String holder) {
        if (after < eraStart || world.dice.chance(network.weather.feed())) {
            List<PointerStore.Change> all = List.copyOf(map.values());
            return new PointerStore.Changes(
                    revision(), true, holder == null ? all : Shares.divide(all).apply(holder));
        }
        long through = world.dice.chance(network.weather.feed()) ? world.dice.between(after, revision()) : revision();
        List<PointerStore.Change> changes = log.subList((int) after, (int) through).stream()
                .flatMap(List::stream)
                .map(notice -> notice.toward(holder))
                .filter(Objects::nonNull)
                .toList();
        return new PointerStore.Changes(through, false, changes);
    }
}
