package almanac.server.identity;

import almanac.engine.catalog.Family;

/**
 * Names the processes of a store node between which its disk has provably lost nothing. A process that has no such proof,
 * or that follows a planned stop, begins a new run before it takes writes, which voids the proofs that others may have left on other machines.
 */
public record StoreRun(long id) {
    /** By node. */
    public static final Family<StoreRun> FAMILY = Family.of("store-run/", StoreRun.class);
}
