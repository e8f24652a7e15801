package almanac.server.pointer;

import almanac.engine.port.PointerStore.Changes;
import almanac.format.bytes.Encoder;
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
import org.jspecify.annotations.Nullable;

/**
 * Holds the feed's readers until there is news, and answers them in rounds on one thread. Readers of one round are at
 * the same revision in the next, and so share one encoded answer. A node that only serves or stores gets an answer of its
 * own, with its {@linkplain almanac.engine.catalog.Shares share} of the changes.
 */
final class Feed implements AutoCloseable {
    static final long HOLD_MILLIS = 200;
    private static final int MAX_READERS = 4096;
    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** The pause after a round, for each reader in it: more readers get larger answers, and not more of them. */
    private static final long PAUSE_NANOS_PER_ANSWER = 125_000;

    /** An answer with one node's share is a small part of that. */
    private static final long PAUSE_NANOS_PER_SHARE = 30_000;

    /** A reader with no news in its share waits this long to hear how far the map has come, which its barriers need. */
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Or for each swap since the last round, up to a limit: an answer costs its reader more than a swap in it does. */
    private static final long PAUSE_NANOS_PER_SWAP = 75_000;

    private static final long SWAPS_THAT_PAUSE = 80;

    /** {@code holder} is null for a reader of the whole map. */
    record Question(PointerMap map, long after, @Nullable String holder) {}

    private record Reader(Question question, long least, long sinceNanos, CompletableFuture<byte[]> answer) {
        boolean isBehind() {
            return question.map().revision() > question.after()
                    && question.map().revision() >= least;
        }

        boolean hasNews() {
            return isBehind() && question.map().hasChangesAfter(question.after(), question.holder());
        }

        long dueNanos() {
            return sinceNanos + (hasNews() ? 0 : isBehind() ? QUIET_NANOS : TimeUnit.MILLISECONDS.toNanos(HOLD_MILLIS));
        }
    }

    private final BlockingQueue<Reader> readers = new ArrayBlockingQueue<>(MAX_READERS);
    private final Thread thread =
            Thread.ofPlatform().name("pointer-feed").daemon().unstarted(this::loop);
    private long lastRoundRevision;
    private long nextDueNanos;
    private volatile boolean closed;

    void start() {
        thread.start();
    }

    /**
     * Nothing counts as news before the map has reached {@code least}. An answer marked complete holds no changes: it
     * tells the reader to fetch an image of at least its revision.
     */
    CompletableFuture<byte[]> changesAfter(Question question, long least) {
        Reader reader = new Reader(question, least, System.nanoTime(), new CompletableFuture<>());
        if (!readers.offer(reader)) {
            return CompletableFuture.failedFuture(new RejectedExecutionException("too many readers"));
        }
        if (reader.isBehind()) {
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
                LockSupport.parkNanos(nextDueNanos - System.nanoTime());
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
        nextDueNanos = now + IDLE_NANOS;
        List<Reader> due = new ArrayList<>();
        for (var waiting = readers.iterator(); waiting.hasNext(); ) {
            Reader reader = waiting.next();
            long dueNanos = reader.dueNanos();
            if (now - dueNanos >= 0) {
                waiting.remove();
                due.add(reader);
            } else if (dueNanos - nextDueNanos < 0) {
                nextDueNanos = dueNanos;
            }
        }
        if (due.isEmpty()) {
            return 0;
        }
        long revision = due.getLast().question().map().revision();
        long swaps = Math.clamp(revision - lastRoundRevision, 0, SWAPS_THAT_PAUSE);
        lastRoundRevision = revision;
        Map<Question, byte[]> answers = new HashMap<>();
        long pauseNanos = 0;
        for (Reader reader : due) {
            reader.answer().complete(answers.computeIfAbsent(reader.question(), Feed::answer));
            pauseNanos += reader.question().holder() == null ? PAUSE_NANOS_PER_ANSWER : PAUSE_NANOS_PER_SHARE;
        }
        return Math.max(pauseNanos, swaps * PAUSE_NANOS_PER_SWAP);
    }

    private static byte[] answer(Question question) {
        Changes changes = question.map().changesAfter(question.after(), question.holder());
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
