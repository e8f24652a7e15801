package almanac.server.pointer;

import almanac.engine.catalog.Shares;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The images from which mirrors start. Readers that start together share the work. For one thread. */
final class Resyncs {
    static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private @Nullable Image image;
    private byte @Nullable [] wholeBytes;
    private @Nullable Function<String, List<Change>> shares;
    private long madeNanos;

    /** They would otherwise hold a second map on the heap until the next reader starts. */
    void forgetIfOld() {
        if (System.nanoTime() - madeNanos >= KEPT_NANOS) {
            image = null;
            wholeBytes = null;
            shares = null;
        }
    }

    /** Of the whole map, or of the share of {@code holder}. */
    byte[] image(PointerMap map, long leastRevision, @Nullable String holder) {
        if (image == null
                || image.position().groupId() != map.position().groupId()
                || image.map().revision() < leastRevision
                || System.nanoTime() - madeNanos > KEPT_NANOS) {
            image = map.image();
            wholeBytes = null;
            shares = null;
        }
        if (holder == null) {
            if (wholeBytes == null) {
                wholeBytes = image.toBytes();
                madeNanos = System.nanoTime();
            }
            return wholeBytes;
        }
        if (shares == null) {
            shares = Shares.divide(image.map().changes());
            madeNanos = System.nanoTime();
        }
        return new Image(image.position(), new Changes(image.map().revision(), true, shares.apply(holder))).toBytes();
    }
}
