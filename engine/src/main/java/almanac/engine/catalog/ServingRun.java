package almanac.engine.catalog;

/**
 * Names the last process of a serving node that has loaded copies after a barrier. It voids the proofs that earlier ones have
 * left, perhaps on other machines.
 */
public record ServingRun(long id) {
    /** By node. */
    public static final Family<ServingRun> FAMILY = Family.of("serving-run/", ServingRun.class);
}
