package almanac.engine.lookup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.Delays;
import almanac.engine.cluster.Members;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.storage.ShardCall;
import almanac.engine.task.Hedged;
import almanac.format.bytes.Span;
import almanac.format.cells.Rows;
import almanac.format.rows.StripeSet;
import almanac.format.view.PartialLookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Finishes a lookup with the rows of the shards that this node lacks. It asks as few holders as have them, and when one is late
 * or fails, others for the same keys. Any thread: it takes no task, and goes on where the replies arrive.
 */
final class OtherShards {
    /** A detail of {@code UNAVAILABLE}: the copy is sound, but no holder of some shard answers it. */
    static final String OUT_OF_REACH = "shard_out_of_reach";

    /** Several times what a holder in another zone takes. */
    private static final long HEAD_START_MILLIS = 10;

    private static final int KEYS_PER_MILLI = 100;

    /** What a call that failed counts as. The holder is then asked last for about a second. */
    private static final long FAILED_MILLIS = 100;

    /** It leaves the lookup the time to try another node, which may be in touch with the holders. */
    private static final long CALL_MILLIS = Lookups.MAX_WAIT_MILLIS / 2;

    private static final long HEAVY_CALL_MILLIS = 10_000;

    /** How often a heavy call looks whether its holder is still alive. */
    private static final long LOOK_MILLIS = 100;

    private static final List<Boolean> FIRST_THEN_OTHERS = List.of(true, false);

    private final Node node;
    private final Delays delays = new Delays();

    OtherShards(Node node) {
        this.node = node;
    }

    /**
     * Empty if the rows hold more than {@code mostBytes}. It fails with {@code UNAVAILABLE} if no holder of some key's shard answers.
     *
     * @param charge holds the rows of the first replies while the last is awaited
     */
    CompletableFuture<Optional<Rows>> finish(
            TableName table, long seed, PartialLookup partial, int mostBytes, Charge charge) {
        if (partial.missing().count() == 0) {
            return completedFuture(Optional.ofNullable(partial.finish(new Rows(new byte[0], new long[0]))));
        }
        ShardCall call =
                new ShardCall(table, seed, partial.set().id(), mostBytes, /* isOfLookup= */ true, partial.missing());
        Sharding sharding = node.holders().sharding(table, partial.set().shards());
        int[] shards = new int[call.keys().count()];
        Arrays.setAll(shards, key -> StripeSet.shardOf(partial.hash(key), sharding.count()));
        return gather(new Asking(call, sharding, shards, List.of(node.id())), charge)
                .handle((rows, failure) -> {
                    if (failure == null) {
                        return rows.map(partial::finish);
                    }
                    throw AlmanacException.unwrap(failure) instanceof AlmanacException e
                                    && e.code() == ErrorCode.UNAVAILABLE
                            ? e.with(OUT_OF_REACH, true)
                            : new CompletionException(failure);
                });
    }

    /**
     * @param shards of each of the call's keys
     * @param tried the nodes that are not to be asked for them
     */
    private record Asking(ShardCall call, Sharding sharding, int[] shards, List<String> tried) {
        Asking only(int[] places, String asked) {
            int[] some = new int[places.length];
            Arrays.setAll(some, index -> shards[places[index]]);
            List<String> nodes = new ArrayList<>(tried);
            nodes.add(asked);
            return new Asking(places.length == shards.length ? call : call.at(places), sharding, some, nodes);
        }
    }

    /** The keys, by their places, that go to one holder. */
    private record Share(String holder, int[] places) {}

