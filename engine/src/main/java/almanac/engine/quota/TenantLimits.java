package almanac.engine.quota;

import almanac.engine.Node;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Each tenant's limits: what the admin set for it, or else the cluster's defaults. */
public final class TenantLimits {
    /** By the limits' labels. */
    record Overrides(Map<String, Long> values) {
        static final Family<Overrides> FAMILY = Family.of("limits/", Overrides.class);
    }

    private final Node node;

    public TenantLimits(Node node) {
        this.node = node;
    }

    /** As the mirror has it. Any thread. */
    public long of(String tenant, Limit limit) {
        Overrides own = node.catalog().get(Overrides.FAMILY, tenant);
        Long value = own == null ? null : own.values().get(limit.label());
        return value != null ? value : node.settings().tenantLimits().getOrDefault(limit, limit.standard());
    }

    /** The values that the admin has set, by label. */
    public Map<String, Long> overrides(String tenant) {
        Overrides own = node.catalog().get(Overrides.FAMILY, tenant);
        return own == null ? Map.of() : own.values();
    }

    /** Those in {@code reset} follow the cluster's default again. Tasks only. */
    public void change(String tenant, Map<Limit, Long> set, Set<Limit> reset) {
        node.catalog().update(transaction -> {
            Versioned<Overrides> record = node.catalog().read(Overrides.FAMILY, tenant);
            Map<String, Long> next = new TreeMap<>(overrides(tenant));
            set.forEach((limit, value) -> next.put(limit.label(), value));
            reset.forEach(limit -> next.remove(limit.label()));
            if (!next.equals(overrides(tenant))) {
                transaction.replace(record, new Overrides(next));
            }
        });
    }
}
