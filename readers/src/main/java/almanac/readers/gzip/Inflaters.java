package almanac.readers.gzip;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** The threads and the memory with which all streams of gzip or zstd work ahead. One that gets none goes on alone. Any thread. */
public final class Inflaters {
    public static final Inflaters NONE = new Inflaters(Runnable::run, 0, 0);

    /** With its window, its symbols fill whole regions of the heap. */
    static final int STRETCH_BYTES = (2 << 20) - 2 * Stretch.WINDOW;

    /** Its symbols, its bytes, and at most as much input. */
    private static final int HELD_BYTES = 4 * STRETCH_BYTES;

    /** While one is inflated, another waits to be resolved or taken. */
    private static final int STRETCHES_A_THREAD = 2;

    public final Executor threads;
    private final Semaphore room;
    private final Deque<SoftReference<Stretch>> spares = new ConcurrentLinkedDeque<>();

    /** @param threads must run all that it is given, also after it is closed */
    public Inflaters(Executor threads, int count, long memoryBytes) {
        this.threads = threads;
        room = new Semaphore((int) Math.min((long) STRETCHES_A_THREAD * count, memoryBytes / HELD_BYTES));
    }

    /** For so many stretches. */
    public int room() {
        return room.availablePermits();
    }

    public boolean tryReserve() {
        return room.tryAcquire();
    }

    public void release() {
        room.release();
    }

    /** For one who has reserved it. */
    Stretch borrow() {
        for (SoftReference<Stretch> spare; (spare = spares.poll()) != null; ) {
            Stretch stretch = spare.get();
            if (stretch != null) {
                stretch.clear();
                return stretch;
            }
        }
        return new Stretch(STRETCH_BYTES);
    }

    void giveBack(Stretch stretch) {
        spares.push(new SoftReference<>(stretch));
    }
}
