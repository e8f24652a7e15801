package almanac.reference;

/** The counts of rows in an upload's reply. */
public enum Count {
    REBASED("rebased_edits"),
    KEPT("kept_edits"),
    CLASHED("clashes"),
    OVERWRITTEN("overwritten_edits"),
    SETTLED("settled_edits");

    public final String field;

    Count(String field) {
        this.field = field;
    }
}
