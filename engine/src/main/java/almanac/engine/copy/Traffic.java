package almanac.engine.copy;

import almanac.engine.cluster.Call;
import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Tells the balancer which of a node's copies are busy. */
public final class Traffic {
    public static final long BUSY_KEYS_PER_SECOND = 1000;

    @JsonTypeName("traffic")
    public record Ask() implements Call<Report> {
        @Override
        public Class<Report> replyType() {
            return Report.class;
        }
    }

    /** By table, since the last time that anyone asked. */
    public record Report(Map<String, Long> keysPerSecond) {}

    private final Scheduler scheduler;
    private final Collection<Copy> copies;
    private long sinceMillis;

    Traffic(Scheduler scheduler, Collection<Copy> copies) {
        this.scheduler = scheduler;
        this.copies = copies;
        this.sinceMillis = scheduler.monotonicMillis();
    }

    Report answer(Ask ask) {
        long millis = Math.max(1000, scheduler.monotonicMillis() - sinceMillis);
        sinceMillis = scheduler.monotonicMillis();
        return scheduler.computed(() -> {
            Map<String, Long> busy = new HashMap<>();
            for (Copy copy : copies) {
                long rate = copy.keysLookedUp * 1000L / millis;
                copy.keysLookedUp = 0;
                if (rate >= BUSY_KEYS_PER_SECOND) {
                    busy.put(copy.name.toString(), rate);
                }
            }
            return new Report(busy);
        });
    }
}
