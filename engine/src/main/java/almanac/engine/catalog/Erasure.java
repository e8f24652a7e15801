package almanac.engine.catalog;

import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Left by a table's last purge, under the table's name. Whatever the table wrote before is garbage, though the history
 * has not passed it. The record stays until it has, for the sake of store nodes that were away.
 *
 * @param tag of the table's shares of packs
 * @param revision above those of all the table's earlier commits, and below those of all later ones
 * @param spared the owner of the objects that the purge itself wrote
 * @param formerOwners of the runs and data files that the table had, which serve no other table. Data files, and runs of release 0.1.0, carry no label
 * @param isDone whether the bytes have left the store, and no node or open merge keeps any
 */
public record Erasure(long tag, long revision, long spared, List<Long> formerOwners, boolean isDone) {
    public static final Family<Erasure> FAMILY = Family.of("erasure/", Erasure.class);

    /** How many are not done. It is at least 1 unless the mirror is seen to be current in time, since one that lags may lack some. Tasks only. */
    public static long pending(Scheduler scheduler, Catalog catalog, long waitMillis) {
        CompletableFuture<Boolean> synced = scheduler.spawn(() -> Tasks.attempt("count erasures", catalog::sync));
        boolean isCurrent = scheduler.awaitDone(synced, waitMillis) && scheduler.await(synced);
        long seen = catalog.stream(FAMILY, "", "")
                .filter(erasure -> !erasure.get().isDone())
                .count();
        return isCurrent ? seen : Math.max(1, seen);
    }

    public Erasure done() {
        return new Erasure(tag, revision, spared, formerOwners, true);
    }
}
