package almanac.engine.lookup;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the lookups of one request share. Their answers stay on its charge until the caller closes that. The heavy ones go
 * one at a time, so that a small request can't ask for much work, not even work that ends in a refusal. Tasks only.
 */
public final class Allowance {
    private static final int ROOMY_AT_ONCE = 32;

    final Charge charge;

    /** The tables whose copies fell silent for a {@link #roomy} lookup. The others don't each wait as long again. */
    final Set<TableName> outOfReach = new HashSet<>();

    /** The columns that have been paid for. */
    private final Map<TableName, KnownColumns> columns = new ConcurrentHashMap<>();

    private final Line heavy;
    private final Line roomy;
    private long measuredBytes;

    public Allowance(Scheduler scheduler, Charge charge) {
        this.charge = charge;
        this.heavy = new Line(new Permits(scheduler, 1));
        this.roomy = new Line(new Permits(scheduler, ROOMY_AT_ONCE));
    }

    /**
     * Has {@code pay} charge for an answer, and returns the one to keep in its place. The answers of one table share their
     * columns, which are paid for once. Any thread.
     */
    public Answer keep(TableName table, Answer answer, LongConsumer pay) {
        KnownColumns known = columns.get(table);
        if (known != null && known.schema.equals(answer.schema())) {
            pay.accept(answer.rowsBytes());
            return answer.withSchema(known.schema);
        }
        pay.accept(answer.bytes());
        columns.put(table, new KnownColumns(answer.schema()));
        return answer;
    }

    @Nullable
    KnownColumns columnsOf(TableName table) {
        return columns.get(table);
    }

    <T> T alone(Supplier<T> heavyLookup) {
        return heavy.with(() -> {
            Limits.checkLookup(0, measuredBytes);
            return heavyLookup.get();
        });
    }

    /** For a forwarded lookup that makes room for the largest light answer. A few go at a time, since most need far less. */
    <T> T roomy(Supplier<T> lookup) {
        return roomy.with(lookup);
    }

    /** Notes the size of a heavy lookup's rows, and throws 413 if they are past a limit. */
    void measured(long bytes) {
        measuredBytes += bytes;
        Limits.checkLookup(bytes, measuredBytes);
    }

    /** Lookups that take turns. */
    private static final class Line {
        private final Permits turns;

        /** Of the first that found no room. The others don't each wait as long again. */
        private @Nullable Problem noRoom;

        Line(Permits turns) {
            this.turns = turns;
        }

        <T> T with(Supplier<T> lookup) {
            return turns.with(() -> {
                if (noRoom != null) {
                    throw new AlmanacException(noRoom);
                }
                try {
                    return lookup.get();
                } catch (AlmanacException e) {
                    if (Budget.isOverload(e)) {
                        noRoom = e.problem();
                    }
                    throw e;
                }
            });
        }
    }
}
