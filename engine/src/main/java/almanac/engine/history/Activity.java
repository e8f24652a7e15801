package almanac.engine.history;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.LastRead;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.task.Tasks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.snapshot.Deliveries;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a tenant watches of a table.
 *
 * @param bytes what its quota counts
 * @param clashes the rows that are in a clash now. Null while they can't be counted
 * @param readMillis about when it was last read, or 0
 */
public record Activity(long bytes, @Nullable Long clashes, Deliveries deliveries, long readMillis) {
    private static final int TABLES_AT_ONCE = 16;

    /** Tasks only, like all that follows. */
    public static Activity of(Node node, Budget budget, TableName name, Table table) {
        LastRead read = node.catalog().get(LastRead.FAMILY, name.toString());
        Deliveries deliveries = table.deliveries();
        // An earlier release noted only the last upload of any kind.
        boolean isOlder =
                deliveries.replacedMillis() == 0 && table.lineage().trail().merges() == 0;
        return new Activity(
                table.bytes(),
                clashes(node, budget, name, table),
                isOlder ? deliveries.replacedAt(table.base().uploadedMillis()) : deliveries,
                read == null ? 0 : read.millis());
    }

    /** By name. It lacks the tables that can't be read, and all the rest once the store fails to answer. */
    public static Map<String, Activity> of(Node node, Budget budget, String tenant, List<String> names) {
        Map<String, Activity> found = new HashMap<>();
        Tasks.attempt(
                "read the listed tables",
                () -> Tasks.forEach(node.scheduler(), names.size(), TABLES_AT_ONCE, index -> {
                    TableName name = new TableName(tenant, names.get(index));
                    try {
                        found.put(names.get(index), of(node, budget, name, node.table(name)));
                    } catch (AlmanacException e) {
                        if (e.code() != ErrorCode.TABLE_DAMAGED) {
                            throw e;
                        }
                    }
                }));
        return Map.copyOf(found);
    }

    private static @Nullable Long clashes(Node node, Budget budget, TableName name, Table table) {
        if (table.base().notes().isEmpty() && !table.base().presumed().includeClashes()) {
            return 0L;
        }
        try (Charge charge = budget.open(name.tenant())) {
            return new HeldEdits(node, name, table, /* onlyClashes= */ true, charge).count();
        } catch (AlmanacException | MissingObjectException | CorruptFileException _) {
            return null;
        }
    }
}
