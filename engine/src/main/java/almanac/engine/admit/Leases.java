package almanac.engine.admit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lends out the memory of a {@link Workspace}. Owners take turns, and each gets at most half, or one step that needs more.
 * Light steps also have a reserve, so that heavy ones which are slow don't hold them up. So have the steps of a small
 * upload, unless their owner holds its half already. Any thread.
 */
public final class Leases {
    /** The reserve is this part of the rest, and a light step at most this part of the reserve. */
    private static final int RESERVE_PART = 4;

    private final Pool main;
    private final Pool reserve;
    private final long smallBytes;

    /** {@code smallBytes} is the most that a step of a small upload takes. If the reserve has less, it runs alone there. */
    public Leases(long bytes, long smallBytes) {
        this.main = new Pool(bytes);
        this.reserve = new Pool(bytes / RESERVE_PART);
        this.smallBytes = smallBytes;
    }

    /** Without the reserve. */
    public long bytes() {
        return main.bytes;
    }

    long smallBytes() {
        return smallBytes;
    }

    /**
     * @param owner a tenant, or a name that no tenant can have
     * @param bytes about the most that the step holds. One that needs more than there is runs alone
     * @param isPrompt whether edits wait for it. Then it is light if the reserve can hold it at all
     */
    public synchronized Lease ask(String owner, long bytes, boolean isPrompt) {
        Lease lease = new Lease(owner, bytes, bytes <= (isPrompt ? reserve.bytes : reserve.bytes / RESERVE_PART));
        main.enqueue(lease);
        if (lease.isLight || bytes <= smallBytes) {
            reserve.enqueue(lease);
        }
        admit();
        return lease;
    }

    private void admit() {
        boolean granted = true;
        while (granted) {
            granted = reserve.grantNext(this::mayUseReserve) || main.grantNext(_ -> true);
        }
    }

    private boolean mayUseReserve(Lease lease) {
        return lease.isLight || main.heldBy(lease.owner) < main.bytes / 2;
    }

    /** A place in the queue, and then the memory. Closing it gives up either. */
    public final class Lease implements AutoCloseable {
        private final String owner;
        private final long bytes;
        private final boolean isLight;
        private final CompletableFuture<Boolean> granted = new CompletableFuture<>();
        private @Nullable Pool lender;

        private Lease(String owner, long bytes, boolean isLight) {
            this.owner = owner;
            this.bytes = bytes;
            this.isLight = isLight;
        }

        public CompletableFuture<Boolean> granted() {
            return granted;
        }

        @Override
        public void close() {
            synchronized (Leases.this) {
                leaveQueues();
                if (lender != null) {
                    lender.note(owner, -lender.counted(this));
                    lender = null;
                }
                admit();
            }
        }

        private void leaveQueues() {
            main.dequeue(this);
            reserve.dequeue(this);
        }
    }

    private static final class Pool {
        final long bytes;
        private final SequencedMap<String, SequencedSet<Lease>> waiting = new LinkedHashMap<>();
        private final Map<String, Long> held = new HashMap<>();
        private long freeBytes;

        Pool(long bytes) {
            this.bytes = bytes;
            this.freeBytes = bytes;
        }

        void enqueue(Lease lease) {
            waiting.computeIfAbsent(lease.owner, _ -> new LinkedHashSet<>()).add(lease);
        }

        void dequeue(Lease lease) {
            waiting.computeIfPresent(lease.owner, (_, line) -> line.remove(lease) && line.isEmpty() ? null : line);
        }

        /** The owner whose turn it is keeps it until its step fits, so that small steps can't starve a large one. */
        boolean grantNext(Predicate<Lease> isEntitled) {
            Lease next = waiting.values().stream()
                    .flatMap(line -> line.stream().filter(isEntitled).limit(1))
                    .filter(this::isWithinShare)
                    .findFirst()
                    .orElse(null);
            if (next == null || counted(next) > freeBytes) {
                return false;
            }
            waiting.putLast(next.owner, waiting.remove(next.owner));
            next.leaveQueues();
            next.lender = this;
            note(next.owner, counted(next));
            next.granted.complete(true);
            return true;
        }

        void note(String owner, long more) {
            freeBytes -= more;
            held.compute(owner, (_, was) -> {
                long now = (was == null ? 0 : was) + more;
                return now == 0 ? null : now;
            });
        }

        long counted(Lease lease) {
            return Math.min(lease.bytes, bytes);
        }

        long heldBy(String owner) {
            return held.getOrDefault(owner, 0L);
        }

        private boolean isWithinShare(Lease lease) {
            long own = heldBy(lease.owner);
            return own == 0 || own + counted(lease) <= bytes / 2;
        }
    }
}
