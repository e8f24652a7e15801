package almanac.engine.catalog;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.cluster.Members;
import almanac.engine.core.TableName;
import almanac.format.rows.StripeSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which serving nodes hold what of each table, as the mirror has it. Work that goes to a table's copies asks here, and says
 * what it needs of them. Unless a method says otherwise, it names only those on this node's {@linkplain Sides side}. Only those who change or publish a {@link Placement} read its list.
 */
public final class Holders {
    private final Catalog catalog;
    private final Members members;

    public Holders(Catalog catalog, Members members) {
        this.catalog = catalog;
        this.members = members;
    }

    /** The nodes on any side that follow the table's commits, and so each have a version of it. */
    public List<String> all(TableName table) {
        return placement(table).holders();
    }

    /** Whether a node is among {@link #all}, by the table's full name. */
    public boolean has(String node, String table) {
        Placement placed = catalog.get(Placement.FAMILY, table);
        return placed != null && placed.holders().contains(node);
    }

    public List<String> live(TableName table) {
        return onOwnSide(table).stream().filter(members::isLive).toList();
    }

    /** Those of {@link #all} that are on this node's side. */
    public List<String> onOwnSide(TableName table) {
        return all(table).stream().filter(members.sides()::isOnOwnSide).toList();
    }

    /** Whether some of them may lack rows. */
    public boolean isSharded(TableName table) {
        return isSharded(table.toString());
    }

    /** The same by the table's full name. */
    public boolean isSharded(String table) {
        Placement placed = catalog.get(Placement.FAMILY, table);
        return placed != null && !placed.shardings().isEmpty();
    }

    /** Who holds what of a file in so many shards, be it the present one, the next or the last. */
    public Sharding sharding(TableName table, int shards) {
        return ownSide(onAllSides(table, shards));
    }

    public Sharding onAllSides(TableName table, int shards) {
        return placement(table).sharding(shards);
    }

    /** The nodes that have any rows of the table's present file. */
    public List<String> ofFile(TableName table) {
        return present(table).holders();
    }

    /** Those that hold the very same rows of the present file as a node, and so have the same files. */
    public List<String> withShareOf(TableName table, String node) {
        Sharding present = present(table);
        List<Integer> own = present.shardsOf(node);
        return present.holders().stream()
                .filter(other -> present.count() == 1 || present.shardsOf(other).equals(own))
                .toList();
    }

    /** Whether some shard of the present file has no live holder. */
    public boolean lacksAShard(TableName table) {
        return present(table).shards().stream().anyMatch(nodes -> nodes.stream().noneMatch(members::isLive));
    }

    /** What a node is to hold of a file in so many shards. */
    public StripeSet stripesOf(TableName table, String node, int shards) {
        return StripeSet.ofShards(onAllSides(table, shards).shardsOf(node), shards);
    }

    /** The tables that a node follows. The stream is lazy. */
    public Stream<TableName> tablesOf(String node) {
        return tablesOf(node, _ -> true);
    }

    /** The same among those whose names pass a test. */
    public Stream<TableName> tablesOf(String node, Predicate<String> among) {
        return catalog.tableNames(among)
                .map(name -> catalog.read(Placement.FAMILY, name))
                .filter(placed ->
                        placed.value() != null && placed.get().holders().contains(node))
                .map(placed -> TableName.parse(placed.name()));
    }

    private Sharding present(TableName table) {
        return ownSide(placement(table).present());
    }

    private Sharding ownSide(Sharding all) {
        return members.sides().remoteOnes().isEmpty() ? all : all.among(members.sides()::isOnOwnSide);
    }

    private Placement placement(TableName table) {
        return requireNonNullElse(catalog.get(Placement.FAMILY, table.toString()), Placement.DEFAULT);
    }
}
