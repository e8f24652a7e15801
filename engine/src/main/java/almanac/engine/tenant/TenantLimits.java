package almanac.engine.tenant;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Caller;
import almanac.engine.core.Cbor;
import almanac.engine.core.Limit;
import almanac.engine.core.Request;
import almanac.engine.core.Sha256;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Each tenant's limits: what the admin set for it, or else the cluster's defaults. */
public final class TenantLimits {
    private static final int MAX_REMEMBERED = 1000;

    /** A change that was made, and the revision by which its idempotency key expires. */
    record Change(long key, long fingerprint, long revision) {}

    /** The values are by the limits' labels. */
    record Overrides(Map<String, Long> values, @Nullable List<Change> changes) {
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

    /** Enters in a transaction that the tenant has nothing set. Its keys stay, so that a retry spares the next of its name. */
    public static void forget(Catalog catalog, String tenant, Transaction transaction) {
        Versioned<Overrides> record = catalog.read(Overrides.FAMILY, tenant);
        List<Change> changes = remembered(catalog, record.value());
        transaction.replace(record, changes.isEmpty() ? null : new Overrides(Map.of(), changes));
    }

    /** The values that the admin has set, by label. */
    public Map<String, Long> overrides(String tenant) {
        Overrides own = node.catalog().get(Overrides.FAMILY, tenant);
        return own == null ? Map.of() : own.values();
    }

    /** Those in {@code reset} follow the cluster's default again. A retry changes nothing. Tasks only. */
    public void change(String tenant, Caller caller, Map<Limit, Long> set, Set<Limit> reset) {
        long key = ByteBuffer.wrap(Sha256.of(caller.idempotencyKey())).getLong();
        long fingerprint = Cbor.fingerprint(List.of(new TreeMap<>(set), new TreeSet<>(reset)));
        node.catalog().update(transaction -> {
            TenantId.require(node.catalog(), tenant, caller.tenantId(), transaction);
            PointerStore.Condition undeleted = Tenant.undeleted(node.catalog(), tenant);
            Versioned<Overrides> record = node.catalog().read(Overrides.FAMILY, tenant);
            List<Change> changes = remembered(node.catalog(), record.value());
            Optional<Change> earlier =
                    changes.stream().filter(change -> change.key() == key).findAny();
            if (earlier.isPresent()) {
                if (earlier.get().fingerprint() != fingerprint) {
                    throw Request.keyReused();
                }
                return;
            }
            if (changes.size() >= MAX_REMEMBERED) {
                throw Budget.tooMany("A tenant's limits can be changed " + MAX_REMEMBERED
                        + " times while idempotency keys last. Try again later.");
            }
            transaction.require(Token.unrevoked(node, caller.credential()));
            changes.add(new Change(key, fingerprint, node.catalog().revision()));
            Map<String, Long> next = new TreeMap<>(overrides(tenant));
            set.forEach((limit, value) -> next.put(limit.label(), value));
            reset.forEach(limit -> next.remove(limit.label()));
            transaction.replace(record, new Overrides(next, changes)).require(undeleted);
        });
    }

    private static List<Change> remembered(Catalog catalog, @Nullable Overrides own) {
        long expiredBefore = Horizon.of(catalog).outcomes().expiredBefore();
        List<Change> changes = new ArrayList<>(own == null || own.changes() == null ? List.of() : own.changes());
        changes.removeIf(change -> change.revision() < expiredBefore);
        return changes;
    }
}
