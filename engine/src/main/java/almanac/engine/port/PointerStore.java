package almanac.engine.port;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable compare-and-swap map. Each applied swap raises the store's <em>revision</em> by one, and that revision
 * becomes the <em>generation</em> of every key that it writes. An absent key has generation 0.
 */
public interface PointerStore {
    record Condition(String key, long generation) {}

    /**
     * A null value deletes the key.
     *
     * @param over one more condition: the value that the key must have. It lets a swap follow one that is still in flight
     */
    record Update(String key, byte @Nullable [] value, byte @Nullable [] over) {
        public Update(String key, byte @Nullable [] value) {
            this(key, value, null);
        }
    }

    /** Applies all its updates if all its conditions hold, and otherwise none. */
    record Swap(List<Condition> conditions, List<Update> updates) {}

    /** The outcome of one swap. */
    sealed interface SwapResult {
        record Applied(long revision) implements SwapResult {}

        /**
         * A condition failed when the store was at {@code revision}. The port may resend, so it can be this very swap
         * that moved the generation: read before deciding that it never landed.
         */
        record Conflict(long revision) implements SwapResult {}

        /** The swap may have landed, and may still land: fence it before deciding. */
        record Unknown(String cause) implements SwapResult {}
    }

    /** A null value is a deletion. */
    record Change(String key, long generation, byte @Nullable [] value) {}

    /**
     * What takes a reader to exactly the map at {@code revision}, in order. If {@code complete}, the changes are the
     * whole map, and keys that they don't name are gone.
     */
    record Changes(long revision, boolean complete, List<Change> changes) {}

    /** Sends the swaps as one log entry. Each succeeds or fails alone, in order. The future fails only if none was sent. */
    CompletableFuture<List<SwapResult>> swap(List<Swap> swaps);

    /**
     * The revision at some moment between the call and its completion, found by an entry through the log. Fails with
     * {@code UNAVAILABLE}.
     */
    CompletableFuture<Long> barrier();

    /**
     * A {@link #barrier} that every voter has on its disk, so that no forced start from those disks goes back before it. Fails
     * with {@code UNAVAILABLE}, and names the voters that lack it. The default is for a store that has no replicas.
     */
    default CompletableFuture<Long> barrierOfAllVoters() {
        return barrier();
    }

    /**
     * Has those pointer nodes drop their logs and snapshots from before that revision, and returns the ones that have yet to. Call it
     * again until there are none. The default is for a store that has no log.
     */
    default CompletableFuture<List<String>> forgetThrough(long revision, List<String> members) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Fails with {@code UNAVAILABLE} unless the object store says that no other group has taken this one's place. */
    default CompletableFuture<Boolean> requireLatestEra() {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Committed changes after a revision, as soon as there are any, or none after a short wait. The revision of the
     * answer is never below the one given. Fails with {@code UNAVAILABLE}.
     */
    CompletableFuture<Changes> changesAfter(long revision);
}
