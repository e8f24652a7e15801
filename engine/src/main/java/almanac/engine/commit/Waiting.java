package almanac.engine.commit;

import almanac.engine.admit.OpenAttempt;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Relief;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Write;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A write in a table's queue, with about the memory that it holds, and all that this node has charged for it.
 *
 * @param lane in which it is read for and saved
 * @param mayBeSaved whether a swap that had it got no answer
 */
record Waiting(
        Write write,
        long sinceMillis,
        long bytes,
        long chargedBytes,
        Lane lane,
        CompletableFuture<Outcome> outcome,
        AtomicBoolean mayBeSaved) {
    Waiting(Write write, long sinceMillis, long bytes, long chargedBytes) {
        this(write, sinceMillis, bytes, chargedBytes, Lane.PROMPT, new CompletableFuture<>(), new AtomicBoolean());
    }

    /**
     * The first write, and those that go with it. Edits and settlements pass each other for that. While an upload's parts are saved they
     * come in turn, and a commit for each run of either would soon fall behind.
     */
    static List<Waiting> takeBatch(Deque<Waiting> queue, long mostBytes) {
        Waiting first = queue.remove();
        List<Waiting> batch = new ArrayList<>();
        List<Waiting> passed = new ArrayList<>();
        batch.add(first);
        for (long bytes = first.bytes;
                bytes < mostBytes
                        && first.goesInBatches()
                        && !queue.isEmpty()
                        && queue.element().goesInBatches(); ) {
            Waiting next = queue.remove();
            if (next.isEdit() == first.isEdit()) {
                batch.add(next);
                bytes += next.bytes;
            } else {
                passed.add(next);
            }
        }
        passed.reversed().forEach(queue::addFirst);
        return batch;
    }

    /**
     * The same for a batch that follows one in flight. Saved parts ride with the edits, and come first, so they cost them no commit.
     * If either kind fails such a batch, each is tried again without the other.
     */
    static List<Waiting> takeFollowers(Deque<Waiting> queue, long mostBytes) {
        if (!queue.element().goesInBatches()) {
            return takeBatch(queue, mostBytes);
        }
        List<Waiting> batch = new ArrayList<>();
        int parts = 0;
        for (long bytes = 0;
                bytes < mostBytes
                        && !queue.isEmpty()
                        && queue.element().isPrompt()
                        && queue.element().isEditOrPart(); ) {
            Waiting next = queue.remove();
            batch.add(next.isEdit() ? batch.size() : parts++, next);
            bytes += next.bytes;
        }
        return batch;
    }

    /** Returns writes to the queue's front. They stay behind older ones, which a batch that they followed may have returned first. */
    static void putBack(List<Waiting> batch, Deque<Waiting> queue) {
        List<Waiting> front = new ArrayList<>();
        while (!batch.isEmpty() && !queue.isEmpty() && queue.element().sinceMillis < batch.getFirst().sinceMillis) {
            front.add(queue.remove());
        }
        front.addAll(batch);
        front.reversed().forEach(queue::addFirst);
    }

    /** Upkeep, drops, and the ends of uploads that are open, go on while merges are behind. Nothing new is let in, and no edits. */
    boolean mayOvertake() {
        return switch (write.operation()) {
            case Operation.Compact _,
                    Operation.Fold _,
                    Operation.KeepUndo _,
                    Operation.Purge _,
                    Operation.DropTable _,
                    Operation.Wipe _,
                    Operation.Relocate _,
                    Operation.CommitUpload _,
                    Operation.CloseUpload _ -> true;
            default -> false;
        };
    }

    /** Null unless it leads to room in the store, and so must go on when that is full. */
    @Nullable
    Relief relief() {
        return switch (write.operation()) {
            case Operation.DropTable _, Operation.Wipe _, Operation.CloseUpload _ -> Relief.REMOVAL;
            case Operation.Purge purge -> purge.fileBytes() == 0 ? Relief.REMOVAL : Relief.REWRITE;
            case Operation.Relocate _ -> Relief.RELOCATION;
            default -> null;
        };
    }

    boolean asksForSalvage() {
        return Salvage.isAskedBy(write.operation());
    }

    String tenant() {
        return write.table().tenant();
    }

    /** Whether it may need far more time than an edit of one row, for which the prompt lane's limits are set. */
    boolean isCostly() {
        return bytes > Limits.LIGHT_BYTES
                || write.operation() instanceof Operation.CommitEdits
                || (write.operation() instanceof Operation.EditRows rows
                        && rows.edits().size() > 1);
    }

    boolean isPrompt() {
        return lane == Lane.PROMPT;
    }

    Waiting since(long nowMillis) {
        return new Waiting(write, nowMillis, bytes, chargedBytes, lane, outcome, mayBeSaved);
    }

    Waiting inBulk(long nowMillis) {
        return new Waiting(write, nowMillis, bytes, chargedBytes, Lane.BULK, outcome, mayBeSaved);
    }

    /** What its sender is told of a failure. */
    Throwable told(Throwable failure) {
        Throwable cause = AlmanacException.unwrap(failure);
        return mayBeSaved.get() && cause instanceof AlmanacException e ? OpenAttempt.before(e) : cause;
    }

    /** Prompt edits go together, as do settlements. Anything else goes alone. */
    private boolean goesInBatches() {
        return isPrompt() && (isEdit() || isSettlement());
    }

    /** Whether it may follow a commit in flight, and be followed. A table at its peak has a dozen merges a second. */
    boolean mayFollow() {
        return isPrompt() && (isEditOrPart() || write.operation() instanceof Operation.Compact);
    }

    /** The saving of a part, like the freezing of all, changes no record that an edit reads. */
    private boolean isEditOrPart() {
        return isEdit()
                || (write.operation() instanceof Operation.Settle settle
                        && (settle.outcome() instanceof Outcome.PartSaved
                                || settle.outcome() instanceof Outcome.Opened));
    }

    boolean isSettlement() {
        return write.operation() instanceof Operation.Settle;
    }

    boolean isEdit() {
        return write.operation() instanceof Operation.EditRows || write.operation() instanceof Operation.EditEach;
    }
}
