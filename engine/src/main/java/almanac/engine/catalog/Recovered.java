package almanac.engine.catalog;

/**
 * There in a cluster that was recovered from a backup.
 *
 * @param version the version that every table jumped to, above all that the lost cluster can have given out
 */
public record Recovered(long version) {
    public static final Family<Recovered> FAMILY = Family.of("recovered", Recovered.class);
}
