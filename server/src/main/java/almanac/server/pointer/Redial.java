package almanac.server.pointer;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that holds a conversation with a follower, and begins it again on a new link whenever it fails. No method blocks. */
final class Redial {
    private static final Logger LOG = LoggerFactory.getLogger(Redial.class);
    private static final int QUICK_TRIES = 5;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    interface Dialer {
        RaftLink dial() throws IOException;
    }

    interface Conversation {
        void hold(RaftLink link) throws IOException;
    }

    private final Dialer dialer;
    private final Conversation conversation;
    private final Thread thread;
    private volatile @Nullable RaftLink link;
    private volatile boolean closed;

    Redial(String name, Dialer dialer, Conversation conversation) {
        this.dialer = dialer;
        this.conversation = conversation;
        this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    /** How long to wait after so many failures in a row. */
    static long pauseNanos(int failures) {
        return failures > QUICK_TRIES ? PAUSE_NANOS : TimeUnit.MILLISECONDS.toNanos(1);
    }

    void start() {
        thread.start();
    }

    private void run() {
        for (int failures = 1; !closed; failures = Math.min(failures, QUICK_TRIES) + 1) {
            long beganNanos = System.nanoTime();
            try (RaftLink dialed = dialer.dial()) {
                link = dialed;
                if (!closed) {
                    conversation.hold(dialed);
                }
            } catch (IOException | RuntimeException e) {
                LOG.debug("{} has lost its link", thread.getName(), e);
            }
            if (System.nanoTime() - beganNanos > PAUSE_NANOS) {
                failures = 1;
            }
            LockSupport.parkNanos(pauseNanos(failures));
        }
    }

    /** Ends the present conversation. */
    void hangUp() {
        RaftLink present = link;
        if (present != null) {
            present.close();
        }
    }

    void close() {
        closed = true;
        hangUp();
        LockSupport.unpark(thread);
    }
}
