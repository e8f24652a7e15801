package almanac.engine.catalog;

/**
 * Names the processes of a serving node that have handed one proof on. A process without that proof begins a new run before
 * it loads a copy, which voids those that others have left, perhaps on other machines.
 */
public record ServingRun(long id) {
    /** By node. */
    public static final Family<ServingRun> FAMILY = Family.of("serving-run/", ServingRun.class);
}
