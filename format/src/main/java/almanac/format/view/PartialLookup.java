package almanac.format.view;

import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Projection;
import almanac.format.cells.Rows;
import almanac.format.rows.RowSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A lookup that a view has taken as far as it can without the shards that it lacks. What is left is to find some keys in one
 * row set. That never changes, so any node that has it will do, at whatever version, and the answer is exactly the view's.
 * It no longer reads the view's files. One thread at a time.
 */
public final class PartialLookup {
    private final Probe probe;
    private final RowSet set;
    private final Projection projection;
    private final int[] places;
    private final Keys missing;
    private final long[] hashes;

    PartialLookup(Probe probe, RowSet set, int[] places, Keys keys, KeyHash hash, Projection projection) {
        this.projection = projection;
        this.probe = probe;
        this.set = set;
        this.places = places;
        missing = keys.at(places);
        hashes = new long[places.length];
        Arrays.setAll(hashes, index -> hash.of(missing.bytes(), missing.start(index), missing.length(index)));
    }

    /** In which the missing keys are to be found. */
    public RowSet set() {
        return set;
    }

    /** The stored keys that neither an edit nor a difference has decided, and whose shards the view lacks. */
    public Keys missing() {
        return missing;
    }

    /** Of one of the missing keys. */
    public long hash(int index) {
        return hashes[index];
    }

    /**
     * Call it once.
     *
     * @param rows what the row set has for each of the missing keys
     * @return the rows of all the lookup's keys, or null if they hold too many bytes
     */
    public @Nullable Rows finish(Rows rows) {
        if (rows.count() != places.length) {
            throw new IllegalArgumentException(rows.count() + " rows for " + places.length + " keys");
        }
        probe.takeFileRows(places, rows);
        Rows all = probe.rows();
        return all == null ? null : projection.shown(all);
    }
}
