package almanac.engine.maintain;

import almanac.engine.catalog.LastRead;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.copy.Traffic;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;

/** Keeps the tables' {@link LastRead}s, each with at most about one write an hour. A node that stops takes a round's news with it. Tasks only. */
public final class LastReads {
    private static final long TRAIL_MILLIS = 3_000_000;
    private static final long ASK_MILLIS = 5000;
    private static final int TABLES_PER_SWAP = 256;

    private final Node node;
    private final Set<TableName> read = new LinkedHashSet<>();

    public LastReads(Node node) {
        this.node = node;
    }

    /** Every builder saves its own reads. The one on duty also asks the serving nodes for theirs. */
    public void start(BooleanSupplier isOnDuty) {
        Tasks.repeat(node.scheduler(), "note reads", node.settings().cleaningMillis(), () -> {
            if (isOnDuty.getAsBoolean()) {
                node.members().with(Role.SERVE).stream()
                        .filter(node.members()::isLive)
                        .map(server -> node.calls().send(server, new Traffic.AskRead(), ASK_MILLIS))
                        .toList()
                        .forEach(reply -> Tasks.attempt(
                                "ask for reads",
                                () -> read.addAll(node.await(reply).tables())));
            }
            List.copyOf(read).stream()
                    .gather(Gatherers.windowFixed(TABLES_PER_SWAP))
                    .forEach(this::save);
        });
    }

    /** On a builder. */
    public void note(TableName table) {
        read.add(table);
    }

    private void save(List<TableName> tables) {
        // Most batches need no swap, so a round would hold up all other tasks for as long as it takes.
        node.scheduler().sleep(1);
        long now = node.scheduler().wallMillis();
        Transaction notes = new Transaction();
        for (TableName table : tables) {
            Versioned<Placement> placement = node.catalog().read(Placement.FAMILY, table.toString());
            Versioned<LastRead> last = node.catalog().read(LastRead.FAMILY, table.toString());
            if (placement.value() != null
                    && (last.value() == null || Math.abs(now - last.get().millis()) > TRAIL_MILLIS)) {
                notes.require(placement.unchanged()).replace(last, new LastRead(now));
            }
        }
        if (notes.isEmpty() || node.catalog().swap(notes)) {
            tables.forEach(read::remove);
        }
    }
}
