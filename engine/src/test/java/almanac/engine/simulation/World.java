package almanac.engine.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The clock, the dice and the queue of events of one simulation. Tasks are virtual threads, but only the one that holds
 * the baton runs, so all that happens follows from the seed.
 */
final class World {
    private static final boolean VERBOSE = Boolean.getBoolean("simulation.verbose");
    /** Ends a script that waits for ever. The longest that is known to end takes about a third of this. */
    private static final long MAX_EVENTS = 30_000_000;

    private static volatile World current;

    private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atMicros != other.atMicros
                    ? Long.compare(atMicros, other.atMicros)
                    : Long.compare(order, other.order);
        }
    }

    final long seed;
    final Dice dice;
    StoryKeys keys = StoryKeys.PLAIN;

    /** Whether some file has been damaged on purpose. */
    boolean hasDamage;

    /** When the reader of each export last took a piece. */
    final Map<Export, Long> lastPieceMillis = new HashMap<>();

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private volatile Thread baton;
    private Thread driver;
    private long nowMicros;
    private long scheduled;
    private long trace;
    private Throwable failure;

    private World(long seed) {
        this.seed = seed;
        this.dice = new Dice(seed);
    }

    /** Runs a script as a task, and returns a hash of all that happened. */
    static long run(long seed, Consumer<Life> script) {
        World world = new World(seed);
        current = world;
        world.driver = Thread.ofVirtual().unstarted(() -> world.drive(script));
        world.driver.start();
        try {
            world.driver.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        current = null;
        if (world.failure != null) {
            throw new AssertionError(
                    "seed " + seed + " at " + world.nowMillis() + " ms: " + world.failure, world.failure);
        }
        return world.trace;
    }

    /** Null between simulations. */
    static World current() {
        return current;
    }

    long nowMillis() {
        return nowMicros / 1000;
    }

    long nowMicros() {
        return nowMicros;
    }

    void after(long micros, Runnable action) {
        events.add(new Event(nowMicros + micros, scheduled++, action));
    }

    /** Adds to the trace. */
    void note(String who, String what) {
        trace = (trace * 31 + nowMicros) * 1_000_003 + who.hashCode() * 31L + what.hashCode();
        if (VERBOSE) {
            System.out.printf("%10.3f %-10s %s%n", nowMicros / 1000.0, who, what);
        }
    }

    /** Ends the simulation after this event. */
    void fail(Throwable violation) {
        if (failure == null) {
            failure = violation;
        }
    }

    /** Lets a new task run until it waits or ends. */
    void begin(Runnable task) {
        Thread thread = Thread.ofVirtual().unstarted(() -> {
            task.run();
            pass(driver);
        });
        baton = thread;
        thread.start();
        awaitBaton();
    }

    /** Lets a waiting task run until it waits again or ends. */
    void resume(Thread task) {
        pass(task);
        awaitBaton();
    }

    /** Gives way until the calling task is resumed. */
    void suspend() {
        if (Thread.currentThread().equals(driver)) {
            throw new AssertionError("a callback waited, which only a task may");
        }
        resume(driver);
    }

    private void drive(Consumer<Life> script) {
        Life life = new Life(this, "test");
        boolean[] done = {false};
        life.start("script", () -> {
            script.accept(life);
            done[0] = true;
        });
        try {
            while (!done[0] && failure == null) {
                Event event = events.remove();
                nowMicros = event.atMicros();
                event.action().run();
                if (scheduled > MAX_EVENTS) {
                    throw new AssertionError("the script hasn't ended");
                }
            }
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    private void pass(Thread next) {
        baton = next;
        LockSupport.unpark(next);
    }

    private void awaitBaton() {
        while (!Thread.currentThread().equals(baton)) {
            LockSupport.park();
        }
    }
}
