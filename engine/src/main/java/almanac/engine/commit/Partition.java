package almanac.engine.commit;

import almanac.engine.admit.Charge;
import almanac.engine.admit.NodeLimit;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Retry;
import almanac.engine.protocol.Write;
import almanac.engine.protocol.Writes;
import almanac.engine.task.Inbox;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes the writes to some of a committer's tables, in the tasks of one scheduler. It keeps a {@link TableWriter} for each busy table, and
 * for the last few that were.
 */
final class Partition {
    /** About what an idle writer holds: its snapshot and a short base. */
    private static final int WRITER_BYTES = 3000;

    /**
     * A writer is a hundred objects, which the collector would copy again and again. It is quicker to make a new one from the bytes of
     * its snapshot, which stay in the cache.
     */
    private static final int MOST_WRITERS = 512;

    /** The search for writers to forget ends at so many that are still needed. */
    private static final int PASSED_OVER = 2;

    /** A write is held as it came, and then about as much again as entries and as files in a pack. */
    private static final int COPIES = 2;

    private final Node node;
    private final Committer.Shared shared;
    private final Inbox inbox;
    private final long mostWriterBytes;
    private final LinkedHashMap<TableName, TableWriter> writers = new LinkedHashMap<>(1024, 0.75f, true);
    private final Map<TableName, Long> weights = new HashMap<>();
    /** The outcomes of the costly edits that are under way. */
    private final Map<Retry.Identity, CompletableFuture<Outcome>> costly = new HashMap<>();

    private long writerBytes;

    /** {@code node} has its scheduler, which is one of so many. */
    Partition(Node node, Committer.Shared shared, int partitions) {
        this.node = node;
        this.shared = shared;
        this.inbox = new Inbox(node.scheduler());
        this.mostWriterBytes = node.settings().cacheBytes() / partitions;
    }

    /** Any thread. */
    CompletableFuture<Outcome> submit(Write write, int messageBytes) {
        return inbox.submit(() -> write(write, messageBytes));
    }

    /** Any thread. */
    CompletableFuture<Retry.Reply> answer(Retry retry) {
        return node.scheduler().spawn(() -> new Retry.Reply(earlierOutcome(retry)));
    }

    /** Edits that this node could never hold are refused as their key's outcome, since another may have or get them too. */
    private CompletableFuture<Outcome> write(Write write, int messageBytes) {
        if (!(write.operation() instanceof Operation.EditRows rows)) {
            return admit(write, messageBytes);
        }
        Request request = rows.request();
        TableName table = write.table();
        long revision = write.revision();
        Function<Throwable, CompletableFuture<Outcome>> orRefuse = failure -> {
            if (AlmanacException.unwrap(failure) instanceof AlmanacException e && NodeLimit.isCauseOf(e)) {
                Outcome refused = new Outcome.Refused(e.problem());
                return admit(
                        new Write(table, revision, new Operation.Settle(request, refused, new Transaction().toSwap())),
                        0);
            }
            return CompletableFuture.failedFuture(failure);
        };
        try {
            return admit(write, messageBytes).exceptionallyCompose(orRefuse);
        } catch (AlmanacException e) {
            return orRefuse.apply(e);
        }
    }

    private CompletableFuture<Outcome> admit(Write write, int messageBytes) {
        requireFollowing();
        long writeBytes = write.bytes();
        long bytes = COPIES * writeBytes;
        Waiting waiting = new Waiting(write, node.nowMillis(), writeBytes, bytes + messageBytes);
        Charge charge = shared.budget().openForCommit(waiting.tenant(), messageBytes);
        CompletableFuture<Outcome> outcome = waiting.outcome().handle((decided, failure) -> {
            charge.close();
            if (failure != null) {
                throw new CompletionException(waiting.told(failure));
            }
            return decided;
        });
        try {
            if (!joinsEarlier(waiting, charge)) {
                admit(waiting, charge, bytes);
            }
        } catch (RuntimeException | Error e) {
            waiting.outcome().completeExceptionally(e);
        }
        return outcome;
    }