    private CompletableFuture<Optional<Rows>> gather(Asking asking, Charge charge) {
        List<Share> shares = cover(asking);
        if (shares == null) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because(
                    "No node that holds these keys of " + asking.call().table() + " can answer. Try again."));
        }
        if (shares.size() == 1) {
            return hedged(shares.getFirst(), asking, charge);
        }
        AtomicLong charged = new AtomicLong();
        List<CompletableFuture<Optional<Rows>>> replies = new ArrayList<>(shares.size());
        for (Share share : shares) {
            replies.add(hedged(share, asking, charge).thenApply(reply -> {
                long bytes = reply.isEmpty() ? 0 : reply.get().bytes().length;
                charge.add(bytes);
                charged.addAndGet(bytes);
                return reply;
            }));
        }
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> charge.giveBack(charged.get()))
                .thenApply(_ -> join(asking.call(), shares, replies));
    }

    private CompletableFuture<Optional<Rows>> hedged(Share share, Asking all, Charge charge) {
        String holder = share.holder();
        Asking rest = all.only(share.places(), holder);
        ShardCall call = rest.call();
        long startMillis = node.nowMillis();
        // If even the quickest is slow, all are busy or on their disks, and asking twice would make that worse.
        long usualMillis = call.keys().count() / KEYS_PER_MILLI + 2 * delays.of(holder, startMillis);
        long headStartMillis = call.isLight()
                ? Math.min(HolderOrder.HEAD_START_MILLIS, HEAD_START_MILLIS + usualMillis)
                : HolderOrder.HEAD_START_MILLIS;
        return Hedged.first(node.scheduler(), FIRST_THEN_OTHERS, headStartMillis, isFirst -> {
            if (isFirst) {
                return ask(holder, call, startMillis);
            }
            noteDelay(holder, call, startMillis, 0);
            return gather(rest, charge);
        });
    }

    private CompletableFuture<Optional<Rows>> ask(String holder, ShardCall call, long startMillis) {
        long millis = !node.members().isLive(holder)
                ? HolderOrder.HEAD_START_MILLIS
                : call.isLight() ? CALL_MILLIS : HEAVY_CALL_MILLIS;
        CompletableFuture<byte[]> reply = node.calls().sendAtOnce(holder, call.encode(), call.isLight(), millis);
        if (millis == HEAVY_CALL_MILLIS) {
            giveUpOnceDown(holder, reply);
        }
        return reply.thenApply(ShardCall::rowsIn)
                .whenComplete(
                        (_, failure) -> noteDelay(holder, call, startMillis, failure == null ? 0 : FAILED_MILLIS));
    }

    private void giveUpOnceDown(String holder, CompletableFuture<?> reply) {
        if (!node.members().isLive(holder)) {
            reply.completeExceptionally(
                    ErrorCode.UNAVAILABLE.because("Node " + holder + " doesn't answer. Try again."));
        } else if (!reply.isDone()) {
            CompletableFuture<Void> timer = node.scheduler().timer(LOOK_MILLIS);
            reply.whenComplete((_, _) -> timer.complete(null));
            timer.thenRun(() -> giveUpOnceDown(holder, reply));
        }
    }

    /** A heavy call's time says little of the holder. */
    private void noteDelay(String holder, ShardCall call, long startMillis, long leastMillis) {
        long now = node.nowMillis();
        delays.note(holder, Math.max(leastMillis, call.isLight() ? now - startMillis : 0), now);
    }

    /** Null if a shard has no holder left to ask. Each node starts at another shard, so that all holders get work. */
    private @Nullable List<Share> cover(Asking asking) {
        Sharding sharding = asking.sharding();
        BitSet open = new BitSet(sharding.count());
        for (int shard : asking.shards()) {
            open.set(shard);
        }
        long nowMillis = node.nowMillis();
        List<Share> shares = new ArrayList<>();
        for (int shard = Math.floorMod(node.id().hashCode(), sharding.count()); !open.isEmpty(); ) {
            shard = open.nextSetBit(shard) < 0 ? open.nextSetBit(0) : open.nextSetBit(shard);
            String best = null;
            long bestCost = Long.MAX_VALUE;
            for (String holder : sharding.holdersOf(shard)) {
                long cost = asking.tried().contains(holder) ? Long.MAX_VALUE : cost(holder, asking, open, nowMillis);
                if (cost < bestCost) {
                    best = holder;
                    bestCost = cost;
                }
            }
            if (best == null) {
                return null;
            }
            BitSet taken = heldAmong(open, best, sharding);
            open.andNot(taken);
            shares.add(new Share(best, placesIn(taken, asking.shards())));
        }
        return shares;
    }

    /** A sound holder comes first, then a near one, a quick one, the one with the most of the shards, and this node's favourite. */
    private long cost(String holder, Asking asking, BitSet open, long nowMillis) {
        Members members = node.members();
        boolean isAiling = members.isSlow(holder) || delays.of(holder, nowMillis) >= HEAD_START_MILLIS;
        long doubt = members.isLive(holder) ? isAiling ? 1 : 0 : 2;
        long distance = members.sides().distanceTo(holder).ordinal();
        long delay = 2L * delays.rankOf(holder, nowMillis)
                + (members.isFitFor(holder, asking.call().set()) ? 0 : 1);
        int lacking = open.length() - heldAmong(open, holder, asking.sharding()).cardinality();
        int favour = (holder.hashCode() * 0x9E3779B9 + node.id().hashCode()) * 0x85EBCA6B >>> 16;
        return doubt << 48 | distance << 40 | delay << 32 | (long) lacking << 16 | favour;
    }

    private static BitSet heldAmong(BitSet shards, String holder, Sharding sharding) {
        BitSet held = new BitSet(sharding.count());
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            held.set(shard, sharding.holdersOf(shard).contains(holder));
        }
        return held;
    }

    private static int[] placesIn(BitSet wanted, int[] shards) {
        int[] places = new int[shards.length];
        int count = 0;
        for (int place = 0; place < shards.length; place++) {
            if (wanted.get(shards[place])) {
                places[count++] = place;
            }
        }
        return Arrays.copyOf(places, count);
    }

    private static Optional<Rows> join(
            ShardCall call, List<Share> shares, List<CompletableFuture<Optional<Rows>>> replies) {
        long size = 0;
        for (CompletableFuture<Optional<Rows>> reply : replies) {
            size += reply.resultNow().map(rows -> (long) rows.bytes().length).orElse(call.mostBytes() + 1L);
        }
        if (size > call.mostBytes()) {
            return Optional.empty();
        }
        Rows all = new Rows(new byte[(int) size], new long[call.keys().count()]);
        int position = 0;
        for (int share = 0; share < shares.size(); share++) {
            Rows rows = replies.get(share).resultNow().orElseThrow();
            int[] places = shares.get(share).places();
            System.arraycopy(rows.bytes(), 0, all.bytes(), position, rows.bytes().length);
            for (int index = 0; index < places.length; index++) {
                all.spans()[places[index]] = rows.found(index)
                        ? Span.of(position + rows.start(index), rows.end(index) - rows.start(index))
                        : Span.ABSENT;
            }
            position += rows.bytes().length;
        }
        return Optional.of(all);
    }
}
