package almanac.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tables of one plan's steps for each tenant, so that an event needs one search for all of its lookups. Thread-safe. */
final class PlanTables {
    /** The names of the steps. */
    final List<String> names;

    private final SeenVersions seen;
    private final List<? extends EnrichmentPlan.Step<?>> steps;

    /** Only tenants with a table that exists are here. An entry never changes once it is set, and a thread that misses it sets it again. */
    private final Map<String, @Nullable KnownTable[]> byTenant = new ConcurrentHashMap<>();

    /** For other tenants, with only the tables that all share. */
    private final @Nullable KnownTable[] shared;

    PlanTables(SeenVersions seen, EnrichmentPlan<?> plan) {
        this.seen = seen;
        this.steps = plan.steps;
        this.names = steps.stream().map(EnrichmentPlan.Step::name).toList();
        this.shared = new KnownTable[names.size()];
    }

    /** For each step, its table, or null if that has yet to be {@linkplain #learn learnt}. */
    private @Nullable KnownTable[] of(@Nullable String tenant) {
        return tenant == null ? shared : byTenant.getOrDefault(tenant, shared);
    }

    /** The same for each tenant. */
    @Nullable
    KnownTable[][] of(@Nullable String[] tenants) {
        @Nullable KnownTable[][] all = new KnownTable[tenants.length][];
        for (int event = 0; event < tenants.length; event++) {
            all[event] = of(tenants[event]);
        }
        return all;
    }

    /** Null if the event's tenant is needed, and is no name. */
    @Nullable
    TableName nameOf(int step, @Nullable String tenant) {
        String owner = steps.get(step).tenant() != null ? steps.get(step).tenant() : tenant;
        return owner == null || owner.contains("/")
                ? null
                : new TableName(owner, steps.get(step).table());
    }

    /** Notes the table of a lookup that {@link #of} had none for, if the client knows it by now. */
    void learn(int step, @Nullable String tenant, TableName name) {
        KnownTable table = seen.find(name);
        if (table == null) {
            return;
        }
        if (steps.get(step).tenant() == null) {
            // A copy that nothing else names lies beside its entry, also after a collection.
            byTenant.computeIfAbsent(String.valueOf(table.name.tenant().toCharArray()), unused -> shared.clone())[
                    step] = table;
        } else {
            shared[step] = table;
            of(tenant)[step] = table;
        }
    }
}
