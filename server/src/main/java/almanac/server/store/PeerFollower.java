package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the order in which objects arrive at one peer, and copies those that this node should hold and lacks. The
 * first pass, from the peer's oldest object, is the reconciliation after a restart; from then on it reads only what is
 * new, so its cost follows the traffic and not the size of the store.
 *
 * <p>A pass that finds no room notes what it missed, and is made again. Meanwhile the node is unready, but can tell of every
 * other name that the peer lacked it too. Without that, full nodes could give no listing, and nothing would free their room.
 *
 * <p>A pass over a peer with {@link HiddenRecords} in doubt makes the node ready, but proves no absence. The reconciliation goes on
 * until the doubt has ended. A node that had reconciled before the doubt began has lost nothing since, so its word stands.
 */
final class PeerFollower {
    /** A pass from the start picks up what was passed over: corrupt at the peer then, or just deleted here. */
    private static final long FULL_PASS_NANOS = TimeUnit.MINUTES.toNanos(30);

    private static final long ANSWER_MILLIS = 1000;

    /**
     * A pass that has reached the peer's last object.
     *
     * @param round the value of {@link #wanted} that it was for
     * @param missed what it had no room for, by name. It doesn't change any more
     * @param partial whether the peer may hide objects that this node once saved and has lost
     */
    private record Comparison(int round, NavigableMap<String, Seal> missed, boolean partial) {}

    private final Replica peer;
    private final Line line;
    private final PeerCopies copies;
    private final Predicate<String> belongsHere;
    private final long settleMillis;
    private Wire.Cursor cursor = Wire.Cursor.START;
    private Wire.@Nullable Arrivals unfinished;
    private long passStartNanos = System.nanoTime();
    /** The page that is being copied shows all that the peer held at this time, unless it is full. */
    private long pageAsOfNanos;
    /** The value of {@link #wanted} when the cursor last went back for it. */
    private int begun;

    private NavigableMap<String, Seal> missedSoFar = new TreeMap<>();

    private volatile long levelAsOfNanos;
    /** How often the reconciliation has been asked for. */
    private final AtomicInteger wanted = new AtomicInteger(1);

    private volatile Comparison compared = new Comparison(0, Collections.emptyNavigableMap(), false);
    private volatile List<Seal> lacking = List.of();
    /** When the first call for a page since the last answer began. */
    private volatile @Nullable Long askedNanos;

    /** @param settleMillis how long a put gets to arrive here by itself */
    PeerFollower(Replica peer, Line line, PeerCopies copies, Predicate<String> belongsHere, long settleMillis) {
        this.peer = peer;
        this.line = line;
        this.copies = copies;
        this.belongsHere = belongsHere;
        this.settleMillis = settleMillis;
    }

    /** Blocks until this node has all that the peer shows, or must wait for something. */
    void catchUp() throws IOException {
        if (begun != wanted.get()
                || (isFullyReconciled()
                        && unfinished == null
                        && System.nanoTime() - passStartNanos > FULL_PASS_NANOS)) {
            begun = wanted.get();
            beginPass();
        }
        Wire.Arrivals page;
        do {
            // An unfinished page is kept. A longer one would hold new puts in flight, and might never finish.
            page = unfinished != null ? unfinished : nextPage();
            unfinished = page;
            lacking = page.seals().stream()
                    .filter(seal -> copies.wants(seal) && belongsHere.test(seal.name()))
                    .toList();
            askedNanos = null;
            if (!copyLacking()) {
                return;
            }
            unfinished = null;
            lacking = List.of();
            cursor = page.reached();
            if (!page.partial()
                    && (cursor.arrival() == page.lastArrival() || page.seals().size() < Wire.MAX_PAGE)) {
                levelAsOfNanos = pageAsOfNanos;
            }
            if (cursor.arrival() == page.lastArrival()) {
                endPass(page.partial() && !isFullyReconciled());
            }
        } while (page.seals().size() == Wire.MAX_PAGE);
    }

    private void beginPass() {
        unfinished = null;
        missedSoFar = new TreeMap<>();
        passStartNanos = System.nanoTime();
        cursor = Wire.Cursor.START;
    }

    /** Returns false if the page needs another look. */
    private boolean copyLacking() throws IOException {
        if (isFullyReconciled()) {
            return copies.copy(peer, lacking, Purpose.BULK_PUT);
        }
        try {
            return copies.copy(peer, lacking, Purpose.CATCHING_UP);
        } catch (RuntimeException e) {
            if (!DiskSpace.isLackOfRoom(e)) {
                throw e;
            }
            lacking.forEach(seal -> missedSoFar.put(seal.name(), seal));
            return true;
        }
    }

    private void endPass(boolean partial) {
        if (missedSoFar.isEmpty()) {
            compared = new Comparison(begun, Collections.emptyNavigableMap(), partial);
            return;
        }
        compared = new Comparison(begun, missedSoFar, partial);
        beginPass();
        throw DiskSpace.full();
    }

    private Wire.Arrivals nextPage() {
        askedNanos = Objects.requireNonNullElseGet(askedNanos, System::nanoTime);
        Wire.Since since = new Wire.Since(cursor, isFullyReconciled() ? settleMillis : 0);
        pageAsOfNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(since.minAgeMillis());
        return Wire.PAGE.decode(
                line.post(peer.node(), Wire.ARRIVALS, Wire.SINCE.encode(since), Patience.with(Lane.BULK, peer))
                        .join());
    }

    boolean isReconciled() {
        Comparison last = compared;
        return last.round == wanted.get() && last.missed.isEmpty();
    }

    /** Whether this node has its share of what the peer held, but for what it has {@link #missed}. */
    boolean hasCompared() {
        return compared.round == wanted.get();
    }

    /** The same, and the peer could name all that it held. */
    boolean hasFullyCompared() {
        Comparison last = compared;
        return last.round == wanted.get() && !last.partial;
    }

    boolean isFullyReconciled() {
        Comparison last = compared;
        return last.round == wanted.get() && !last.partial && last.missed.isEmpty();
    }

    boolean awaitsHiddenRecords() {
        return compared.partial;
    }

    /** The peer's objects that this node had no room for and still lacks, in order, from a name on. Any thread. */
    Stream<Seal> missed(String from, Predicate<String> isInRange) {
        return compared.missed.tailMap(from, true).values().stream()
                .takeWhile(seal -> isInRange.test(seal.name()))
                .filter(copies::wants);
    }

    /** Any thread. */
    void startOver() {
        wanted.incrementAndGet();
    }

    /** This node has its share of all that the peer held so long ago. */
    long lagMillis() {
        return isFullyReconciled()
                ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - levelAsOfNanos) + 1
                : Long.MAX_VALUE;
    }

    /** Whether this node can't tell what it lacks of the peer's objects. */
    boolean isCutOff() {
        return peer.isSuspect() || silentMillis() > ANSWER_MILLIS;
    }

    /** For how long the peer has left probes, or calls for a page, without an answer. */
    private long silentMillis() {
        Long asked = askedNanos;
        return Math.max(
                peer.silentMillis(), asked == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - asked));
    }

    String peerId() {
        return peer.node().id();
    }

    /**
     * The objects of the current page that are still to be copied, or those that were missed. A peer that is lost will never send them, and those
     * that another peer has are in that one's backlog.
     */
    long backlog() {
        return peer.isSuspect()
                ? 0
                : Math.max(
                        lacking.stream().filter(copies::wants).count(),
                        missed("", _ -> true).count());
    }
}
