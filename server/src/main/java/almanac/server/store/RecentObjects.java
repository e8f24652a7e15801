package almanac.server.store;

import almanac.server.disk.Seal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of the latest small prompt puts. Most gets come within milliseconds of the put, and these are answered
 * from here, with no disk thread. The key is the seal, so content that has been replaced is never found.
 */
final class RecentObjects {
    private static final int OVERHEAD_BYTES = 512;

    private final Map<Seal, ByteBuffer> contents = new ConcurrentHashMap<>();
    private final ArrayDeque<Seal> oldestFirst = new ArrayDeque<>();
    private final long mostBytes;
    private long bytes;

    RecentObjects(long heapBytes) {
        mostBytes = Math.min(32 << 20, heapBytes / 64);
    }

    synchronized void add(Seal seal, ByteBuffer content) {
        contents.put(seal, content);
        oldestFirst.add(seal);
        bytes += seal.sealedBytes() + OVERHEAD_BYTES;
        while (bytes > mostBytes) {
            Seal oldest = oldestFirst.remove();
            contents.remove(oldest);
            bytes -= oldest.sealedBytes() + OVERHEAD_BYTES;
        }
    }

    @Nullable
    ByteBuffer find(Seal seal, int offset, int length) {
        ByteBuffer content = contents.get(seal);
        boolean inside = offset >= 0 && length >= 0 && length <= seal.length() - offset;
        return content != null && inside ? content.slice(offset, length) : null;
    }
}
