package almanac.engine.catalog;

/** About when a table's rows were last looked up, listed or exported. It goes with the table's placement, and is in no node's share. */
public record LastRead(long millis) {
    public static final Family<LastRead> FAMILY =
            Family.of("last-read/", LastRead.class).decodedForEachRead();
}
