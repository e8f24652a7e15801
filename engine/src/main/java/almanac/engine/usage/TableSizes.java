package almanac.engine.usage;

import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Sides;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads tables' sizes off their snapshots. While listings keep coming, it reads again only those that have changed. Tasks only. */
final class TableSizes {
    private static final int READS_AT_ONCE = 16;
    private static final long REMEMBERED_MILLIS = 300_000;

    private record Size(long generation, long storedBytes, long bytesOfACopy) {}

    private final Node node;
    private Map<TableName, Size> known = new HashMap<>();

    TableSizes(Node node) {
        this.node = node;
    }

    /** Adds them to their lines. A table that can't be read counts as empty, so that it holds up no other. */
    void addTo(List<UsageLine> lines) {
        if (known.isEmpty()) {
            node.scheduler().start("forget tables' sizes", () -> {
                node.scheduler().sleep(REMEMBERED_MILLIS);
                known = new HashMap<>();
            });
        }
        List<Map.Entry<TableName, UsageLine>> tables = node.compute(() -> lines.stream()
                .flatMap(line -> line.tables().stream().map(table -> Map.entry(table, line)))
                .toList());
        Tasks.forEach(node.scheduler(), tables.size(), READS_AT_ONCE, index -> {
            if (index % UsageListing.TABLES_PER_TURN == 0) {
                node.scheduler().sleep(1);
            }
            Tasks.attempt(
                    "measure",
                    () -> add(tables.get(index).getKey(), tables.get(index).getValue()));
        });
    }

    private void add(TableName name, UsageLine line) {
        Versioned<Pointer> pointer = node.pointer(name);
        Size size = known.get(name);
        if (size == null || size.generation() != pointer.generation()) {
            Table table = node.snapshots().at(pointer.value());
            long historyBytes = table.snapshot()
                    .historyBytes()
                    .kept(Horizon.of(node.catalog()).history().expiredBefore());
            long editBytes = table.bytes() - table.base().file().bytes();
            size = new Size(
                    pointer.generation(),
                    table.bytes() + historyBytes,
                    table.base().file().copyBytes() + editBytes);
            known.put(name, size);
        }
        Placement placement = node.placement(name);
        line.add(Use.STORED_BYTES, size.storedBytes());
        Sides sides = node.members().sides();
        for (String side : sides.all()) {
            long holders = placement.holders().stream().filter(sides.isOn(side)).count();
            line.add(Use.COPY_BYTES, size.bytesOfACopy() * Math.min(sides.copiesOn(side, placement.copies()), holders));
        }
    }
}
