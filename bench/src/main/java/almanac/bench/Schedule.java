package almanac.bench;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Poisson arrivals on an event loop. They never wait for replies, and each is told when it was due, however late it runs. */
final class Schedule implements Runnable {
    /** Each waking costs system calls, so close arrivals share one. Their wait for it counts toward their latency. */
    private static final long SHORTEST_SLEEP_NANOS = 150_000;

    private static final int MOST_IN_A_TURN = 256;

    private final EventLoop loop;
    private final double meanGapNanos;
    private final RandomGenerator random;
    private final LongConsumer arrival;
    private long dueNanos;
    private volatile boolean stopped;

    private Schedule(EventLoop loop, double perSecond, RandomGenerator random, LongConsumer arrival) {
        this.loop = loop;
        this.meanGapNanos = 1e9 / perSecond;
        this.random = random;
        this.arrival = arrival;
        dueNanos = System.nanoTime();
    }

    static Schedule start(EventLoop loop, double perSecond, RandomGenerator random, LongConsumer arrival) {
        Schedule schedule = new Schedule(loop, perSecond, random, arrival);
        if (perSecond > 0) {
            loop.execute(schedule);
        }
        return schedule;
    }

    @Override
    public void run() {
        if (stopped) {
            return;
        }
        long nowNanos = System.nanoTime();
        for (int count = 0; count < MOST_IN_A_TURN && dueNanos - nowNanos <= 0; count++) {
            arrival.accept(dueNanos);
            dueNanos += (long) (random.nextExponential() * meanGapNanos);
        }
        loop.schedule(this, Math.max(dueNanos - System.nanoTime(), SHORTEST_SLEEP_NANOS), TimeUnit.NANOSECONDS);
    }

    void stop() {
        stopped = true;
    }
}
