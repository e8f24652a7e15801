package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.cluster.HeavyCalls;
import almanac.engine.copy.Floors;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.node.Node;
import almanac.engine.storage.Damage;
import almanac.engine.task.Hedged;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards one lookup. A copy sends no more than this node has made room for: first what most lookups need, then
 * what a light one may, and last the size that the copy names. Tasks only.
 */
final class OtherCopies {
    /** A copy stops waiting this long before the end, so that its answer arrives in time. */
    private static final long WAY_BACK_MILLIS = 100;

    /** Each copy asks all the holders of a shard, so after so many the others would only repeat that. */
    private static final int MOST_LACKING_A_SHARD = 3;

    /** How long a heavy lookup may take to fail at a copy that is silent, or whose shard's holders are. */
    static final long HEAVY_FAILURE_MILLIS = 750;

    private static final long HEAVY_CALL_MILLIS = 60_000;
    private static final int FIRST_BYTES = 8 << 10;
    private static final int FIRST_BYTES_PER_KEY = 512;
    private static final int FIRST_HEAVY_BYTES = 1 << 20;

    private final Node node;
    private final Floors floors;
    private final long minRevision;
    private final Lookups.Lookup lookup;
    private final Allowance allowance;
    private final Charge charge;
    private final long tenantGeneration;
    private final HolderOrder order;
    private final AtomicInteger lackingAShard = new AtomicInteger();

    /** The live holders of this side that have been asked, and have not said that they lack a copy. */
    private final AtomicInteger mayReachItHere = new AtomicInteger();

    /** The most telling of the reasons that copies gave. */
    private volatile @Nullable AlmanacException refusal;
    /** The holders that can't load their copies, since the store has lost files. */
    private final Set<String> damaged = ConcurrentHashMap.newKeySet();

    private volatile @Nullable KnownColumns known;

    OtherCopies(
            Node node,
            Floors floors,
            Lookups.Lookup lookup,
            Allowance allowance,
            long tenantGeneration,
            HolderOrder order) {
        this.order = order;
        this.floors = floors;
        this.minRevision =
                Math.max(floors.of(lookup.table()).revision(), node.directory().droppedBy(lookup.table()));
        this.node = node;
        this.lookup = lookup;
        this.allowance = allowance;
        this.charge = allowance.charge;
        this.tenantGeneration = tenantGeneration;
    }

    /**
     * Null if no copy is within reach.
     *
     * @param waitEndMillis until when copies may wait for the version
     * @param endMillis by when one must have said that it has it
     */
    @Nullable
    Answer ask(List<String> holders, long waitEndMillis, long endMillis) {
        int room = Math.min(
                Limits.LIGHT_BYTES,
                FIRST_BYTES + FIRST_BYTES_PER_KEY * lookup.keys().count());
        List<String> inOrder = new ArrayList<>(holders);
        long lastWaitMillis = Math.min(waitEndMillis, endMillis - WAY_BACK_MILLIS);
        Relayed.Reply reply = light(inOrder, room, lastWaitMillis, endMillis);
        if (lacksRoom(reply) && room < Limits.LIGHT_BYTES) {
            reply = allowance.roomy(() -> roomy(inOrder, lastWaitMillis));
        }
        if (lacksRoom(reply) && known == null) {
            // It may be the columns that don't fit. Then the first of a batch fetches them, and the others are light.
            Answer first = allowance.alone(
                    () -> allowance.columnsOf(lookup.table()) == null ? heavy(inOrder, endMillis) : null);
            if (first != null || allowance.columnsOf(lookup.table()) == null) {
                return first;
            }
            reply = allowance.roomy(() -> roomy(inOrder, lastWaitMillis));
        }
        if (reply == null) {
            AlmanacException given = refusal;
            if (given != null) {
                throw given;
            }
            if (!damaged.isEmpty() && damaged.containsAll(holders)) {
                throw Damage.error();
            }
            return null;
        }
        if (reply.answer() != null) {
            return keep(reply);
        }
        return allowance.alone(() -> heavy(inOrder, endMillis));
    }

