package almanac.engine.protocol;

import almanac.engine.admit.NodeLimit;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.tenant.Token;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Idempotency keys for what is decided outside the table's committer. A retry must get its first outcome, whatever has
 * changed since, so no refusal is given and no record is changed without a look at the key.
 */
public final class KeyedWrites {
    private static final int ATTEMPTS = 20;

    private final Node node;
    private final BiFunction<TableName, Operation, Outcome> committer;

    /** @param committer as {@link Writes#send} */
    public KeyedWrites(Node node, BiFunction<TableName, Operation, Outcome> committer) {
        this.node = node;
        this.committer = committer;
    }

    /** The outcome that the request has had, or null. A refusal is thrown, as are a reused key and a revoked token. */
    public @Nullable Outcome earlier(TableName name, Request request) {
        node.catalog().sync();
        Table table = node.table(name);
        Remembered earlier = Remembered.find(node.layers(), table, Key.of(table.hash(), request.key()));
        if (earlier != null && earlier.isFinal()) {
            return unlessRefused(earlier.replayFor(request));
        }
        Token.unrevoked(node, request.credential());
        return null;
    }

    /** Runs a check that comes before the committer's. A retry passes it, since the committer only repeats its outcome. */
    public void checkUnlessRetried(TableName name, Request request, Runnable check) {
        try {
            check.run();
        } catch (AlmanacException e) {
            if (earlier(name, request) == null) {
                throw e;
            }
        }
    }

    /**
     * Saves the outcome that {@code plan} returns, in one swap with the records that it changes, unless the key has an
     * outcome. A refusal that it throws is saved too. It plans again if one of its records has changed. The mirror must
     * have passed a barrier since the request came, as it has after {@link #earlier}.
     *
     * @return the key's outcome. A refusal is thrown
     */
    public Outcome once(TableName name, Request request, Function<Transaction, Outcome> plan) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Outcome outcome = committer.apply(name, planned(request, plan));
            if (!(outcome instanceof Outcome.Fenced)) {
                return unlessRefused(outcome);
            }
            node.catalog().sync();
        }
        throw contended();
    }

    /**
     * What to answer to a write that this node can't hold, and so can't read. The refusal is saved as its key's outcome, so that
     * no larger node saves another attempt. If the key has the outcome of a request that was read, only such a node can tell whether it is this one.
     */
    public AlmanacException refuseUnread(TableName name, Caller caller, AlmanacException limit) {
        Problem refusal = ErrorCode.TOO_LARGE
                .because(limit.problem().message() + " Then use a new Idempotency-Key.")
                .problem();
        Operation settle =
                new Operation.Settle(Request.unread(caller), new Outcome.Refused(refusal), new Transaction().toSwap());
        return committer.apply(name, settle) instanceof Outcome.Refused(Problem problem)
                        && problem.code().isRefusal()
                ? new AlmanacException(problem)
                : NodeLimit.toldTo(caller, limit);
    }

    /**
     * As {@link #once}, for a request that came without a key. No retry can ask for its outcome, so none is saved, and its
     * records change without the committer.
     *
     * @param hasLanded whether the mirror shows the change, since a swap's conflict may be with itself
     */
    public Outcome withoutKey(Request request, Function<Transaction, Outcome> plan, BooleanSupplier hasLanded) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Transaction transaction = new Transaction().require(Token.unrevoked(node, request.credential()));
            Outcome outcome = plan.apply(transaction);
            if (node.catalog().swap(transaction) || hasLanded.getAsBoolean()) {
                return outcome;
            }
        }
        throw contended();
    }

    private static AlmanacException contended() {
        return ErrorCode.UNAVAILABLE.because("Other requests keep changing the same thing. Try again.");
    }

    private static Operation planned(Request request, Function<Transaction, Outcome> plan) {
        Transaction transaction = new Transaction();
        try {
            Outcome outcome = plan.apply(transaction);
            return new Operation.Settle(request, outcome, transaction.toSwap());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return new Operation.Settle(request, new Outcome.Refused(e.problem()), new Transaction().toSwap());
        }
    }

    private static Outcome unlessRefused(Outcome outcome) {
        if (outcome instanceof Outcome.Refused(Problem problem)) {
            throw new AlmanacException(problem);
        }
        return outcome;
    }
}