    /** A retry that queued behind its own first try would only be late in its turn, and take that one's room meanwhile. */
    private boolean joinsEarlier(Waiting waiting, Charge charge) {
        if (!(waiting.write().operation() instanceof Operation.EditRows rows) || !waiting.isCostly()) {
            return false;
        }
        Retry.Identity identity = new Retry(waiting.write().table(), rows.request()).identity();
        CompletableFuture<Outcome> outcome = waiting.outcome();
        CompletableFuture<Outcome> earlier = costly.putIfAbsent(identity, outcome);
        if (earlier == null) {
            outcome.whenComplete((_, _) -> costly.remove(identity));
            return false;
        }
        charge.add(waiting.bytes());
        node.scheduler()
                .spawn(() -> outcome.complete(awaitEarlier(earlier)))
                .exceptionally(outcome::completeExceptionally);
        return true;
    }

    private @Nullable Outcome earlierOutcome(Retry retry) {
        CompletableFuture<Outcome> earlier = costly.get(retry.identity());
        if (earlier != null) {
            return awaitEarlier(earlier);
        }
        requireFollowing();
        try {
            Table table = node.table(retry.table());
            Remembered saved = Remembered.find(
                    node.layers(), table, Key.of(table.hash(), retry.request().key()));
            return saved != null && saved.isFinal() ? saved.replayFor(retry.request()) : null;
        } catch (RuntimeException _) {
            // The table's writer may know better, and otherwise explains the fault.
            return null;
        }
    }

    /** Outcomes and commits age from the mirror's revision, so an old mirror would have them expire early. */
    private void requireFollowing() {
        if (!node.catalog().isFollowing()) {
            throw ErrorCode.UNAVAILABLE.because("Node " + node.id() + " is starting, or cut off. Try again.");
        }
    }

    /** For as long as its sender waits. */
    private Outcome awaitEarlier(CompletableFuture<Outcome> earlier) {
        if (!node.scheduler().awaitDone(earlier, Writes.DEADLINE_MILLIS)) {
            throw ErrorCode.UNAVAILABLE.because(
                    "The write is still under way. Retry it with the same Idempotency-Key.");
        }
        return node.await(earlier);
    }

    private void admit(Waiting waiting, Charge charge, long bytes) {
        if (waiting.mayOvertake()) {
            // The edits that fill the tenant's share may be waiting for this very write.
            charge.force(bytes);
            start(waiting);
        } else if (bytes <= Limits.LIGHT_BYTES) {
            charge.add(bytes);
            start(waiting);
        } else {
            // It is in memory while it waits, so it must fit as it is.
            charge.add(waiting.bytes());
            node.scheduler().start("admit", () -> {
                try {
                    shared.main().scheduler().call(() -> {
                        charge.awaitInTurn(bytes - waiting.bytes());
                        return true;
                    });
                    start(waiting);
                } catch (RuntimeException | Error e) {
                    waiting.outcome().completeExceptionally(e);
                }
            });
        }
    }

    private void start(Waiting waiting) {
        writers.computeIfAbsent(
                        waiting.write().table(), table -> new TableWriter(node, shared, table, () -> weigh(table)))
                .add(waiting);
    }

    /** Counts the writer as it is now, and forgets the idle ones that have been so the longest until all fit. */
    private void weigh(TableName table) {
        TableWriter writer = writers.get(table);
        if (writer != null) {
            long bytes = WRITER_BYTES + writer.baseHeapBytes();
            writerBytes += bytes - Objects.requireNonNullElse(weights.put(table, bytes), 0L);
        }
        for (int passed = 0;
                passed < PASSED_OVER && (writers.size() > MOST_WRITERS || writerBytes > mostWriterBytes); ) {
            Map.Entry<TableName, TableWriter> eldest = writers.pollFirstEntry();
            if (!eldest.getValue().isIdle() || !(eldest.getValue().isDispensable() || writerBytes > mostWriterBytes)) {
                writers.put(eldest.getKey(), eldest.getValue());
                passed++;
            } else {
                writerBytes -= Objects.requireNonNullElse(weights.remove(eldest.getKey()), 0L);
            }
        }
    }
}