    private boolean lacksRoom(Relayed.@Nullable Reply reply) {
        return reply != null && reply.answer() == null && lookup.keys().count() <= Limits.LIGHT_KEYS;
    }

    /** A lookup whose time went on waiting for its turn gets as much again. */
    private @Nullable Answer heavy(List<String> holders, long endMillis) {
        long lastMillis = node.nowMillis() < endMillis ? endMillis : node.nowMillis() + Lookups.MAX_WAIT_MILLIS;
        for (int asked = 0;
                asked < holders.size() && (asked == 0 || node.nowMillis() + HEAVY_FAILURE_MILLIS < lastMillis);
                asked++) {
            Answer answer = heavy(holders.get(asked));
            if (answer != null) {
                return answer;
            }
        }
        return null;
    }

    /** The second try, which may have waited long for its turn. */
    private Relayed.@Nullable Reply roomy(List<String> holders, long waitEndMillis) {
        if (allowance.outOfReach.contains(lookup.table())) {
            return null;
        }
        holders.sort(Comparator.comparing(holder -> !node.members().isLive(holder)));
        long endMillis = node.nowMillis() + Lookups.MAX_WAIT_MILLIS;
        Relayed.Reply reply = light(holders, Limits.LIGHT_BYTES, waitEndMillis, endMillis);
        if (reply == null && refusal == null) {
            allowance.outOfReach.add(lookup.table());
        }
        return reply;
    }

    /** Moves the copy that replied to the front. Null if none did. */
    private Relayed.@Nullable Reply light(List<String> holders, int room, long waitEndMillis, long endMillis) {
        charge.awaitInTurn(room);
        recallColumns();
        try {
            Map.Entry<String, Relayed.Reply> first = race(holders, room, waitEndMillis, endMillis);
            if (first == null) {
                return null;
            }
            holders.remove(first.getKey());
            holders.addFirst(first.getKey());
            return first.getValue();
        } finally {
            charge.giveBack(room);
        }
    }

    /** The first copy that has the version, with its reply. */
    private Map.@Nullable Entry<String, Relayed.Reply> race(
            List<String> holders, int room, long waitEndMillis, long endMillis) {
        AtomicInteger unasked = new AtomicInteger(holders.size());
        AtomicLong lastAskedMillis = new AtomicLong();
        List<String> candidates = List.copyOf(node.nowMillis() < endMillis ? holders : List.of());
        mayReachItHere.set(0);
        CompletableFuture<Map.Entry<String, Relayed.Reply>> first = Hedged.first(
                node.scheduler(),
                candidates,
                place -> order.headStartMillis(candidates.get(place), candidates.get(place + 1)),
                holder -> {
                    long now = node.nowMillis();
                    lastAskedMillis.set(now);
                    unasked.decrementAndGet();
                    if (lackingAShard.get() >= MOST_LACKING_A_SHARD) {
                        throw ErrorCode.UNAVAILABLE.because("No holder of a shard answers.");
                    }
                    if (order.hasToken() && order.isOnOtherSide(holder) && mayReachItHere.get() > 0) {
                        throw ErrorCode.UNAVAILABLE.because("This side has a copy of its own.");
                    }
                    int counts = !order.isOnOtherSide(holder) && node.members().isLive(holder) ? 1 : 0;
                    mayReachItHere.addAndGet(counts);
                    return node.calls()
                            .send(holder, relayed(waitEndMillis - now, room), Math.max(1, endMillis - now))
                            .whenComplete((_, failure) -> {
                                note(holder, failure);
                                if (failure != null && !isShortOfVersion(failure)) {
                                    mayReachItHere.addAndGet(-counts);
                                }
                            })
                            .thenApply(reply -> Map.entry(holder, reply));
                },
                OtherCopies::isFinal);
        // Once a copy has said why it can't answer, silent ones get only their head start past the wait.
        LongSupplier leftMillis = () -> (refusal == null || unasked.get() > 0
                        ? endMillis
                        : Math.min(
                                endMillis,
                                Math.max(lastAskedMillis.get(), waitEndMillis) + HolderOrder.HEAD_START_MILLIS))
                - node.nowMillis();
        while (!first.isDone() && leftMillis.getAsLong() > 0) {
            node.scheduler().awaitDone(first, Math.min(leftMillis.getAsLong(), HolderOrder.HEAD_START_MILLIS));
        }
        if (!first.isDone() && first.cancel(false)) {
            return null;
        }
        return first.isCompletedExceptionally() && !isFinal(first.exceptionNow()) ? null : node.await(first);
    }

