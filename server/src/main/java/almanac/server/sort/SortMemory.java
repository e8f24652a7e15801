package almanac.server.sort;

import almanac.engine.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all uploads within one budget: it makes readers wait, and moves the runs of whichever file holds the most to
 * disk. Its lock guards the shelves too, and is never held during I/O.
 */
final class SortMemory {
    private final Budget budget;
    private final Scratch scratch;
    private final Executor disk;
    /** The open ones, by how much of each is in memory and not on its way out. */
    private final NavigableSet<Shelf> shelves = new TreeSet<>(
            Comparator.<Shelf>comparingLong(shelf -> shelf.stayingBytes).thenComparingLong(shelf -> shelf.number));

    private @Nullable CompletableFuture<Void> change;
    private long gatheredBytes;
    private long queuedBytes;
    private long runBytes;
    private long leavingBytes;
    private int writers;
    private long filesWritten;
    private long shelvesMade;

    SortMemory(Budget budget, Scratch scratch, Executor disk) {
        this.budget = budget;
        this.scratch = scratch;
        this.disk = disk;
    }

    /**
     * Null if a reader may take in more text. Otherwise a future after which to ask again, and which fails if the disk
     * can't make room.
     */
    synchronized @Nullable CompletableFuture<Void> awaitRoom(boolean small) {
        // Gathered text alone stops nobody: it may belong to senders that have stalled.
        boolean textFits = small || queuedBytes == 0 || gatheredBytes + queuedBytes < budget.textBytes();
        if (textFits && runBytes < budget.runBytes() + (small ? budget.reserveBytes() : 0)) {
            return null;
        }
        evict();
        if (change == null) {
            change = new CompletableFuture<>();
        }
        return change;
    }

    /** How much text a reader should gather before parsing it: little, once many slow senders are gathering. */
    synchronized int gatherBytes() {
        return gatheredBytes > budget.textBytes() / 2 ? Budget.IDLE_TEXT_BYTES : budget.chunkBytes() * 3 / 4;
    }

    /** Counts text that readers are gathering into chunks, and chunks that wait to be parsed. */
    void countText(long gatheredChange, long queuedChange) {
        synchronized (this) {
            gatheredBytes += gatheredChange;
            queuedBytes += queuedChange;
        }
        if (queuedChange < 0) {
            wake(null);
        }
    }

    synchronized Shelf newShelf() {
        Shelf shelf = new Shelf(++shelvesMade);
        shelves.add(shelf);
        return shelf;
    }

    synchronized long filesWritten() {
        return filesWritten;
    }

    synchronized long heldBytes() {
        return gatheredBytes + queuedBytes + runBytes;
    }

    void close() {
        List<Shelf> open;
        synchronized (this) {
            open = List.copyOf(shelves);
        }
        open.forEach(Shelf::close);
    }

    private void evict() {
        while (writers < Lanes.DISK_THREADS && runBytes - leavingBytes > budget.evictAboveBytes()) {
            Shelf largest = shelves.last();
            boolean nearlyFull = runBytes - leavingBytes > budget.runBytes() / 8 * 7;
            if (largest.stayingBytes <= Budget.SMALL_UPLOAD_BYTES && !nearlyFull) {
                return;
            }
            List<Place> batch = largest.claim();
            Path path = scratch.folder().resolve(++filesWritten + ".run");
            writers++;
            disk.execute(() -> write(largest, batch, path));
        }
    }

    private void write(Shelf shelf, List<Place> batch, Path path) {
        DiskRun written = null;
        Throwable failure = null;
        try {
            written = DiskRun.write(
                    scratch,
                    path,
                    batch.stream().map(place -> (MemoryRun) place.run).toList());
        } catch (IOException e) {
            failure = scratch.failed(e);
        } catch (RuntimeException | Error e) {
            failure = e;
        }
        boolean wanted;
        synchronized (this) {
            writers--;
            wanted = shelf.settle(batch, written);
            if (failure == null) {
                evict();
            } else if (runBytes < budget.runBytes()) {
                failure = null;
            }
        }
        wake(failure);
        if (written != null && !wanted) {
            written.release();
        }
        if (written != null || !wanted) {
            batch.forEach(place -> place.run.release());
        }
    }

    private void wake(@Nullable Throwable failure) {
        CompletableFuture<Void> waiting;
        synchronized (this) {
            waiting = change;
            change = null;
        }
        if (waiting != null && failure != null) {
            waiting.completeExceptionally(failure);
        } else if (waiting != null) {
            waiting.complete(null);
        }
    }

    private static final class Place {
        final Run run;
        final long heldBytes;
        boolean leaving;

        Place(Run run, long heldBytes) {
            this.run = run;
            this.heldBytes = heldBytes;
        }

        boolean staying() {
            return heldBytes > 0 && !leaving;
        }
    }

    /** The runs of one file, in file order. */
    final class Shelf {
        private final List<Place> places = new ArrayList<>();
        private final long number;
        private long stayingBytes;

        private Shelf(long number) {
            this.number = number;
        }

        void add(MemoryRun run) {
            synchronized (SortMemory.this) {
                if (shelves.contains(this)) {
                    run.retain();
                    places.add(new Place(run, run.heldBytes()));
                    countStaying(run.heldBytes());
                    runBytes += run.heldBytes();
                    evict();
                }
            }
        }

        /** The caller releases each. */
        List<Run> retainRuns() {
            synchronized (SortMemory.this) {
                if (!shelves.contains(this)) {
                    throw ErrorCode.UNAVAILABLE.because("The upload's rows were let go. Try again.");
                }
                List<Run> runs = places.stream().map(place -> place.run).toList();
                runs.forEach(Run::retain);
                return runs;
            }
        }

        void close() {
            synchronized (SortMemory.this) {
                if (!shelves.remove(this)) {
                    return;
                }
                runBytes -= stayingBytes;
                // Those that are leaving belong to their writer.
                List<Place> freed =
                        places.stream().filter(place -> !place.leaving).toList();
                disk.execute(() -> freed.forEach(place -> place.run.release()));
                places.clear();
            }
            wake(null);
        }

        private void countStaying(long change) {
            shelves.remove(this);
            stayingBytes += change;
            shelves.add(this);
        }

        /** Marks the oldest consecutive runs in memory as leaving. */
        private List<Place> claim() {
            List<Place> batch = new ArrayList<>();
            long bytes = 0;
            for (Place place : places) {
                if (place.staying() && bytes < budget.evictionBytes()) {
                    place.leaving = true;
                    batch.add(place);
                    bytes += place.heldBytes;
                } else if (!batch.isEmpty()) {
                    break;
                }
            }
            countStaying(-bytes);
            leavingBytes += bytes;
            return batch;
        }

        /** Puts the written run in the batch's place, or keeps the batch if there is none. False if closed meanwhile. */
        private boolean settle(List<Place> batch, @Nullable DiskRun written) {
            long bytes = batch.stream().mapToLong(place -> place.heldBytes).sum();
            leavingBytes -= bytes;
            if (!shelves.contains(this)) {
                runBytes -= bytes;
                return false;
            }
            if (written == null) {
                batch.forEach(place -> place.leaving = false);
                countStaying(bytes);
            } else {
                int first = places.indexOf(batch.getFirst());
                places.subList(first, first + batch.size()).clear();
                places.add(first, new Place(written, 0));
                runBytes -= bytes;
            }
            return true;
        }
    }
}
