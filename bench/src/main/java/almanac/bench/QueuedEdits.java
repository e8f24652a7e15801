package almanac.bench;

import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** The edits that a feed has queued during an outage. It works them off as fast as they are answered, beside the usual load. */
final class QueuedEdits {
    private static final int IN_FLIGHT = 256;

    /** They are checked like any others, but only so many a second are followed to the copies. */
    private static final int PROBES_PER_SECOND = 100;

    private final EventLoop loop;
    private final SplittableRandom random;
    private final EditTraffic edits;
    private final double hotShare;
    private final LongAdder open = new LongAdder();
    private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
    private int unsent;
    private int unanswered;

    QueuedEdits(Run run, LoadOptions load, int count, long seed) {
        loop = run.loops.create("backlog");
        random = new SplittableRandom(seed);
        edits = new EditTraffic(run, loop, load, PROBES_PER_SECOND, new Timings(), random, open);
        hotShare = (double) load.hotEdits / load.edits;
        unsent = count;
        unanswered = count;
    }

    void start() {
        for (int sender = 0; sender < IN_FLIGHT; sender++) {
            loop.execute(this::sendNext);
        }
    }

    /** Returns when the last one was answered. */
    long awaitEndNanos() throws InterruptedException {
        long nanos = endNanos.join();
        while (open.sum() != 0) {
            Thread.sleep(10);
        }
        return nanos;
    }

    private void sendNext() {
        if (unanswered == 0) {
            endNanos.complete(System.nanoTime());
        } else if (unsent > 0) {
            if (edits.send(random.nextDouble() < hotShare, System.nanoTime(), this::answered)) {
                unsent--;
            } else {
                loop.schedule(this::sendNext, 1, TimeUnit.MILLISECONDS);
            }
        }
    }

    private void answered() {
        unanswered--;
        sendNext();
    }
}
