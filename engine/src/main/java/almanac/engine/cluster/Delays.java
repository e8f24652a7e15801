package almanac.engine.cluster;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long other nodes have lately taken over small calls. A figure rises at once and falls gradually, also with no news, so a
 * node that was passed over is tried again. Any thread; a lost update costs nothing.
 */
public final class Delays {
    private static final long HALF_LIFE_MILLIS = 250;

    /** Less than this is as good as none. */
    private static final long PROMPT_MILLIS = 4;

    private record Delay(long millis, long atMillis) {}

    private final Map<String, Delay> delays = new ConcurrentHashMap<>();

    public long of(String node, long nowMillis) {
        Delay delay = delays.get(node);
        if (delay == null) {
            return 0;
        }
        long millis = delay.millis() >> Math.clamp((nowMillis - delay.atMillis()) / HALF_LIFE_MILLIS, 0, Long.SIZE - 1);
        if (millis < PROMPT_MILLIS) {
            delays.remove(node, delay);
            return 0;
        }
        return millis;
    }

    /** Nodes whose delays are within a factor of about four have the same rank. */
    public int rankOf(String node, long nowMillis) {
        return (Long.SIZE + 1 - Long.numberOfLeadingZeros(of(node, nowMillis) / PROMPT_MILLIS)) / 2;
    }

    public void note(String node, long millis, long nowMillis) {
        if (millis >= PROMPT_MILLIS && millis > of(node, nowMillis)) {
            delays.put(node, new Delay(millis, nowMillis));
        }
    }
}
