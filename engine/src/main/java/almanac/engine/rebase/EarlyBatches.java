package almanac.engine.rebase;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.format.keyed.Slice;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** The partitions that a holder has read for a {@link ReadAhead}, until their round takes them. Tasks only. */
final class EarlyBatches {
    private static final String SHARE = "(edits read ahead)";

    /** A table's stored form names all its files, which never change. */
    private record Place(TableName table, ByteBuffer snapshot, ByteBuffer base, Slice partition) {
        Place(RebaseHost.Meet meet, Slice partition) {
            this(meet.table(), ByteBuffer.wrap(meet.snapshot()), ByteBuffer.wrap(meet.base()), partition);
        }
    }

    private record Held(Map<Slice, Batch.Early> batches, Charge charge) {}

    private final Scheduler scheduler;
    private final Budget budget;
    private final Map<Place, Held> held = new HashMap<>();

    EarlyBatches(Scheduler scheduler, Budget budget) {
        this.scheduler = scheduler;
        this.budget = budget;
    }

    /** False if there is no room. All tables together get as much as one tenant would. */
    boolean keep(RebaseHost.Meet meet, Slice partition, Function<Charge, Map<Slice, Batch.Early>> read) {
        Charge charge = budget.open(SHARE);
        Map<Slice, Batch.Early> batches = Map.of();
        try {
            batches = read.apply(charge);
        } finally {
            if (batches.isEmpty()) {
                charge.close();
            }
        }
        if (batches.isEmpty()) {
            return false;
        }
        Place place = new Place(meet, partition);
        var _ = take(place);
        held.put(place, new Held(batches, charge));
        scheduler.start("forget edits", () -> {
            scheduler.sleep(ReadAhead.KEPT_MILLIS);
            var _ = take(place);
        });
        return true;
    }

    /** It may be empty. */
    Map<Slice, Batch.Early> take(RebaseHost.Meet meet, Slice partition) {
        return held.isEmpty() ? new HashMap<>() : take(new Place(meet, partition));
    }

    private Map<Slice, Batch.Early> take(Place place) {
        Held taken = held.remove(place);
        if (taken == null) {
            return new HashMap<>();
        }
        taken.charge().close();
        return taken.batches();
    }
}
