package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the order in which objects arrive at one peer, and copies those that this node should hold and lacks. The
 * first pass, from the peer's oldest object, is the reconciliation after a restart; from then on it reads only what is
 * new, so its cost follows the traffic and not the size of the store.
 */
final class PeerFollower {
    /** A pass from the start picks up what was passed over: corrupt at the peer then, or just deleted here. */
    private static final long FULL_PASS_NANOS = TimeUnit.MINUTES.toNanos(30);

    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(1);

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

    private volatile long levelAsOfNanos;
    /** How often the reconciliation has been asked for, and which of those has ended. */
    private final AtomicInteger wanted = new AtomicInteger(1);

    private volatile int ended;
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
                || (isReconciled() && unfinished == null && System.nanoTime() - passStartNanos > FULL_PASS_NANOS)) {
            begun = wanted.get();
            unfinished = null;
            passStartNanos = System.nanoTime();
            cursor = Wire.Cursor.START;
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
            if (!copies.copy(peer, lacking, isReconciled() ? Purpose.BULK_PUT : Purpose.RECOVERY)) {
                return;
            }
            unfinished = null;
            lacking = List.of();
            cursor = page.reached();
            if (cursor.arrival() == page.lastArrival() || page.seals().size() < Wire.MAX_PAGE) {
                levelAsOfNanos = pageAsOfNanos;
            }
            if (cursor.arrival() == page.lastArrival()) {
                ended = begun;
            }
        } while (page.seals().size() == Wire.MAX_PAGE);
    }

    private Wire.Arrivals nextPage() {
        askedNanos = Objects.requireNonNullElseGet(askedNanos, System::nanoTime);
        Wire.Since since = new Wire.Since(cursor, isReconciled() ? settleMillis : 0);
        pageAsOfNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(since.minAgeMillis());
        return Wire.PAGE.decode(
                line.post(peer.node(), Wire.ARRIVALS, Wire.SINCE.encode(since), Patience.with(Lane.BULK, peer))
                        .join());
    }

    boolean isReconciled() {
        return ended == wanted.get();
    }

    /** Any thread. */
    void startOver() {
        wanted.incrementAndGet();
    }

    /** This node has its share of all that the peer held so long ago. */
    long lagMillis() {
        return isReconciled() ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - levelAsOfNanos) + 1 : Long.MAX_VALUE;
    }

    /** Whether this node can't tell what it lacks of the peer's objects. */
    boolean isCutOff() {
        Long asked = askedNanos;
        return peer.isSuspect() || (asked != null && System.nanoTime() - asked > ANSWER_NANOS);
    }

    String peerId() {
        return peer.node().id();
    }

    /**
     * The objects of the current page that are still to be copied. A peer that is lost will never send them, and those
     * that another peer has are in that one's backlog.
     */
    long backlog() {
        return peer.isSuspect() ? 0 : lacking.stream().filter(copies::wants).count();
    }
}
