package almanac.engine.protocol;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.usage.UsageCounter;
import almanac.engine.usage.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves edits of any tables, each as a write of its own. One thread adds them, and then one task saves them.
 *
 * <p>A table's edits go to its committer as one {@link Operation.EditEach}, which decides them in order, and no more are sent until
 * that has ended. So whatever is repeated or arrives late, an edit is saved only once all those before it have their outcomes.
 */
public final class ManyEdits {
    /** So much is under way at a time, which even the smallest committer has room for. */
    private static final long ROUND_BYTES = 2 << 20;

    /** A round is held as it is sent, and about three times by its committer. */
    private static final int ROUND_COPIES = 4;

    /** How one edit ended. */
    public sealed interface Result {
        record Saved(long version) implements Result {}

        record Failed(RuntimeException cause) implements Result {
            /** Whether nothing was written. Otherwise the outcome is open. */
            public boolean isRefusal() {
                return cause instanceof AlmanacException e && e.code().isRefusal();
            }
        }
    }

    /** Makes a write of edits, or throws 429 if they must wait. */
    public interface Admit {
        Operation.EditRows edits(TableName table, Caller caller, List<Edit> edits);
    }

    private static final Result HELD_BACK = new Result.Failed(ErrorCode.UNAVAILABLE.because(
            "An earlier edit of this table has an open outcome. Send both again, with the same keys."));

    /** One table's edits, up to the first that is known to stay open. */
    private static final class TableEdits {
        final TableName table;
        final List<Operation.EditRows> edits = new ArrayList<>(1);
        final List<Result> results = new ArrayList<>(1);
        /** Why the edit after the last was not let in. */
        @Nullable
        Result turnedAway;

        int mostAtOnce = Integer.MAX_VALUE;
        boolean isOpen;
        int reported;

        TableEdits(TableName table) {
            this.table = table;
        }

        /** At least one, and as many more as fit. */
        Operation next(long roomBytes) {
            int from = results.size();
            int to = from + 1;
            for (long bytes = Write.bytesOf(edits.get(from)); to < edits.size() && to - from < mostAtOnce; to++) {
                bytes += Write.bytesOf(edits.get(to));
                if (bytes > roomBytes) {
                    break;
                }
            }
            return to == from + 1 ? edits.get(from) : new Operation.EditEach(edits.subList(from, to));
        }

        void decided(Outcome outcome) {
            for (Outcome one : outcome instanceof Outcome.Each(List<Outcome> first) ? first : List.of(outcome)) {
                try {
                    end(new Result.Saved(Writes.versionOf(one)));
                } catch (AlmanacException e) {
                    end(new Result.Failed(e));
                }
            }
        }

        /** A refusal of several at once is that of none of them, and one at a time they may well pass. */
        void failed(Operation sent, Result.Failed failure) {
            if (sent instanceof Operation.EditEach && failure.isRefusal()) {
                mostAtOnce = 1;
            } else {
                end(failure);
            }
        }

        private void end(Result result) {
            if (!isOpen) {
                results.add(result);
                isOpen = result instanceof Result.Failed failed && !failed.isRefusal();
            }
        }

        boolean hasMore() {
            return !isOpen && results.size() < edits.size();
        }

        Result report() {
            int index = reported++;
            if (index < results.size()) {
                return results.get(index);
            }
            return index == edits.size() && !isOpen && turnedAway != null ? turnedAway : HELD_BACK;
        }
    }

    private final Node node;
    private final Writes writes;
    private final Admit admit;
    private final UsageCounter usage;
    private final Map<TableName, TableEdits> byTable = new LinkedHashMap<>();
    /** For each edit, what gives its result in the end. */
    private final List<Supplier<Result>> results = new ArrayList<>();

    private long bytes;
    private long largestBytes;
    private long roundBytes = ROUND_BYTES;

    public ManyEdits(Node node, Writes writes, Admit admit, UsageCounter usage) {
        this.usage = usage;
        this.admit = admit;
        this.node = node;
        this.writes = writes;
    }

    /** Another like it, which lets no edit in. */
    public ManyEdits turningAway(AlmanacException why) {
        return new ManyEdits(
                node,
                writes,
                (_, _, _) -> {
                    throw why;
                },
                usage);
    }

    public void add(TableName table, Caller caller, Edit edit) {
        TableEdits own = byTable.computeIfAbsent(table, TableEdits::new);
        results.add(() -> counted(table, own.report()));
        if (own.turnedAway == null) {
            try {
                own.edits.add(admit.edits(table, caller, List.of(edit)));
                long editBytes = Write.bytesOf(own.edits.getLast());
                bytes += editBytes;
                largestBytes = Math.max(largestBytes, editBytes);
            } catch (AlmanacException e) {
                own.turnedAway = new Result.Failed(e);
            }
        }
    }

    /** For an edit that is malformed or forbidden. It holds up no other. */
    public void addRefused(AlmanacException refusal) {
        results.add(() -> new Result.Failed(refusal));
    }

    /** About the memory that the edits hold. */
    public long bytes() {
        return bytes;
    }

    /** As {@link #save}, in rounds that fit this node beside their request's charge. Throws 413 before the first if none would. */
    public List<Result> saveBeside(Charge held, long clientDeadline) {
        long spareBytes = held.spareBytes(ROUND_COPIES * Math.min(largestBytes, ROUND_BYTES));
        roundBytes = Math.clamp(spareBytes / ROUND_COPIES, 1, ROUND_BYTES);
        return held.whileSending(() -> save(clientDeadline));
    }

    /** Returns the results in the order of adding. */
    public List<Result> save(long clientDeadline) {
        long deadline = Math.min(node.nowMillis() + Writes.millisFor(bytes), clientDeadline);
        Deque<TableEdits> waiting = new ArrayDeque<>(byTable.values());
        waiting.removeIf(table -> !table.hasMore());
        while (!waiting.isEmpty() && node.nowMillis() < deadline) {
            sendRound(waiting, clientDeadline);
        }
        AlmanacException late = ErrorCode.UNAVAILABLE.because(
                "The request ran out of time before this edit's turn. Send it again, with the same key.");
        waiting.forEach(table -> table.end(new Result.Failed(late)));
        return results.stream().map(Supplier::get).toList();
    }

    private Result counted(TableName table, Result result) {
        if (result instanceof Result.Saved) {
            usage.count(table.tenant(), table.table(), Use.EDITS, 1);
        } else if (result instanceof Result.Failed(AlmanacException e) && Budget.isOverload(e)) {
            usage.refused(table.tenant(), table.table());
        }
        return result;
    }

    private void sendRound(Deque<TableEdits> waiting, long clientDeadline) {
        List<TableEdits> tables = new ArrayList<>();
        List<Write> round = new ArrayList<>();
        long revision = writes.revision();
        for (long room = roundBytes;
                room > 0 && !waiting.isEmpty();
                room -= round.getLast().bytes()) {
            TableEdits table = waiting.remove();
            tables.add(table);
            round.add(new Write(table.table, revision, table.next(room)));
        }
        List<CompletableFuture<Outcome>> outcomes = writes.sendTogether(round, clientDeadline);
        for (int index = 0; index < round.size(); index++) {
            TableEdits table = tables.get(index);
            try {
                table.decided(node.await(outcomes.get(index)));
            } catch (RuntimeException e) {
                table.failed(round.get(index).operation(), new Result.Failed(e));
            }
            if (table.hasMore()) {
                waiting.add(table);
            }
        }
    }
}
