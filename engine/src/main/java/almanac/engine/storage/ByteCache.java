package almanac.engine.storage;

import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The least recently used reads, finished or not, up to a number of bytes. */
final class ByteCache {
    /** What an entry costs beside its bytes. */
    private static final int OVERHEAD_BYTES = 200;

    private record Read(CompletableFuture<byte[]> bytes, int length) {}

    private final LinkedHashMap<Object, Read> reads = new LinkedHashMap<>(1024, 0.75f, true);
    private final long capacityBytes;
    private long bytes;

    ByteCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    CompletableFuture<byte[]> get(Object key, int length, Supplier<CompletableFuture<byte[]>> load) {
        Read read = reads.get(key);
        if (read != null && !read.bytes().isCompletedExceptionally()) {
            return read.bytes();
        }
        remove(key);
        CompletableFuture<byte[]> loading = load.get();
        reads.put(key, new Read(loading, length));
        bytes += length + OVERHEAD_BYTES;
        while (bytes > capacityBytes) {
            remove(reads.firstEntry().getKey());
        }
        return loading;
    }

    void remove(Object key) {
        Read read = reads.remove(key);
        if (read != null) {
            bytes -= read.length() + OVERHEAD_BYTES;
        }
    }
}
