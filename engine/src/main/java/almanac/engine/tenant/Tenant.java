package almanac.engine.tenant;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.port.PointerStore;
import java.util.List;
import java.util.stream.Stream;

/**
 * A tenant's record. A deleted one keeps it, so that a write that lands late finds that out.
 *
 * @param deletions hashes of the idempotency keys that have deleted it, so that a retry spares a tenant made since
 */
public record Tenant(long createdMillis, State state, List<Long> deletions) {
    public static final Family<Tenant> FAMILY = Family.of("tenant/", Tenant.class);

    public enum State {
        LIVE,
        DELETING,
        DELETED
    }

    /** A record of release 0.1.0 has only its time. */
    public Tenant {
        state = requireNonNullElse(state, State.LIVE);
        deletions = requireNonNullElse(deletions, List.of());
    }

    /** Throws if the mirror shows the tenant deleted. Otherwise returns the condition that it is unchanged. */
    public static PointerStore.Condition undeleted(Catalog catalog, String name) {
        Versioned<Tenant> record = catalog.read(FAMILY, name);
        if (record.value() != null && record.get().state() != State.LIVE) {
            // It may have been made again.
            catalog.sync();
            record = catalog.read(FAMILY, name);
            if (record.get().state() != State.LIVE) {
                throw notFound(name);
            }
        }
        return record.unchanged();
    }

    /** When the mirror's record of the tenant last changed. That of a live one changes only when it is made. */
    public static long generation(Catalog catalog, String name) {
        return catalog.read(FAMILY, name).generation();
    }

    /** Whether the mirror shows that the tenant was deleted, and made again, after its record had that generation. */
    public static boolean isMadeAgainSince(Catalog catalog, String name, long generation) {
        Versioned<Tenant> record = catalog.read(FAMILY, name);
        return record.generation() > generation
                && record.get().state() == State.LIVE
                && !record.get().deletions().isEmpty();
    }

    static AlmanacException notFound(String name) {
        return ErrorCode.TENANT_NOT_FOUND.because("There is no tenant " + Problem.quote(name) + ". Make it first.");
    }

    public Tenant deleted() {
        return new Tenant(createdMillis, State.DELETED, deletions);
    }

    Tenant deletedBy(long key) {
        List<Long> keys = Stream.concat(Stream.of(key), deletions.stream())
                .limit(TenantKeys.REMEMBERED)
                .toList();
        return new Tenant(createdMillis, state == State.LIVE ? State.DELETING : state, keys);
    }
}
