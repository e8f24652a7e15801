package almanac.engine.members;

/**
 * Something that keeps the members from being as they should.
 *
 * @param subject {@link #VOTERS}, {@link #STORES}, {@link #SPARES}, or the id of a node that drains or leaves
 * @param text a sentence for the operator
 * @param needsPerson whether it lasts until somebody acts or a node returns
 */
public record Wait(String subject, String text, boolean needsPerson) {
    public static final String VOTERS = "the voters";
    public static final String STORES = "the stores";

    public static final String SPARES = "the spares";
}
