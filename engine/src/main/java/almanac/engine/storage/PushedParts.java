package almanac.engine.storage;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest parts of packs that committers have pushed. An address never gets other bytes, so none goes out of date. */
final class PushedParts {
    private static final int MAX_BYTES = 4 << 20;
    private static final int OVERHEAD_BYTES = 100;

    private record Start(long claim, long offset) implements Comparable<Start> {
        @Override
        public int compareTo(Start other) {
            return claim != other.claim ? Long.compare(claim, other.claim) : Long.compare(offset, other.offset);
        }
    }

    private final TreeMap<Start, byte[]> parts = new TreeMap<>();
    private final Deque<Start> oldestFirst = new ArrayDeque<>();
    private long bytes;

    synchronized void add(long claim, long offset, byte[] part) {
        Start start = new Start(claim, offset);
        if (parts.putIfAbsent(start, part) == null) {
            oldestFirst.add(start);
            bytes += part.length + OVERHEAD_BYTES;
        }
        while (bytes > MAX_BYTES) {
            byte[] oldest = parts.remove(oldestFirst.remove());
            bytes -= oldest == null ? 0 : oldest.length + OVERHEAD_BYTES;
        }
    }

    synchronized byte @Nullable [] find(long claim, long offset, int length) {
        Map.Entry<Start, byte[]> part = parts.floorEntry(new Start(claim, offset));
        if (part == null || part.getKey().claim() != claim) {
            return null;
        }
        long from = offset - part.getKey().offset();
        return from + length <= part.getValue().length
                ? Arrays.copyOfRange(part.getValue(), (int) from, (int) from + length)
                : null;
    }
}
