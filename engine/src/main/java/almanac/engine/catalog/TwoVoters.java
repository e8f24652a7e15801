package almanac.engine.catalog;

/**
 * Says since when two of the pointer nodes have voted alone, which {@link Membership} doesn't. A cleaner that finds them so writes
 * it, and each change of the voters deletes it.
 *
 * @param revision one at which they did
 */
public record TwoVoters(long revision) {
    public static final Family<TwoVoters> FAMILY = Family.of("two-voters", TwoVoters.class);
    public static final int LEVEL = 7;
}
