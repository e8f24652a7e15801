package almanac.engine.admit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lends out the memory of a {@link Workspace}. Owners take turns, and each gets at most half, or one step that needs more.
 * Light steps also have a reserve, so that heavy ones which are slow don't hold them up. Any thread.
 */
public final class Leases {
    /** The reserve is this part of the rest, and a light step at most this part of the reserve. */
    private static final int RESERVE_PART = 4;

    private final Pool main;
    private final Pool reserve;

    public Leases(long bytes) {
        main = new Pool(bytes);
        reserve = new Pool(bytes / RESERVE_PART);
    }

    /** Without the reserve. */
    public long bytes() {
        return main.bytes;
    }

    /**
     * @param owner a tenant, or a name that no tenant can have
     * @param bytes about the most that the step holds. One that needs more than there is runs alone
     * @param isPrompt whether edits wait for it. Then it is light if the reserve can hold it at all
     */
    public synchronized Lease ask(String owner, long bytes, boolean isPrompt) {
        Lease lease = new Lease(owner, Math.min(bytes, main.bytes));
        main.enqueue(lease);
        if (bytes <= (isPrompt ? reserve.bytes : reserve.bytes / RESERVE_PART)) {
            reserve.enqueue(lease);
        }
        admit();
        return lease;
    }

    private void admit() {
        boolean granted = true;
        while (granted) {
            granted = reserve.grantNext() || main.grantNext();
        }
    }

    /** A place in the queue, and then the memory. Closing it gives up either. */
    public final class Lease implements AutoCloseable {
        private final String owner;
        private final long bytes;
        private final CompletableFuture<Boolean> granted = new CompletableFuture<>();
        private @Nullable Pool lender;

        private Lease(String owner, long bytes) {
            this.owner = owner;
            this.bytes = bytes;
        }

        public CompletableFuture<Boolean> granted() {
            return granted;
        }

        @Override
        public void close() {
            synchronized (Leases.this) {
                leaveQueues();
                if (lender != null) {
                    lender.note(owner, -bytes);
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
        boolean grantNext() {
            Lease next = waiting.values().stream()
                    .map(SequencedSet::getFirst)
                    .filter(this::isWithinShare)
                    .findFirst()
                    .orElse(null);
            if (next == null || next.bytes > freeBytes) {
                return false;
            }
            waiting.putLast(next.owner, waiting.remove(next.owner));
            next.leaveQueues();
            next.lender = this;
            note(next.owner, next.bytes);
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

        private boolean isWithinShare(Lease lease) {
            Long own = held.get(lease.owner);
            return own == null || own + lease.bytes <= bytes / 2;
        }
    }
}
