package almanac.client;

import java.io.IOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the parts of one upload several at a time, while the next is being read. The client's own large files, {@code almanac upload}
 * and {@code almanac sync} all go through it. Get one from {@link Upload#uploader}. For one thread.
 */
public final class Uploader {

    /** A whole file with its header. Both methods are called on another thread. */
    public interface Part {
        /** Called when its turn has come, and again if it has to be sent again. */
        Csv open() throws IOException;

        /** Called once the cluster has it, be that from an earlier run. */
        default void saved(boolean wasSent) throws IOException {}
    }

    /** In their order. */
    public interface Parts {
        /** Null after the last. */
        @Nullable
        Part next() throws IOException;
    }

    private final Upload upload;
    private int atOnce;
    private Set<Integer> saved = Set.of();
    private boolean isKeyed;
    private boolean isFirstAlone;
    private boolean areCuts;
    private int failedPart;

    Uploader(Upload upload) {
        this.upload = upload;
        this.atOnce = upload.partsAtOnce();
    }

    /** The default is {@link Upload#partsAtOnce}. */
    public Uploader atOnce(int parts) {
        atOnce = parts;
        return this;
    }

    /** Leaves out the parts of {@link UploadStatus#parts}. The run that saved them must have had the very same ones. */
    public Uploader resuming(Collection<Integer> savedParts) {
        saved = Set.copyOf(savedParts);
        return this;
    }

    /** Says that the parts are cut from one file. They have one header, so no refusal can be for want of the first. */
    public Uploader ofOneFile() {
        areCuts = true;
        return this;
    }

    /** Begins the others only once the first part is saved. That gives a new table its key, and the order of its columns. */
    public Uploader firstAlone() {
        isFirstAlone = true;
        return this;
    }

    /**
     * Gives the parts and the commit idempotency keys that follow from the upload, so that the cluster refuses a later run with other
     * parts. Saved parts are then sent again. A refusal stays its key's outcome, so the first part goes alone.
     */
    public Uploader keyed() {
        isKeyed = true;
        return firstAlone();
    }

    public int send(List<? extends Part> parts) throws IOException, InterruptedException {
        Iterator<? extends Part> rest = parts.iterator();
        return send(() -> rest.hasNext() ? rest.next() : null);
    }

    /** Returns how many parts there are, once all are saved. If some fail, it throws the failure of the earliest. */
    public int send(Parts parts) throws IOException, InterruptedException {
        Sending sending = new Sending();
        int count = 0;
        try {
            for (Part next; sending.failures.isEmpty() && (next = parts.next()) != null; ) {
                sending.begin(++count, next);
            }
        } catch (InterruptedException interrupted) {
            sending.threads.shutdownNow();
            throw interrupted;
        } finally {
            sending.finish();
        }
        Map.Entry<Integer, Throwable> earliest = sending.failures.firstEntry();
        if (earliest == null) {
            return count;
        }
        failedPart = earliest.getKey();
        if (earliest.getValue() instanceof IOException unreadable) {
            throw unreadable;
        }
        if (earliest.getValue() instanceof Error error) {
            throw error;
        }
        throw earliest.getValue() instanceof RuntimeException failure
                ? failure
                : new IllegalStateException(earliest.getValue());
    }

    /** The number of the part whose failure {@link #send} has thrown, or 0. */
    public int failedPart() {
        return failedPart;
    }

    /** As {@link Upload#startCommit}. */
    public void startCommit(int parts) {
        upload.startCommit(parts, keyOf("commit"));
    }

    private WriteOptions keyOf(String step) {
        return isKeyed ? WriteOptions.DEFAULT.idempotencyKey(upload.id() + "-" + step) : WriteOptions.DEFAULT;
    }

    /** One pass over the parts. */
    private final class Sending {
        final ExecutorService threads = Executors.newFixedThreadPool(atOnce);
        final ConcurrentNavigableMap<Integer, Throwable> failures = new ConcurrentSkipListMap<>();
        private final NavigableMap<Integer, Thread> atWork = new TreeMap<>();
        private final Semaphore slots = new Semaphore(atOnce);
        private final CountDownLatch firstEnded = new CountDownLatch(1);

        void begin(int number, Part part) throws InterruptedException {
            slots.acquire();
            threads.execute(() -> {
                try {
                    if (enter(number)) {
                        save(number, part);
                    }
                } catch (IOException | InterruptedException | RuntimeException | Error failure) {
                    fail(number, failure);
                } finally {
                    leave(number);
                }
            });
        }

        void finish() throws InterruptedException {
            threads.shutdown();
            try {
                threads.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
            } finally {
                threads.shutdownNow();
            }
        }

        private void save(int number, Part part) throws IOException, InterruptedException {
            boolean isNeeded = isKeyed || !saved.contains(number);
            if (isNeeded) {
                if (isFirstAlone && number > 1) {
                    firstEnded.await();
                }
                try {
                    upload.putPart(number, part.open(), keyOf("part-" + number));
                } catch (RefusedException refused) {
                    // It came before the first part, and was read with another key column.
                    if (isFirstAlone
                            || areCuts
                            || refused.problem().detail("needs_part").asLong(0) != 1) {
                        throw refused;
                    }
                    firstEnded.await();
                    upload.putPart(number, part.open());
                }
            }
            part.saved(isNeeded);
        }

        private synchronized boolean enter(int number) {
            atWork.put(number, Thread.currentThread());
            return failures.headMap(number).isEmpty();
        }

        /** The earlier parts go on, since one of them may have the file's first flaw. */
        private synchronized void fail(int number, Throwable failure) {
            failures.put(number, failure);
            atWork.tailMap(number, false).values().forEach(Thread::interrupt);
        }

        private synchronized void leave(int number) {
            atWork.remove(number);
            if (number == 1) {
                firstEnded.countDown();
            }
            slots.release();
        }
    }
}
