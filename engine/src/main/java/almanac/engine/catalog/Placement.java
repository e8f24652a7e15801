package almanac.engine.catalog;

import almanac.engine.Role;
import almanac.engine.TableName;
import almanac.engine.cluster.Members;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A table's settings, and the serving nodes that hold its copies. */
public record Placement(int copies, boolean overwriteEdits, List<String> holders) {
    public static final Family<Placement> FAMILY = Family.of("placement/", Placement.class);
    public static final Placement DEFAULT = new Placement(3, false, List.of());

    /** With as many holders as it wants and can get. Those that it has stay. */
    public Placement on(Members members, TableName table) {
        Set<String> chosen = new LinkedHashSet<>(holders);
        chosen.retainAll(members.with(Role.SERVE));
        chosen.addAll(members.ranked(Role.SERVE, table.toString()));
        return new Placement(
                copies, overwriteEdits, chosen.stream().limit(copies).toList());
    }
}
