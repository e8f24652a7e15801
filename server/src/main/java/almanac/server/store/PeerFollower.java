package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
 *
 * <p>For the same reason its word stands when the list changes. It makes a new pass then, and has no lag to report until that ends.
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

    /** Under that {@linkplain Placement#listNumber list}, this node has its share of all that the peer held at that time. */
    private record Level(int listNumber, long asOfNanos) {}

    private final Replica peer;
    private final Line line;
    private final PeerCopies copies;
    private final PeerDeletions deletions;
    private final Supplier<Placement> placement;
    private final String self;
    private final long settleMillis;
    private Wire.Cursor cursor = Wire.Cursor.START;
    private Wire.@Nullable Arrivals unfinished;
    private long passStartNanos = System.nanoTime();
    /** The page that is being copied shows all that the peer held at this time, unless it is full. */
    private long pageAsOfNanos;
    /** The value of {@link #wanted} when the cursor last went back for it. */
    private int begun;

    private NavigableMap<String, Seal> missedSoFar = new TreeMap<>();

    private int passListNumber;
    /** What a pass has left out as just deleted may be needed on another branch. */
    private long passBranch;
    /** What this node lacks and need not copy, but may have saved under a former list before its start. */
    private final NavigableMap<String, Seal> formerShare = new ConcurrentSkipListMap<>();

    private volatile @Nullable Level level;
    /** How often the reconciliation has been asked for. */
    private final AtomicInteger wanted = new AtomicInteger(1);

    private volatile Comparison compared = new Comparison(0, Collections.emptyNavigableMap(), false);
    private volatile List<Seal> lacking = List.of();
    /** When the first call for a page since the last answer began. */
    private volatile @Nullable Long askedNanos;

    /** @param settleMillis how long a put gets to arrive here by itself */
    PeerFollower(
            Replica peer,
            Line line,
            PeerCopies copies,
            PeerDeletions deletions,
            Supplier<Placement> placement,
            String self,
            long settleMillis) {
        this.peer = peer;
        this.line = line;
        this.copies = copies;
        this.deletions = deletions;
        this.placement = placement;
        this.self = self;
        this.settleMillis = settleMillis;
    }

    /** Blocks until this node has all that the peer shows, or must wait for something. */
    void catchUp() throws IOException {
        Placement now = placement.get();
        if (now.epoch().former().isEmpty()) {
            formerShare.clear();
        }
        long branch = deletions.branch();
        if (begun != wanted.get()
                || passBranch != branch
                || passListNumber != now.listNumber()
                || (isFullyReconciled()
                        && unfinished == null
                        && System.nanoTime() - passStartNanos > FULL_PASS_NANOS)) {
            begun = wanted.get();
            passBranch = branch;
            passListNumber = now.listNumber();
            beginPass();
        }
        Wire.Arrivals page;
        do {
            // An unfinished page is kept. A longer one would hold new puts in flight, and might never finish.
            page = unfinished != null ? unfinished : nextPage();
            unfinished = page;
            lacking = page.seals().stream()
                    .filter(seal -> copies.wants(seal) && now.holds(self, seal.name()))
                    .toList();
            if (!isFullyReconciled()) {
                page.seals().stream()
                        .filter(seal -> now.heldFormerly(self, seal.name())
                                && !now.holds(self, seal.name())
                                && copies.wants(seal))
                        .forEach(seal -> formerShare.put(seal.name(), seal));
            }
            askedNanos = null;
            if (!copyLacking()) {
                return;
            }
            unfinished = null;
            lacking = List.of();
            cursor = page.reached();
            if (!page.partial()
                    && (cursor.arrival() == page.lastArrival() || page.seals().size() < Wire.MAX_PAGE)) {
                level = new Level(passListNumber, pageAsOfNanos);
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
        return Wire.PAGE.decode(deletions.tellBefore(
                peer,
                () -> line.post(peer.node(), Wire.ARRIVALS, Wire.SINCE.encode(since), Patience.with(Lane.BULK, peer))
                        .join()));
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

    /** The peer's objects that this node may once have saved and still lacks, from a name on. They include the first so many. Any thread. */
    Stream<Seal> missed(String from, Predicate<String> isInRange, long limit) {
        return Stream.of(compared.missed, formerShare)
                .flatMap(seals -> seals.tailMap(from, true).values().stream()
                        .takeWhile(seal -> isInRange.test(seal.name()))
                        .filter(copies::wants)
                        .limit(limit));
    }

    /** For a peer that can't have shared a put with this node before this process started, or none that this node has lost. */
    void excuse() {
        compared = new Comparison(wanted.get(), Collections.emptyNavigableMap(), false);
    }

    /** Whether the peer may have the only replica of an object that this node has lost. */
    boolean isNeeded() {
        return !isFullyReconciled() || missed("", _ -> true, 1).findAny().isPresent();
    }

    /** Any thread. */
    void startOver() {
        wanted.incrementAndGet();
    }

    /** Under that list, this node has its share of all that the peer held so long ago. */
    long lagMillis(int listNumber) {
        Level last = level;
        return isFullyReconciled() && last != null && last.listNumber == listNumber
                ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last.asOfNanos) + 1
                : Long.MAX_VALUE;
    }

    Replica peer() {
        return peer;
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
                        compared.missed.values().stream().filter(copies::wants).count());
    }
}
