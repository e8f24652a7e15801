package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;
import almanac.server.config.NodeConfig;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a client has lately seen of one store node. It steers requests, and never decides an outcome. */
final class Replica {
    private static final long PROBE_MILLIS = 250;
    private static final long SUSPECT_AFTER_MILLIS = 400;
    private static final long PROBE_TIMEOUT_MILLIS = 3000;
    /** While no call consults this node's state, so many probes are left out for each that is sent. */
    private static final int IDLE_SKIPS = 3;

    private static final long STALL_MEMORY_NANOS = 10_000_000_000L;

    private record Timed(int bytes, long tookNanos, long endNanos) {}

    private final NodeConfig node;
    private final AtomicLong[] trailingBytes = {new AtomicLong(), new AtomicLong()};
    private final AtomicLong[] heldBytes = {new AtomicLong(), new AtomicLong()};
    private final Set<LargePut> largePuts = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Timed lastPut;
    private boolean probing;
    private int skipped;
    private volatile boolean consulted = true;
    private volatile boolean answering = true;
    private volatile long askedAtNanos;
    private volatile long stalledUntilNanos = System.nanoTime();
    private volatile boolean refusing;
    private volatile boolean slow;
    private volatile boolean roomForUploads = true;

    Replica(NodeConfig node) {
        this.node = node;
    }

    static void watch(Supplier<List<Replica>> replicas, Line promptLine) {
        Runnable probeAll = () -> replicas.get().forEach(replica -> replica.probe(promptLine));
        promptLine.execute(probeAll);
        promptLine.every(PROBE_MILLIS, probeAll);
    }

    private void probe(Line line) {
        if (probing || (answering && !consulted && ++skipped <= IDLE_SKIPS)) {
            return;
        }
        skipped = 0;
        consulted = false;
        probing = true;
        if (answering) {
            askedAtNanos = System.nanoTime();
            answering = false;
        }
        line.post(node, Wire.STATE, Buffer.buffer(), millis -> millis > PROBE_TIMEOUT_MILLIS)
                .thenApply(Wire.NODE_STATE::decode)
                .whenComplete((state, failure) -> {
                    probing = false;
                    refusing = failure != null || state.hasLostDisk();
                    if (failure == null) {
                        answering = true;
                        roomForUploads = state.hasRoomForUploads();
                        slow = state.isSlow();
                    }
                });
    }

    NodeConfig node() {
        return node;
    }

    /** Whether calls to this node, as it is now described, go where they went. */
    boolean isAt(NodeConfig described) {
        return node.host().equals(described.host())
                && Objects.equals(node.storePort(), described.storePort())
                && Objects.equals(node.bulkPort(), described.bulkPort());
    }

    /** For how long probes have gone unanswered. */
    long silentMillis() {
        if (!consulted) {
            consulted = true;
        }
        return answering ? 0 : (System.nanoTime() - askedAtNanos) / 1_000_000;
    }

    boolean isSuspect() {
        return silentMillis() > SUSPECT_AFTER_MILLIS || refusing;
    }

    /** Neither suspect nor slow. */
    boolean isResponsive() {
        return !isSuspect() && !slow;
    }

    void noteStalledStream() {
        stalledUntilNanos = System.nanoTime() + STALL_MEMORY_NANOS;
    }

    boolean streamsWell() {
        return isResponsive() && System.nanoTime() - stalledUntilNanos >= 0;
    }

    boolean hasRoomForUploads() {
        return roomForUploads;
    }

    /** A large object on its way to this node, from this client or from another holder. */
    final class LargePut {
        private final int bytes;
        private final long startNanos = System.nanoTime();

        private LargePut(int bytes) {
            this.bytes = bytes;
        }

        void end() {
            long now = System.nanoTime();
            lastPut = new Timed(bytes, now - startNanos, now);
            largePuts.remove(this);
        }
    }

    LargePut beginLargePut(int bytes) {
        LargePut put = new LargePut(bytes);
        largePuts.add(put);
        return put;
    }

    /** How long a large put takes here, to judge by the last one if that is recent, and by those under way. */
    long usualPutNanos(int bytes) {
        long now = System.nanoTime();
        Timed last = lastPut;
        long lately = last == null || now - last.endNanos() > STALL_MEMORY_NANOS
                ? 0
                : (long) (last.tookNanos() * Math.max(1, (double) bytes / last.bytes()));
        return largePuts.stream().mapToLong(put -> now - put.startNanos).reduce(lately, Math::max);
    }

    /** The node with the least should get the next large put. */
    long burden(int bytes) {
        return usualPutNanos(bytes) * (1 + largePuts.size());
    }

    /** The bytes of puts that have been answered, and that this node is still to take. */
    AtomicLong trailingBytes(Lane lane) {
        return trailingBytes[lane.ordinal()];
    }

    /** Those of the {@link #trailingBytes} that are in this client's memory, and not pulled from another node. */
    AtomicLong heldBytes(Lane lane) {
        return heldBytes[lane.ordinal()];
    }
}
