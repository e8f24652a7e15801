package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** {@link Permits} of which one tenant holds, or waits for, at most half. So its work keeps another's waiting for one turn at most. */
public final class Turns {
    private static final class Line {
        final Permits permits;
        int tasks;

        Line(Permits permits) {
            this.permits = permits;
        }
    }

    private final Scheduler scheduler;
    private final int count;
    private final Permits all;
    private final Map<String, Line> lines = new HashMap<>();

    public Turns(Scheduler scheduler, int count) {
        this.scheduler = scheduler;
        this.count = count;
        this.all = new Permits(scheduler, count);
    }

    public <T> T with(String tenant, Supplier<T> work) {
        Line line = lines.computeIfAbsent(tenant, _ -> new Line(new Permits(scheduler, Math.ceilDiv(count, 2))));
        line.tasks++;
        try {
            return line.permits.with(() -> all.with(work));
        } finally {
            if (--line.tasks == 0) {
                lines.remove(tenant);
            }
        }
    }
}
