package almanac.engine.tenant;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys that made a tenant, or found none to delete. They are apart from the {@link Tenant}, whose
 * record must not change while it lives, and may not exist.
 */
record TenantKeys(List<Use> uses) {
    static final int REMEMBERED = 1000;

    static final Family<TenantKeys> FAMILY =
            Family.of("tenant-keys/", TenantKeys.class).decodedForEachRead();

    enum Outcome {
        MADE,
        NONE_TO_DELETE
    }

    record Use(long key, Outcome outcome, long revision) {}

    static long hashOf(Caller caller) {
        return ByteBuffer.wrap(Sha256.of(caller.idempotencyKey())).getLong();
    }

    /** As the mirror has it. */
    static @Nullable Outcome find(Catalog catalog, String tenant, long key) {
        return unexpired(catalog, tenant)
                .filter(use -> use.key() == key)
                .map(Use::outcome)
                .findAny()
                .orElse(null);
    }

    static void remember(Catalog catalog, String tenant, long key, Outcome outcome, Transaction transaction) {
        List<Use> uses = Stream.concat(Stream.of(new Use(key, outcome, catalog.revision())), unexpired(catalog, tenant))
                .toList();
        if (uses.size() > REMEMBERED) {
            throw Budget.tooMany("A tenant can be made, or deleted in vain, " + REMEMBERED
                    + " times while idempotency keys last. Try again later, or use another name.");
        }
        transaction.replace(catalog.read(FAMILY, tenant), new TenantKeys(uses));
    }

    private static Stream<Use> unexpired(Catalog catalog, String tenant) {
        long expiredBefore = Horizon.of(catalog).outcomes().expiredBefore();
        return Stream.ofNullable(catalog.get(FAMILY, tenant))
                .flatMap(keys -> keys.uses().stream())
                .filter(use -> use.revision() >= expiredBefore);
    }
}
