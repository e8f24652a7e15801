package almanac.engine.catalog;

/**
 * Names the processes of a node that have handed one proof on. A process without that proof begins a new run before
 * it loads a copy, which voids those that others have left, perhaps on other machines.
 */
public record ServingRun(long id) {
    /** By node. */
    public static final Family<ServingRun> FAMILY = Family.of("serving-run/", ServingRun.class);

    public static ServingRun on(int machine, long random) {
        return new ServingRun(((long) machine << Integer.SIZE) | (random >>> Integer.SIZE));
    }

    /** The one that has its proof. An id of an earlier release is all random. */
    public int machine() {
        return (int) (id >> Integer.SIZE);
    }
}
