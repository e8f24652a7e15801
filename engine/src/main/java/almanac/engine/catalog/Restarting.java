package almanac.engine.catalog;

import java.util.List;

/** Names the node that a rolling restart stops next. Meanwhile each of its tables gets a second copy, whatever its tenant has set. */
public record Restarting(String node) {
    public static final Family<Restarting> FAMILY = Family.of("restarting", Restarting.class);

    /** How many copies a table with these holders needs at least. */
    public static int leastCopies(Catalog catalog, List<String> holders) {
        return catalog.get(FAMILY, "") instanceof Restarting(String node) && holders.contains(node) ? 2 : 1;
    }
}
