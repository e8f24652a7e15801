package almanac.engine.catalog;

/** Marks a node, by its id, as one to move copies away from. */
public record Draining(long sinceMillis) {
    public static final Family<Draining> FAMILY = Family.of("draining/", Draining.class);

    public static boolean includes(Catalog catalog, String node) {
        return catalog.has(FAMILY.key(node));
    }
}
