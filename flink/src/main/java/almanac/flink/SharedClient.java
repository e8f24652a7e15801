package almanac.flink;

import static java.util.Objects.requireNonNull;

import almanac.client.Almanac;
import almanac.client.Enriched;
import almanac.client.Enricher;
import almanac.client.EnrichmentPlan;
import almanac.client.LocalStats;
import almanac.client.Lookups;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The one client of a job's operators in a task manager. If its token is refused, it connects anew, since there may be a new one. Thread-safe. */
final class SharedClient {
    /** While no better token is to be had, events fail with the refusal in between. */
    private static final long RECONNECT_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Opened(Almanac client, Lookups lookups) {}

    private final FlinkEnrichment.Connect connect;
    private final FlinkEnrichment.Open open;
    private @Nullable Opened opened;

    /** They may have been closed. Metrics read these, so as not to wait for a connection. */
    private volatile @Nullable Lookups latest;

    private long reconnectAtNanos = System.nanoTime();

    SharedClient(FlinkEnrichment.Connect connect, FlinkEnrichment.Open open) {
        this.connect = connect;
        this.open = open;
    }

    /** One operator's enricher, which follows the client when that is replaced. Not thread-safe. */
    final class Stage<E> {
        private final EnrichmentPlan<E> plan;
        private Enricher<E> enricher;

        Stage(EnrichmentPlan<E> plan) throws Exception {
            this.plan = plan;
            this.enricher = lookups().enricher(plan);
        }

        List<Enriched<E>> enrichAll(List<E> events) throws Exception {
            for (boolean mayReconnect = true; ; mayReconnect = false) {
                List<Enriched<E>> enriched = enricher.enrichAll(events);
                List<String> failures = enriched.stream()
                        .flatMap(event -> event.failure().stream())
                        .map(failure -> failure.code())
                        .toList();
                if (failures.isEmpty()) {
                    return enriched;
                }
                if (mayReconnect && failures.contains("unauthorized")) {
                    replace(enricher.lookups());
                }
                // Another operator may have closed it, too.
                Lookups present = lookups();
                if (present.equals(enricher.lookups())) {
                    return enriched;
                }
                enricher = present.enricher(plan);
            }
        }
    }

    /** For after the first {@link Stage} has been made. */
    LocalStats localStats() {
        return requireNonNull(latest).localStats();
    }

    private synchronized Lookups lookups() throws Exception {
        Opened present = opened;
        if (present == null) {
            Almanac client = connect.connect();
            try {
                present = new Opened(client, open.open(client));
            } finally {
                if (present == null) {
                    client.close();
                }
            }
            opened = present;
            latest = present.lookups();
        }
        return present.lookups();
    }

    private synchronized void replace(Lookups refused) throws Exception {
        Opened present = opened;
        if (present != null && present.lookups().equals(refused) && System.nanoTime() - reconnectAtNanos >= 0) {
            // First, so that the next one finds the folder free.
            close();
            lookups();
            reconnectAtNanos = System.nanoTime() + RECONNECT_GAP_NANOS;
        }
    }

    synchronized void close() {
        Opened present = opened;
        opened = null;
        if (present != null) {
            present.client().close();
        }
    }
}
