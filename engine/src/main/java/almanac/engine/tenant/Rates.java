package almanac.engine.tenant;

import almanac.engine.admit.Bucket;
import almanac.engine.admit.Budget;
import almanac.engine.core.Limit;
import almanac.engine.node.Node;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Holds each tenant to its rates on this node. Any thread. */
public final class Rates {
    private static final int MAX_PREPAID_KEYS = 256;
    /** A copy prepays no more than this part of a second, so that a tenant's many tables can't drain its bucket. */
    private static final int PREPAYMENTS_PER_SECOND = 100_000;

    private record Buckets(int number, Bucket edits, Bucket keys) {}

    private final Node node;
    private final Tenants tenants;
    private final TenantLimits limits;
    /** Bounded by the tenants that exist. */
    private final Map<String, Buckets> buckets = new ConcurrentHashMap<>();

    private final AtomicInteger numbered = new AtomicInteger();

    public Rates(Node node, Tenants tenants, TenantLimits limits) {
        this.node = node;
        this.tenants = tenants;
        this.limits = limits;
    }

    public void chargeEdits(String tenant, int edits) {
        charge(tenant, Limit.EDITS_PER_SECOND, limits.of(tenant, Limit.EDITS_PER_SECOND), edits);
    }

    /** For more edits of a request whose first has passed. */
    public void oweEdits(String tenant, int edits) {
        Buckets own = bucketsOf(tenant);
        if (own != null) {
            own.edits().owe(edits, limits.of(tenant, Limit.EDITS_PER_SECOND), node.nowMillis());
        }
    }

    public void chargeKeys(String tenant, int keys) {
        charge(tenant, Limit.KEYS_PER_SECOND, limits.of(tenant, Limit.KEYS_PER_SECOND), keys);
    }

    /** Charges for these keys and a few more, and returns how many more: the caller needn't ask again for those. */
    public int prepayKeys(String tenant, int keys) {
        long perSecond = limits.of(tenant, Limit.KEYS_PER_SECOND);
        int more = Math.clamp(perSecond / PREPAYMENTS_PER_SECOND, 0, MAX_PREPAID_KEYS);
        charge(tenant, Limit.KEYS_PER_SECOND, perSecond, keys + more);
        return more;
    }

    /** A small number that the tenant keeps for as long as this process runs, or 0 if there is no such tenant. */
    public int numberOf(String tenant) {
        Buckets own = bucketsOf(tenant);
        return own == null ? 0 : own.number();
    }

    public void forEachNumbered(ObjIntConsumer<String> tenant) {
        buckets.forEach((name, own) -> tenant.accept(name, own.number()));
    }

    private @Nullable Buckets bucketsOf(String tenant) {
        // A get takes no lock, which computeIfAbsent may.
        Buckets own = buckets.get(tenant);
        return own != null || !tenants.isKnown(tenant)
                ? own
                : buckets.computeIfAbsent(
                        tenant, _ -> new Buckets(numbered.incrementAndGet(), new Bucket(), new Bucket()));
    }

    private void charge(String tenant, Limit limit, long perSecond, int count) {
        Buckets own = bucketsOf(tenant);
        if (own == null) {
            return;
        }
        Bucket bucket = limit == Limit.EDITS_PER_SECOND ? own.edits() : own.keys();
        long waitMillis = bucket.take(count, perSecond, node.nowMillis());
        if (waitMillis > 0) {
            throw Budget.tooMany("Tenant " + tenant + " is past its " + limit.label() + " of " + perSecond
                            + ". Slow down, or ask the admin to raise it.")
                    .with("limit", limit.label())
                    .with("retry_after_seconds", Math.ceilDiv(waitMillis, 1000));
        }
    }
}
