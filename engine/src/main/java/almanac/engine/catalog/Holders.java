package almanac.engine.catalog;

import almanac.engine.cluster.Members;
import almanac.engine.core.TableName;
import almanac.format.rows.StripeSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which serving nodes hold what of each table, as the mirror has it. Work that goes to a table's copies asks here, and says
 * what it needs of them. Only those who change or publish a {@link Placement} read its list.
 */
public final class Holders {
    private final Catalog catalog;
    private final Members members;

    public Holders(Catalog catalog, Members members) {
        this.catalog = catalog;
        this.members = members;
    }

    /** The nodes that follow the table's commits, and so each have a version of it. */
    public List<String> all(TableName table) {
        Placement placement = catalog.get(Placement.FAMILY, table.toString());
        return placement == null ? List.of() : placement.holders();
    }

    /** The nodes that have the rows of the table's file, and fetch those of its next. A copy is whole, so these are all. */
    public List<String> ofFile(TableName table) {
        return all(table);
    }

    /** What a node is to hold of a file in so many shards. */
    public StripeSet stripesOf(TableName table, String node, int shards) {
        return all(table).contains(node) ? StripeSet.ALL : StripeSet.NONE;
    }

    public List<String> liveOfFile(TableName table) {
        return ofFile(table).stream().filter(members::isLive).toList();
    }

    /** The tables that a node follows. The stream is lazy. */
    public Stream<TableName> tablesOf(String node) {
        return catalog.stream(Placement.FAMILY, "", "")
                .filter(placed -> placed.get().holders().contains(node))
                .map(placed -> TableName.parse(placed.name()));
    }
}
