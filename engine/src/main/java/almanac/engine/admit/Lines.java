package almanac.engine.admit;

import almanac.engine.core.AlmanacException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Where charged work waits for its turn, each tenant's in a line of its own. Work starts while its tenant has less than
 * the {@link Width} under way, and is refused once it has waited too long. Tasks only.
 */
final class Lines {
    /** How much one tenant may have under way, in the unit of the work's weights. */
    interface Width {
        long at(long nowMillis);

        /** A tenant with less than this under way is quiet. */
        default long quiet() {
            return 0;
        }

        /** Work has ended while more of its tenant's was waiting. */
        default void passed(long weight) {}

        default void ended(long weight, boolean wasQuiet) {}

        /** A quiet tenant's work has succeeded. {@code busiest} is the most that any tenant has under way. */
        default void observe(long startMillis, long endMillis, LongSupplier busiest) {}
    }

    interface Alarm {
        /** Runs the action in a task, after so long. */
        void set(long millis, Runnable action);
    }

    private record Waiting(long weight, long sinceMillis, CompletableFuture<?> outcome, Runnable start) {}

    private final LongSupplier clockMillis;
    private final Alarm alarm;
    private final Width width;
    private final long patienceMillis;
    private final Supplier<AlmanacException> refusal;

    /** Of the tenants that have work under way. */
    private final Map<String, Line> lines = new HashMap<>();

    Lines(LongSupplier clockMillis, Alarm alarm, Width width, long patienceMillis, Supplier<AlmanacException> refusal) {
        this.alarm = alarm;
        this.clockMillis = clockMillis;
        this.width = width;
        this.patienceMillis = patienceMillis;
        this.refusal = refusal;
    }

    /**
     * Starts work now or in its turn, or fails its outcome with the refusal. {@code start} must not throw, and must see to
     * it that a task completes the outcome.
     */
    void enter(String tenant, long weight, CompletableFuture<?> outcome, Runnable start) {
        Line line = lines.computeIfAbsent(tenant, Line::new);
        line.waiting.add(new Waiting(weight, clockMillis.getAsLong(), outcome, start));
        line.advance();
    }

    private long busiest() {
        return lines.values().stream().mapToLong(line -> line.underWay).max().orElse(0);
    }

    private final class Line {
        final String tenant;
        final Deque<Waiting> waiting = new ArrayDeque<>(0);
        long underWay;
        boolean advancing;
        boolean hasAlarm;

        Line(String tenant) {
            this.tenant = tenant;
        }

        void advance() {
            // Work that fails as it starts comes back here.
            if (advancing) {
                return;
            }
            advancing = true;
            long nowMillis = clockMillis.getAsLong();
            while (!waiting.isEmpty() && nowMillis - waiting.element().sinceMillis() > patienceMillis) {
                waiting.remove().outcome().completeExceptionally(refusal.get());
            }
            while (!waiting.isEmpty() && underWay < width.at(nowMillis)) {
                start(waiting.remove(), nowMillis);
            }
            advancing = false;
            if (underWay == 0 && waiting.isEmpty()) {
                lines.remove(tenant, this);
            } else if (!waiting.isEmpty() && !hasAlarm) {
                // The work that is under way may never end.
                hasAlarm = true;
                alarm.set(waiting.element().sinceMillis() + patienceMillis + 1 - nowMillis, () -> {
                    hasAlarm = false;
                    advance();
                });
            }
        }

        private void start(Waiting work, long startMillis) {
            underWay += work.weight();
            boolean wasQuiet = isQuiet();
            work.outcome().whenComplete((_, failure) -> {
                width.ended(work.weight(), wasQuiet);
                if (wasQuiet && failure == null && isQuiet()) {
                    width.observe(startMillis, clockMillis.getAsLong(), Lines.this::busiest);
                }
                underWay -= work.weight();
                if (!waiting.isEmpty()) {
                    width.passed(work.weight());
                }
                advance();
            });
            work.start().run();
        }

        private boolean isQuiet() {
            return underWay < width.quiet() && waiting.isEmpty();
        }
    }
}
