package almanac.server.pointer;

import almanac.engine.port.PointerStore.Changes;
import almanac.format.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds the feed's readers until there is news, and answers them in rounds on one thread. Readers of one round are at
 * the same revision in the next, and so share one encoded answer.
 */
final class Feed implements AutoCloseable {
    static final long HOLD_MILLIS = 200;
    private static final int MAX_READERS = 4096;
    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** The pause after a round, for each reader in it: more readers get larger answers, and not more of them. */
    private static final long PAUSE_NANOS_PER_ANSWER = 125_000;

    /** Or for each swap since the last round, up to a limit: an answer costs its reader more than a swap in it does. */
    private static final long PAUSE_NANOS_PER_SWAP = 75_000;

    private static final long SWAPS_THAT_PAUSE = 80;

    private record Reader(
            PointerMap map, long after, long least, long deadlineNanos, CompletableFuture<byte[]> answer) {
        boolean hasNews() {
            return map.revision() > after && map.revision() >= least;
        }
    }

    private record Question(PointerMap map, long after) {}

    private final BlockingQueue<Reader> readers = new ArrayBlockingQueue<>(MAX_READERS);
    private final Thread thread =
            Thread.ofPlatform().name("pointer-feed").daemon().unstarted(this::loop);
    private long lastRoundRevision;
    private volatile boolean closed;

    void start() {
        thread.start();
    }

    /**
     * Nothing counts as news before the map has reached {@code least}. An answer marked complete holds no changes: it
     * tells the reader to fetch an image of at least its revision.
     */
    CompletableFuture<byte[]> changesAfter(PointerMap map, long after, long least) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HOLD_MILLIS);
        Reader reader = new Reader(map, after, least, deadlineNanos, new CompletableFuture<>());
        if (!readers.offer(reader)) {
            return CompletableFuture.failedFuture(new RejectedExecutionException("too many readers"));
        }
        if (reader.hasNews()) {
            wake();
        }
        return reader.answer();
    }

    void wake() {
        if (!readers.isEmpty()) {
            LockSupport.unpark(thread);
        }
    }

    private void loop() {
        while (!closed) {
            long pauseNanos = answerRound();
            if (pauseNanos == 0) {
                LockSupport.parkNanos(IDLE_NANOS);
            }
            long resumeNanos = System.nanoTime() + pauseNanos;
            for (long left; (left = resumeNanos - System.nanoTime()) > 0; ) {
                LockSupport.parkNanos(left);
            }
        }
    }

    /** Returns how long to pause, which is 0 if nobody was answered. */
    private long answerRound() {
        long now = System.nanoTime();
        List<Reader> due = new ArrayList<>();
        for (var waiting = readers.iterator(); waiting.hasNext(); ) {
            Reader reader = waiting.next();
            if (reader.hasNews() || now - reader.deadlineNanos() > 0) {
                waiting.remove();
                due.add(reader);
            }
        }
        if (due.isEmpty()) {
            return 0;
        }
        long revision = due.getLast().map().revision();
        long swaps = Math.clamp(revision - lastRoundRevision, 0, SWAPS_THAT_PAUSE);
        lastRoundRevision = revision;
        Map<Question, byte[]> answers = new HashMap<>();
        for (Reader reader : due) {
            reader.answer().complete(answers.computeIfAbsent(new Question(reader.map(), reader.after()), Feed::answer));
        }
        return Math.max(due.size() * PAUSE_NANOS_PER_ANSWER, swaps * PAUSE_NANOS_PER_SWAP);
    }

    private static byte[] answer(Question question) {
        Changes changes = question.map().changesAfter(question.after());
        if (changes == null) {
            changes = new Changes(question.map().ringFloor(), true, List.of());
        }
        return Wire.putChanges(new Encoder(1024), changes).toBytes();
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}
