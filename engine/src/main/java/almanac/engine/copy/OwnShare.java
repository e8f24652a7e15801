package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Holders;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Sides;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.OpenRowSets;
import almanac.format.cells.KeyKind;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The shards that this node holds of tables' files. Tasks only. */
public record OwnShare(
        String self,
        Scheduler scheduler,
        Calls calls,
        Holders holders,
        OpenRowSets sets,
        Sides sides,
        Catalog catalog) {
    private static final long ASK_MILLIS = 1000;

    /** A holder that takes longer may never load, and meanwhile forwards its lookups whole. */
    private static final long LAGGARD_MILLIS = 60_000;

    private static final long LOOK_MILLIS = 100;

    /** A copy of ranges answers only if it is whole, so it is, even on a node that was chosen for another file's shards alone. */
    StripeSet of(TableName table, RowSet set, KeyKind.Match match) {
        return match == KeyKind.Match.CIDR ? StripeSet.ALL : holders.stripesOf(table, self, set.shards());
    }

    boolean isRemote() {
        return sides.isRemote();
    }

    /**
     * In a remote zone, waits until every shard of a new file is somewhere in the zone. A copy that moved on sooner would send lookups home, and fail
     * them in a cut. It waits through a cut of any length. Otherwise it gives up on a shard whose holders are down, or may never load.
     */
    void awaitZone(TableName table, RowSet set, BooleanSupplier isAllHeld) {
        long endMillis = scheduler.monotonicMillis() + LAGGARD_MILLIS;
        while (isRemote() && !isAllHeld.getAsBoolean()) {
            List<String> live = holders.live(table);
            if (isCutOff()) {
                endMillis = scheduler.monotonicMillis() + LAGGARD_MILLIS;
            } else if (scheduler.monotonicMillis() > endMillis
                    || holders.sharding(table, set.shards())
                            .among(live::contains)
                            .shards()
                            .contains(List.of())) {
                return;
            }
            scheduler.sleep(LOOK_MILLIS);
        }
    }

    private boolean isCutOff() {
        return isRemote() && catalog.silentMillis() > ASK_MILLIS;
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
                    endMillis = isCutOff() ? scheduler.monotonicMillis() + LAGGARD_MILLIS : endMillis;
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
