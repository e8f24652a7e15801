package almanac.server.s3;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether the bucket answers this node. Requests are billed, so it is probed only while others go unanswered. Thread-safe. */
final class Reach {
    private static final long PROBE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clockNanos;
    private final Supplier<CompletableFuture<?>> probe;
    /** When the first call since the last answer began, or the last probe. */
    private @Nullable Long askedNanos;

    private boolean isProbing;
    private boolean isLost;

    /** The probe must report its answer like any call. */
    Reach(LongSupplier clockNanos, Supplier<CompletableFuture<?>> probe) {
        this.clockNanos = clockNanos;
        this.probe = probe;
    }

    synchronized void asked() {
        if (askedNanos == null) {
            askedNanos = clockNanos.getAsLong();
        }
    }

    synchronized void answered() {
        askedNanos = null;
        isLost = false;
    }

    /** False once a probe has failed, and nothing has been answered since it began. */
    synchronized boolean seemsWhole() {
        if (askedNanos != null && !isProbing && clockNanos.getAsLong() - askedNanos > PROBE_GAP_NANOS) {
            long nowNanos = clockNanos.getAsLong();
            askedNanos = nowNanos;
            isProbing = true;
            probe.get().whenComplete((_, _) -> probed(nowNanos));
        }
        return !isLost;
    }

    private synchronized void probed(long beganNanos) {
        isProbing = false;
        isLost = askedNanos != null && askedNanos == beganNanos;
    }
}
