package almanac.engine.copy;

import almanac.engine.catalog.Holders;
import almanac.engine.cluster.Calls;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.OpenRowSets;
import almanac.format.cells.KeyKind;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import java.util.ArrayList;
import java.util.List;

/** The shards that this node holds of tables' files. Tasks only. */
public record OwnShare(String self, Scheduler scheduler, Calls calls, Holders holders, OpenRowSets sets) {
    private static final long ASK_MILLIS = 1000;

    /** A holder that takes longer may never load, and meanwhile forwards its lookups whole. */
    private static final long LAGGARD_MILLIS = 60_000;

    /** A copy of ranges answers only if it is whole, so it is, even on a node that was chosen for another file's shards alone. */
    StripeSet of(TableName table, RowSet set, KeyKind.Match match) {
        return match == KeyKind.Match.CIDR ? StripeSet.ALL : holders.stripesOf(table, self, set.shards());
    }

    /** Keeps the shards of a replaced file until every live holder has reached that generation. Those that haven't still ask for them. */
    void keepForLaggards(TableName table, IndexedRows rows, long generation) {
        if (!holders.isSharded(table) || rows.stripes().isEmpty()) {
            return;
        }
        sets.acquireAgain(rows);
        scheduler.start("keep old shards", () -> {
            long endMillis = scheduler.monotonicMillis() + LAGGARD_MILLIS;
            List<String> laggards = new ArrayList<>(holders.all(table));
            try {
                while (!laggards.isEmpty() && scheduler.monotonicMillis() < endMillis) {
                    scheduler.sleep(ASK_MILLIS);
                    laggards.retainAll(holders.live(table));
                    laggards.removeIf(holder -> hasMoved(holder, table, generation));
                }
            } finally {
                sets.release(rows);
            }
        });
    }

    /** A copy that isn't loaded will start from the new file. */
    private boolean hasMoved(String holder, TableName table, long generation) {
        return scheduler.await(calls.send(holder, new Holdings.Ask(table, 1, 0, 0), ASK_MILLIS)
                .handle((held, failure) ->
                        failure == null && (held.version() == 0 || held.generation() >= generation)));
    }
}
