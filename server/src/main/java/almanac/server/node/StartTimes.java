package almanac.server.node;

import almanac.engine.Engine;
import almanac.engine.port.Scheduler;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** Logs once where the time of a node's start has gone. */
final class StartTimes {
    private static final long POLL_MILLIS = 50;

    private StartTimes() {}

    /** Call it once the node listens. */
    static void log(Engine engine) {
        Scheduler scheduler = engine.node().scheduler();
        long listeningMillis = uptimeMillis();
        scheduler.start("time the start", () -> {
            long mapMillis = await(scheduler, engine.node().catalog()::hasSynced);
            long readyMillis = await(scheduler, engine::isReady);
            LoggerFactory.getLogger(StartTimes.class)
                    .info(
                            "This node listened after {} ms, had the map after {}, and had loaded its copies after {}",
                            listeningMillis,
                            mapMillis,
                            readyMillis);
        });
    }

    private static long await(Scheduler scheduler, BooleanSupplier stage) {
        while (!stage.getAsBoolean()) {
            scheduler.sleep(POLL_MILLIS);
        }
        return uptimeMillis();
    }

    private static long uptimeMillis() {
        return ManagementFactory.getRuntimeMXBean().getUptime();
    }
}
