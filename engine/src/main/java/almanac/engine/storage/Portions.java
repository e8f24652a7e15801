package almanac.engine.storage;

import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/**
 * Reads the rows of many keys from the store, a portion at a time. A key's row may have a megabyte, and only the file's
 * index tells. So each read is charged just before it is made, and a portion that outgrows its room is given up for a
 * smaller one. Tasks only.
 */
public final class Portions {
    private static final long PORTION_BYTES = 16 << 20;
    /** What is read is then copied. */
    private static final int COPIES = 2;

    /** What was read for the first {@code count} of the keys. */
    public record Portion<T>(int count, T rows, long bytes) {}

    private final LayerReader layers;
    private final Charge charge;
    private int nextCount = Integer.MAX_VALUE / 2;
    private long heldBytes;

    public Portions(LayerReader layers, Charge charge) {
        this.layers = layers;
        this.charge = charge;
    }

    /**
     * Reads for as many of {@code keys} keys as fit, and at least for one. The portion before is no longer charged.
     *
     * @param read given a reader and a count, reads for that many of the keys
     */
    public <T> Portion<T> next(int keys, BiFunction<LayerReader, Integer, T> read) {
        for (int count = Math.min(keys, nextCount); ; ) {
            release();
            charge.requireWanted();
            Meter meter = new Meter(count <= 1);
            try {
                T rows = read.apply(layers.metered(meter::admit), count);
                nextCount = meter.asked.get() < PORTION_BYTES / 4 ? Math.max(nextCount, 2 * count) : count;
                return new Portion<>(count, rows, meter.asked.get());
            } catch (AlmanacException e) {
                if (count <= 1 || !meter.refused) {
                    throw e;
                }
                count = Math.ceilDiv(count, 4);
                nextCount = count;
            } finally {
                heldBytes = meter.stop();
            }
        }
    }

    /** For a caller that has let go of the last portion. */
    public void release() {
        charge.giveBack(heldBytes);
        heldBytes = 0;
    }

    /** Any thread, and reads that were under way may come after it has stopped. */
    private final class Meter {
        private static final long STOPPED = Long.MIN_VALUE / 2;

        final AtomicLong asked = new AtomicLong();
        final AtomicLong charged = new AtomicLong();
        final boolean isLastResort;
        volatile boolean refused;

        Meter(boolean isLastResort) {
            this.isLastResort = isLastResort;
        }

        void admit(int bytes) {
            long all = asked.addAndGet(bytes);
            // The writes or the request that it is for have paid for a little.
            if (all <= Limits.LIGHT_BYTES / 16 && !refused) {
                return;
            }
            long cost = (long) COPIES * bytes;
            if (refused || (all > PORTION_BYTES && !isLastResort) || !charge.tryAdd(cost)) {
                refused = true;
                throw isLastResort ? charge.refusalOf(cost) : charge.refusal();
            }
            if (charged.addAndGet(cost) < 0) {
                charge.giveBack(cost);
            }
        }

        long stop() {
            refused = true;
            return charged.getAndSet(STOPPED);
        }
    }
}
