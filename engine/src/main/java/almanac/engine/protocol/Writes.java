package almanac.engine.protocol;

import almanac.engine.admit.Charge;
import almanac.engine.admit.Deadlines;
import almanac.engine.admit.OpenAttempt;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.HeavyCalls;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes writes to their table's committer, and to the next one if that fails. Every write is safe to repeat. The first may still save it,
 * so what the next one fails with follows an {@link OpenAttempt}.
 */
public final class Writes {
    public static final long DEADLINE_MILLIS = 10_000;

    /** A heavy write has that much longer, since one that is given up on its way never arrives. */
    private static final long SLOWEST_BYTES_PER_MILLI = 500;

    /** An outcome, and the node that decided it. */
    public record Decided(String committer, Outcome outcome) {
        /** The version at which the write was committed, or else its refusal thrown. */
        public long version() {
            return versionOf(outcome);
        }
    }

    /** The writes for a {@link WriteAll}, while it fills. */
    private static final class Message {
        final List<Write> writes = new ArrayList<>();
        final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        long bytes;

        CompletableFuture<Outcome> add(Write write, long writeBytes) {
            bytes += writeBytes;
            writes.add(write);
            outcomes.add(new CompletableFuture<>());
            return outcomes.getLast();
        }
    }

    private final Node node;

    public Writes(Node node) {
        this.node = node;
    }

