package almanac.server.resp;

import io.netty.channel.EventLoop;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connection reads on although its replies aren't being read. A client that writes all of a pipeline first
 * is blocked in its write, and each side would wait for the other. A slow reader looks the same for seconds at a time, so
 * once there is no more room, the client is only held back.
 */
final class ReadAhead {
    private static final long START_SECONDS = 1;

    private final EventLoop loop;
    private final Runnable onChange;

    private @Nullable ScheduledFuture<?> timer;
    private boolean started;
    private boolean full;

    ReadAhead(EventLoop loop, Runnable onChange) {
        this.loop = loop;
        this.onChange = onChange;
    }

    void clientIsBehind() {
        if (timer == null) {
            timer = loop.schedule(() -> start(), START_SECONDS, TimeUnit.SECONDS);
        }
    }

    void clientHasRead() {
        started = false;
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    /** It stays full until what was read ahead has run. */
    void setFull(boolean full) {
        this.full = full;
    }

    boolean isFull() {
        return full;
    }

    boolean readsOn() {
        return started && !full;
    }

    private void start() {
        started = true;
        onChange.run();
    }
}
