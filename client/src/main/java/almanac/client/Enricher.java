package almanac.client;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A pipeline's stage, which makes the lookups of a {@link EnrichmentPlan} for each event. Get one from {@link Almanac#enricher}, and share
 * it between all threads.
 *
 * <p>Tables that events use become local as far as there is room, and so do the lists of tenants that lack a table. The other lookups
 * are grouped by table, and go over the network. Each succeeds or fails alone, so check {@link Enriched#failure()}. If no node answers, those
 * wait until that has lasted for the {@linkplain LookupOptions#deadline deadline}, and fail at once from then on.
 * Local tables answer as stale meanwhile, and for up to 30 s afterwards while they catch up.
 */
public final class Enricher<E> {
    private final Lookups lookups;
    private final EnrichmentPlan<E> plan;
    private final PlanTables tables;

    Enricher(Lookups lookups, SeenVersions seen, EnrichmentPlan<E> plan) {
        this.lookups = lookups;
        this.plan = plan;
        this.tables = new PlanTables(seen, plan);
    }

    /** A batch is cheaper for each event, and much cheaper for tables that aren't local. */
    public Enriched<E> enrich(E event) {
        return enrichAll(Collections.singletonList(event)).get(0);
    }

    /** Gives the events in their order. About a thousand make a good batch. It throws only what the plan's functions throw. */
    public List<Enriched<E>> enrichAll(List<? extends E> events) {
        return lookups.await(enrichAllAsync(events));
    }

    /** As {@link #enrichAll}, but never blocks. The future completes on a network thread, unless local tables answer at once. */
    public CompletableFuture<List<Enriched<E>>> enrichAllAsync(List<? extends E> events) {
        return new EnrichmentBatch<>(lookups, plan, tables, events).start();
    }

    /** What it looks up through, for {@link Lookups#keepLocal} and {@link Lookups#localStats}. */
    public Lookups lookups() {
        return lookups;
    }
}
