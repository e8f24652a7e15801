package almanac.engine.copy;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.Scheduler;
import almanac.format.bytes.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commits that come faster than their copies take them. Each is read as soon as it is heard of, so it shows after one round trip
 * to the store. A copy that only went for its newest pointer would need up to four: two for the step in hand, one for the next snapshot,
 * and one for the files of the commits between. This only saves time, so any commit may be left out. Tasks only.
 */
final class CommitQueues {
    private static final int LONGEST_COMMIT_BYTES = 128 << 10;

    /** What a queued commit takes beside its bytes. */
    private static final int ENTRY_BYTES = 400;

    /** {@code target} was the table's pointer at {@code asOfMillis} or later. The commits that lead to it are in order. */
    record Arrived(Versioned<Pointer> target, long asOfMillis, List<CommitBytes> commits) {}

    private record Commit(Versioned<Pointer> pointer, long asOfMillis, CompletableFuture<Optional<CommitBytes>> read) {}

    private final Scheduler scheduler;
    private final PackReads reads;
    private final Map<Copy, Deque<Commit>> queues = new HashMap<>();
    private long freeBytes;

    CommitQueues(Scheduler scheduler, PackReads reads, long mostBytes) {
        this.scheduler = scheduler;
        this.reads = reads;
        this.freeBytes = mostBytes;
    }

    boolean has(Copy copy) {
        return queues.containsKey(copy);
    }

    /** The copy must be about to catch up, and {@link #forget} be called once it has. */
    void add(Copy copy, Versioned<Pointer> pointer, long asOfMillis) {
        Deque<Commit> queue = queues.get(copy);
        long newest =
                queue == null ? copy.generation() : queue.getLast().pointer().generation();
        if (pointer.generation() > newest
                && pointer.get().snapshot().address() instanceof Address.Packed
                && bytesOf(pointer) <= Math.min(LONGEST_COMMIT_BYTES, freeBytes)) {
            freeBytes -= bytesOf(pointer);
            queues.computeIfAbsent(copy, _ -> new ArrayDeque<>())
                    .add(new Commit(pointer, asOfMillis, reads.read(pointer.get())));
        }
    }

    /** Waits for the copy's next commit, and takes all that have arrived with it. Null if it has none that it lacks. */
    @Nullable
    Arrived take(Copy copy) {
        List<CommitBytes> commits = new ArrayList<>();
        Commit last = null;
        for (Deque<Commit> queue; (queue = queues.get(copy)) != null; ) {
            Commit next = queue.getFirst();
            if (next.pointer().generation() > copy.generation()) {
                if (last != null && !next.read().isDone()) {
                    break;
                }
                scheduler.await(next.read()).ifPresent(commits::add);
                last = next;
            }
            freeBytes += bytesOf(queue.removeFirst().pointer());
            if (queue.isEmpty()) {
                queues.remove(copy);
            }
        }
        return last == null ? null : new Arrived(last.pointer(), last.asOfMillis(), commits);
    }

    void forget(Copy copy) {
        Deque<Commit> queue = queues.remove(copy);
        if (queue != null) {
            queue.forEach(commit -> freeBytes += bytesOf(commit.pointer()));
        }
    }

    private static int bytesOf(Versioned<Pointer> pointer) {
        return ENTRY_BYTES + CommitBytes.lengthOf(pointer.get());
    }
}
