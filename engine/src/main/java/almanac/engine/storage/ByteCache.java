package almanac.engine.storage;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The least recently used reads, finished or not, up to a number of bytes. Most files are soon replaced and never read
 * again, so idle ones go even while there is room, and memory follows the traffic and not the time since the start.
 */
final class ByteCache {
    /** What an entry costs beside its bytes. */
    private static final int OVERHEAD_BYTES = 200;

    static final long IDLE_MILLIS = 120_000;
    /** Each new read drops only a few idle ones, so that none pauses the node. */
    private static final int IDLE_DROPS_PER_READ = 4;

    private static final class Read {
        final CompletableFuture<byte[]> bytes;
        final int length;
        long usedAtMillis;

        Read(CompletableFuture<byte[]> bytes, int length, long nowMillis) {
            this.bytes = bytes;
            this.length = length;
            this.usedAtMillis = nowMillis;
        }
    }

    private final LinkedHashMap<Object, Read> reads = new LinkedHashMap<>(1024, 0.75f, true);
    private final long capacityBytes;
    private final LongSupplier clockMillis;
    private long bytes;

    /** As of the last {@link #get}. */
    private long nowMillis;

    ByteCache(long capacityBytes, LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.capacityBytes = capacityBytes;
    }

    CompletableFuture<byte[]> get(Object key, int length, Supplier<CompletableFuture<byte[]>> load) {
        nowMillis = clockMillis.getAsLong();
        Read read = reads.get(key);
        if (read != null && !read.bytes.isCompletedExceptionally()) {
            read.usedAtMillis = nowMillis;
            return read.bytes.state() == Future.State.SUCCESS ? read.bytes : joining(read.bytes, load);
        }
        remove(key);
        CompletableFuture<byte[]> loading = load.get();
        reads.put(key, new Read(loading, length, nowMillis));
        bytes += length + OVERHEAD_BYTES;
        for (int dropped = 0; bytes > capacityBytes || (dropped < IDLE_DROPS_PER_READ && isEldestIdle()); dropped++) {
            remove(reads.firstEntry().getKey());
        }
        return loading;
    }

    /** Null unless it has been read. */
    byte @Nullable [] atHand(Object key) {
        Read read = reads.get(key);
        if (read == null || read.bytes.state() != Future.State.SUCCESS) {
            return null;
        }
        read.usedAtMillis = nowMillis;
        return read.bytes.resultNow();
    }

    void remove(Object key) {
        Read read = reads.remove(key);
        if (read != null) {
            bytes -= read.length + OVERHEAD_BYTES;
        }
    }

    /** A committer may look for a file while its pack is still being saved. A reader that comes after the commit must find it. */
    private static CompletableFuture<byte[]> joining(
            CompletableFuture<byte[]> underWay, Supplier<CompletableFuture<byte[]>> load) {
        return underWay.exceptionallyCompose(
                failure -> AlmanacException.unwrap(failure) instanceof MissingObjectException
                        ? load.get()
                        : CompletableFuture.failedFuture(failure));
    }

    private boolean isEldestIdle() {
        return !reads.isEmpty() && nowMillis - reads.firstEntry().getValue().usedAtMillis > IDLE_MILLIS;
    }
}
