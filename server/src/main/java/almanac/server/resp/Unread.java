package almanac.server.resp;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the replies that all of a node's connections hold for their clients. Past the bound, those that have gone
 * longest without being read to the end give way, so clients that keep up are the last to suffer. Any thread.
 */
final class Unread<C> {
    private final long mostBytes;
    private final Consumer<C> shed;
    private final SequencedMap<C, Long> held = new LinkedHashMap<>();
    private long totalBytes;

    /** {@code shed} makes a connection let go of its replies. It must not wait. */
    Unread(long mostBytes, Consumer<C> shed) {
        this.mostBytes = mostBytes;
        this.shed = shed;
    }

    /** Notes all that a connection holds now. */
    synchronized void note(C connection, long bytes) {
        Long before = bytes == 0 ? held.remove(connection) : held.put(connection, bytes);
        totalBytes += bytes - (before == null ? 0 : before);
        while (totalBytes > mostBytes) {
            Map.Entry<C, Long> oldest = held.pollFirstEntry();
            totalBytes -= oldest.getValue();
            shed.accept(oldest.getKey());
        }
    }
}
