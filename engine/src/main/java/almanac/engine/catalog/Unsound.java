package almanac.engine.catalog;

/** Marks a builder, by its id, as one whose scratch disk fails. */
public record Unsound() {
    public static final Family<Unsound> FAMILY = Family.of("unsound/", Unsound.class);

    public static boolean includes(Catalog catalog, String builder) {
        return catalog.has(FAMILY.key(builder));
    }
}