    static long versionOf(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Committed(long version) -> version;
            case Outcome.Refused(Problem problem) -> throw new AlmanacException(problem);
            default -> throw Request.keyReused();
        };
    }

    /** How long a sender waits for writes of this size. */
    static long millisFor(long bytes) {
        return DEADLINE_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI;
    }

    /** An exception leaves the outcome open. */
    public Outcome send(TableName table, Operation operation) {
        return send(table, operation, null);
    }

    /** {@code held} is the sender's charge for the operation's memory. A committer on this node charges in its place. */
    public Outcome send(TableName table, Operation operation, @Nullable Charge held) {
        return decide(table, operation, held, Deadlines.NONE).outcome();
    }

    /** See {@link Decided#version}. */
    public long commit(TableName table, Operation operation) {
        return decide(table, operation, null, Deadlines.NONE).version();
    }

    /** As {@link #send}, for any thread. Unless it is heavy or its first try fails, the write takes no task of its own. */
    public CompletableFuture<Decided> submit(
            TableName table, Operation.EditRows edits, Charge held, long clientDeadline) {
        if (!node.catalog().hasSynced()) {
            return node.scheduler().spawn(() -> decide(table, edits, held, clientDeadline));
        }
        Write write = new Write(table, node.catalog().revision(), edits);
        long deadline = deadlineBefore(clientDeadline);
        String committer = node.members().ranked(Role.COMMIT, table.toString()).getFirst();
        if (isHeavy(write)
                || held.bytes() > Limits.LIGHT_BYTES
                || !node.members().isLive(committer)) {
            return node.scheduler().spawn(() -> decide(write, deadline, clientDeadline, null, held));
        }
        return node.members()
                .callLive(committer, inTime(write, clientDeadline), DEADLINE_MILLIS)
                .thenApply(outcome -> new Decided(committer, outcome))
                .exceptionallyCompose(failure -> mayPassOn(AlmanacException.unwrap(failure), deadline)
                        ? node.scheduler().spawn(() -> decide(write, deadline, clientDeadline, Set.of(committer), held))
                        : CompletableFuture.failedFuture(failure));
    }

    /** As {@link #send} for each, without the wait. The light ones for one committer travel together, unless their first try fails. */
    List<CompletableFuture<Outcome>> sendTogether(List<Write> writes, long clientDeadline) {
        long deadline = deadlineBefore(clientDeadline);
        long leftMillis = clientDeadline - node.nowMillis();
        Map<String, Message> open = new LinkedHashMap<>();
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>(writes.size());
        for (Write write : writes) {
            String committer =
                    node.members().ranked(Role.COMMIT, write.table().toString()).getFirst();
            long bytes = write.bytes();
            if (bytes > Limits.LIGHT_BYTES || !node.members().isLive(committer)) {
                outcomes.add(sendAlone(write, deadline, clientDeadline, null));
                continue;
            }
            Message message = open.get(committer);
            if (message == null || message.bytes + bytes > Limits.LIGHT_BYTES) {
                if (message != null) {
                    send(message, committer, deadline, clientDeadline);
                }
                message = new Message();
                open.put(committer, message);
            }
            outcomes.add(message.add(write.within(leftMillis), bytes));
        }
        open.forEach((committer, message) -> send(message, committer, deadline, clientDeadline));
        return outcomes;
    }

    private void send(Message message, String committer, long deadline, long clientDeadline) {
        node.members()
                .callLive(committer, new WriteAll(message.writes), DEADLINE_MILLIS)
                .whenComplete((reply, failure) -> {
                    for (int index = 0; index < message.writes.size(); index++) {
                        WriteAll.End end = failure == null ? reply.ends().get(index) : WriteAll.End.of(failure);
                        carryOn(
                                message.writes.get(index),
                                end,
                                committer,
                                deadline,
                                clientDeadline,
                                message.outcomes.get(index));
                    }
                });
    }

    /** Any thread. */
    private void carryOn(
            Write write,
            WriteAll.End end,
            String committer,
            long deadline,
            long clientDeadline,
            CompletableFuture<Outcome> outcome) {
        AlmanacException failure = end.failure() == null ? null : new AlmanacException(end.failure());
        if (end.outcome() != null) {
            outcome.complete(end.outcome());
        } else if (failure != null && !mayPassOn(failure, deadline)) {
            outcome.completeExceptionally(failure);
        } else {
            sendAlone(write, deadline, clientDeadline, failure == null ? Set.of() : Set.of(committer))
                    .thenApply(outcome::complete)
                    .exceptionally(outcome::completeExceptionally);
        }
    }

    private CompletableFuture<Outcome> sendAlone(
            Write write, long deadline, long clientDeadline, @Nullable Set<String> failed) {
        return node.scheduler()
                .spawn(() ->
                        decide(write, deadline, clientDeadline, failed, null).outcome());
    }

    /** For a {@link Write} that is first sent now. */
    long revision() {
        if (!node.catalog().hasSynced()) {
            node.catalog().sync();
        }
        return node.catalog().revision();
    }

    private Decided decide(TableName table, Operation operation, @Nullable Charge held, long clientDeadline) {
        Write write = new Write(table, revision(), operation);
        return decide(write, deadlineBefore(clientDeadline), clientDeadline, null, held);
    }

    private long deadlineBefore(long clientDeadline) {
        return Math.min(node.nowMillis() + DEADLINE_MILLIS, clientDeadline - 1);
    }

    /** The write with what is left of its client's deadline. Throws if nothing is. */
    private Write inTime(Write write, long clientDeadline) {
        long nowMillis = node.nowMillis();
        Deadlines.requireTime(clientDeadline, nowMillis);
        return write.within(clientDeadline - nowMillis);
    }

    /** @param failed the committers to pass over, or null if the write has not been sent yet */
    private Decided decide(
            Write asked, long deadline, long clientDeadline, @Nullable Set<String> failed, @Nullable Charge held) {
        Set<String> passed = failed == null ? new HashSet<>() : new HashSet<>(failed);
        Supplier<@Nullable Decided> attempt = () -> attempt(asked, deadline, clientDeadline, passed, held);
        Decided decided = failed == null ? attempt.get() : null;
        while (decided == null) {
            decided = OpenAttempt.then(attempt);
        }
        return decided;
    }

    /** Null if the next committer may be asked. */
    private @Nullable Decided attempt(
            Write asked, long deadline, long clientDeadline, Set<String> failed, @Nullable Charge held) {
        boolean heavy = isHeavy(asked);
        String committer = choose(asked.table(), failed);
        Write write = inTime(asked, clientDeadline);
        Supplier<@Nullable Outcome> call = () -> heavy
                ? HeavyCalls.callOrPassOn(node.members(), committer, write, millisFor(write.bytes()))
                : callOrPassOn(committer, write, deadline);
        Retry.Reply earlier = heavy && write.operation() instanceof Operation.EditRows rows
                ? callOrPassOn(committer, new Retry(write.table(), rows.request()), deadline)
                : new Retry.Reply(null);
        Outcome outcome = earlier == null ? null : earlier.outcome();
        if (earlier != null && outcome == null) {
            outcome = held != null && committer.equals(node.id()) ? held.handOver(call) : call.get();
        }
        if (outcome != null) {
            return new Decided(committer, outcome);
        }
        if (heavy && node.nowMillis() > deadline) {
            throw ErrorCode.UNAVAILABLE.because(
                    "No committer confirmed the write in time. Retry it with the same Idempotency-Key.");
        }
        failed.add(committer);
        if (awaitEndOfOutage(deadline)) {
            failed.clear();
        }
        return null;
    }

    /**
     * While no committer works, a write waits here. Going round them would use up the processors, and leave each table's writes with
     * all of them at the end, to undo each other's swaps. Returns whether an outage has ended.
     */
    private boolean awaitEndOfOutage(long deadline) {
        return !node.members().isAnyCommitterFit() && node.members().awaitFitCommitter(deadline - node.nowMillis());
    }

    private <R> @Nullable R callOrPassOn(String committer, Call<R> call, long deadline) {
        try {
            return node.members().callCommitter(committer, call, DEADLINE_MILLIS);
        } catch (AlmanacException e) {
            if (!mayPassOn(e, deadline)) {
                throw e;
            }
            return null;
        }
    }

    private boolean mayPassOn(Throwable failure, long deadline) {
        return failure instanceof AlmanacException e
                && e.code() == ErrorCode.UNAVAILABLE
                && node.nowMillis() <= deadline;
    }

    private static boolean isHeavy(Write write) {
        return !write.operation().rowEdits().isEmpty() && write.bytes() > Limits.LIGHT_BYTES;
    }

    private String choose(TableName table, Set<String> failed) {
        List<String> ranked = node.members().ranked(Role.COMMIT, table.toString());
        for (String committer : ranked) {
            if (!failed.contains(committer)) {
                return committer;
            }
        }
        failed.clear();
        node.scheduler().sleep(100);
        return ranked.getFirst();
    }
}
