package almanac.engine.catalog;

/**
 * Names the processes of a node that have handed one proof on. A process without that proof begins a new run before
 * it loads a copy, which voids those that others have left, perhaps on other machines.
 */
public record ServingRun(long id) {
    /** By node. */
    public static final Family<ServingRun> FAMILY = Family.of("serving-run/", ServingRun.class);

    private static final int RANDOM_BITS = 20;

    /** Between the machine and the random bits. It is long, since earlier releases have random bits there too. */
    private static final long REMOTE = 0xFA5;

    public static ServingRun on(int machine, boolean isRemote, long random) {
        return new ServingRun(((long) machine << Integer.SIZE)
                | (isRemote ? REMOTE << RANDOM_BITS : 0)
                | (random >>> (Long.SIZE - RANDOM_BITS)));
    }

    /** Whether it is of a remote zone, where its next process may go on with it without asking anybody. */
    public boolean isRemote() {
        return (int) id >>> RANDOM_BITS == REMOTE;
    }

    /** The one that has its proof. An id of an earlier release is all random. */
    public int machine() {
        return (int) (id >> Integer.SIZE);
    }
}