    /** A version that isn't reached is not: the token may come from another copy that this node forwarded to, and which is further on. */
    private static boolean isFinal(Throwable failure) {
        return !(failure instanceof AlmanacException e) || e.code().isRefusal() || e.code() == ErrorCode.INTERNAL;
    }

    private static boolean isShortOfVersion(Throwable failure) {
        return AlmanacException.unwrap(failure) instanceof AlmanacException e
                && e.code() == ErrorCode.VERSION_NOT_REACHED;
    }

    /** Any thread. */
    private void note(String holder, @Nullable Throwable failure) {
        if (failure != null && AlmanacException.unwrap(failure) instanceof AlmanacException e) {
            if (e.problem().details().containsKey(OwnCopies.DAMAGED)) {
                damaged.add(holder);
            }
            if (e.problem().details().containsKey(OtherShards.OUT_OF_REACH)) {
                lackingAShard.incrementAndGet();
            }
            if (e.code() != ErrorCode.UNAVAILABLE) {
                refusal = e;
            }
        }
    }

    /** Null if that copy is out of reach. Edits may make the rows grow between two tries. */
    private @Nullable Answer heavy(String holder) {
        for (long room = FIRST_HEAVY_BYTES; ; ) {
            Relayed.Reply reply = heavy(holder, (int) room);
            if (reply == null) {
                return null;
            }
            if (reply.answer() != null) {
                allowance.measured(reply.neededBytes());
                return keep(reply);
            }
            if (reply.neededBytes() > SlicedLookup.MAX_BYTES) {
                allowance.measured(reply.neededBytes());
            }
            room = Math.min(SlicedLookup.MAX_BYTES, reply.neededBytes() + reply.neededBytes() / 16);
        }
    }

    private Relayed.@Nullable Reply heavy(String holder, int room) {
        long bytes = (long) room + Parcels.TRANSIT_BYTES;
        charge.awaitInTurn(bytes);
        recallColumns();
        try {
            Relayed.Reply reply = HeavyCalls.callOrPassOn(node.members(), holder, relayed(0, room), HEAVY_CALL_MILLIS);
            if (reply == null || reply.parcel() == null) {
                return reply;
            }
            byte[] rows =
                    Parcels.fetch(node.scheduler(), node.members(), holder, reply.parcel(), (int) reply.neededBytes());
            return new Relayed.Reply(
                    requireNonNull(reply.answer()).withRowBytes(rows), rows.length, null, reply.revision(), null);
        } finally {
            charge.giveBack(bytes);
        }
    }

    /** Notes which columns the copies are told of, until their reply has come. */
    private void recallColumns() {
        known = allowance.columnsOf(lookup.table());
    }

    private Answer keep(Relayed.Reply reply) {
        Answer sent = requireNonNull(reply.answer());
        floors.noteForwarded(lookup.table(), sent.version(), reply.revision());
        KnownColumns columns = known;
        return allowance.keep(lookup.table(), columns == null ? sent : columns.restore(sent), charge::force);
    }

    private Relayed relayed(long waitMillis, int room) {
        KnownColumns columns = known;
        return new Relayed(
                lookup.table(),
                tenantGeneration,
                lookup.keys(),
                lookup.minVersion(),
                minRevision,
                Math.max(0, waitMillis),
                room,
                columns == null ? KnownColumns.NONE : columns.digest());
    }
}
