package almanac.engine.cluster;

import almanac.engine.port.Scheduler;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is slow. Its <em>delay</em> is how late its tasks wake, plus the queue on its best link and a part of its disk's delay. It is
 * slow when the part of that which isn't its own work is long, and far longer than its peers' whole delay.
 * That takes seconds to tell, so where edits wait for the node, one late wake also has it look for {@link Stalls}.
 * The node says so itself, so that all agree on who has which work.
 */
final class Pace {
    private static final Logger LOG = LoggerFactory.getLogger(Pace.class);

    /** About three seconds' worth. Their median passes over single pauses. */
    private static final int SAMPLES = 15;

    private static final long SLOW_MILLIS = 20;
    private static final int TIMES_THE_PEERS = 4;
    /** A wait behind the node's own tasks mostly means that it is busy, but a starved node has very long ones. */
    private static final int OWN_QUEUE_DISCOUNT = 16;

    /** A disk is slow from 100 ms for a synced write. */
    private static final int DISK_DISCOUNT = 5;

    /** Long enough to hear from the peers, if they have turned slow at the same time. */
    private static final long PATIENCE_MILLIS = 2500;

    /** It must be well for this long, and for twice as long each time that it is soon slow again. */
    private static final long FIRST_PROBATION_MILLIS = 5000;

    private static final long LONGEST_PROBATION_MILLIS = 320_000;
    private static final long SOON_MILLIS = 60_000;

    private record Peer(long delayMillis, long roundTripMillis, long bestRoundTripMillis) {}

    private final Scheduler scheduler;
    private final Stalls stalls;
    private final long[] samples = new long[SAMPLES];
    private final long[] holdUps = new long[SAMPLES];
    private final Map<String, Peer> peers = new HashMap<>();
    private long delayMillis;
    private long heldUpMillis;
    private long probationMillis = FIRST_PROBATION_MILLIS;
    /** When the samples last agreed with {@link #slow}. */
    private long agreedAtMillis;

    private long recoveredAtMillis = Long.MIN_VALUE / 2;
    private long nextTrialMillis = Long.MIN_VALUE;
    private volatile boolean slow;
    private volatile Consumer<Boolean> listener = _ -> {};
    private volatile LongSupplier diskMillis = () -> 0;

    Pace(Scheduler scheduler, Stalls stalls) {
        this.stalls = stalls;
        this.scheduler = scheduler;
    }

    /** Never returns. {@code alike} gives the nodes with which to compare. */
    void watch(Supplier<Collection<String>> alike, BooleanSupplier holdsUpEdits) {
        agreedAtMillis = scheduler.monotonicMillis();
        for (long count = 0; ; count++) {
            // Uneven, so as not to fall into step with whatever holds the node up.
            long pauseMillis = 100 + count * 61 % 200;
            long dueMillis = scheduler.monotonicMillis() + pauseMillis;
            List<String> others =
                    alike.get().stream().filter(peers::containsKey).toList();
            List<String> witnesses = others.isEmpty() ? List.copyOf(alike.get()) : others;
            boolean looksForStalls = !slow && dueMillis >= nextTrialMillis && holdsUpEdits.getAsBoolean();
            CompletableFuture<Long> fired = scheduler.timer(pauseMillis).thenApply(_ -> scheduler.monotonicMillis());
            CompletableFuture<Stalls.Verdict> verdict =
                    fired.thenCompose(millis -> looksForStalls && millis - dueMillis > SLOW_MILLIS / 4
                            ? stalls.judgeBeside(witnesses, millis - dueMillis)
                            : CompletableFuture.completedFuture(Stalls.Verdict.WELL));
            long firedMillis = scheduler.await(fired);
            long outsideMillis = firedMillis - dueMillis + queueMillis() + diskMillis.getAsLong() / DISK_DISCOUNT;
            long ownMillis = scheduler.monotonicMillis() - firedMillis;
            samples[(int) (count % SAMPLES)] = outsideMillis + ownMillis;
            holdUps[(int) (count % SAMPLES)] = outsideMillis + ownMillis / OWN_QUEUE_DISCOUNT;
            delayMillis = median(samples.clone());
            heldUpMillis = median(holdUps.clone());
            judge(others.stream()
                    .filter(peers::containsKey)
                    .map(peers::get)
                    .mapToLong(Peer::delayMillis)
                    .toArray());
            heed(scheduler.await(verdict));
        }
    }

    void onChange(Consumer<Boolean> listener) {
        this.listener = listener;
    }

    void watchDisk(LongSupplier millis) {
        diskMillis = millis;
    }

    /** Any thread. */
    boolean isSlow() {
        return slow;
    }

    long delayMillis() {
        return delayMillis;
    }

    void heard(String peer, long itsDelayMillis, long roundTripMillis) {
        Peer before = peers.get(peer);
        long best = before == null ? roundTripMillis : Math.min(roundTripMillis, before.bestRoundTripMillis);
        peers.put(peer, new Peer(itsDelayMillis, roundTripMillis, best));
    }

    void forget(String peer) {
        peers.remove(peer);
    }

    /** With a single peer, there is no telling whose link it is. */
    private long queueMillis() {
        return peers.size() < 2
                ? 0
                : peers.values().stream()
                        .mapToLong(peer -> peer.roundTripMillis - peer.bestRoundTripMillis)
                        .min()
                        .orElseThrow();
    }

    private void judge(long[] othersMillis) {
        long now = scheduler.monotonicMillis();
        long limitMillis = othersMillis.length == 0
                ? Long.MAX_VALUE
                : Math.max(SLOW_MILLIS, TIMES_THE_PEERS * median(othersMillis));
        if (slow ? heldUpMillis > limitMillis / 2 : heldUpMillis <= limitMillis) {
            agreedAtMillis = now;
        } else if (now - agreedAtMillis > (slow ? probationMillis : PATIENCE_MILLIS)) {
            change(now, "it is usually " + delayMillis + " ms late");
        }
    }

    /** Where all are stalled, it asks the others only now and then. */
    private void heed(Stalls.Verdict verdict) {
        if (verdict == Stalls.Verdict.STALLED && !slow) {
            // Its earlier samples must not count toward its being well again.
            Arrays.fill(holdUps, SLOW_MILLIS);
            change(scheduler.monotonicMillis(), "it stands still for most of the time");
        } else if (verdict == Stalls.Verdict.LIKE_THE_OTHERS) {
            nextTrialMillis = scheduler.monotonicMillis() + PATIENCE_MILLIS / 2;
        }
    }

    private void change(long now, String whySlow) {
        agreedAtMillis = now;
        slow = !slow;
        listener.accept(slow);
        if (!slow) {
            recoveredAtMillis = now;
            LOG.info("This node is no longer slow, and takes its work back");
        } else {
            probationMillis = now - recoveredAtMillis < SOON_MILLIS
                    ? Math.min(2 * probationMillis, LONGEST_PROBATION_MILLIS)
                    : FIRST_PROBATION_MILLIS;
            LOG.info("This node is slow, and leaves its work to others: {}", whySlow);
        }
    }

    private static long median(long[] values) {
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }
}
