package almanac.engine.storage;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.rows.StripeSet;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The keyed files that a node has at hand, each for as long as some view or staging uses it. Tasks only. */
public final class OpenFiles {
    /** A process may have only some 65,000, and row files need some. Files beyond these are kept as small ones are. */
    private static final int MAX_MAPS = 30_000;

    /** What it costs the heap to keep something on the disk. */
    private static final int SPILL_BYTES = 256;

    private final Scheduler scheduler;
    private final Residences residences;
    private final StoredFiles stored;
    private final MappedFiles disk;
    private final Gateways gateways;

    /** Only objects of their own. A file in a pack is small, and belongs to the one view that read it. */
    private final Shared<FileRef, KeyedFile> open;

    private final Set<FileRef> mapped = ConcurrentHashMap.newKeySet();
    private final int heapBytes;
    private final long heapShareBytes;

    /** What the node's copies hold on the heap. Tasks write it. */
    private volatile long heldBytes;

    /** Files of {@code heapBytes} or more are mapped. Smaller ones spill to the disk once copies hold their share of the heap. */
    public OpenFiles(
            Scheduler scheduler,
            StoredFiles stored,
            MappedFiles disk,
            Residences residences,
            Gateways gateways,
            int heapBytes,
            long heapShareBytes) {
        this.scheduler = scheduler;
        this.residences = residences;
        this.stored = stored;
        this.disk = disk;
        this.gateways = gateways;
        this.heapBytes = heapBytes;
        this.heapShareBytes = heapShareBytes;
        this.open = new Shared<>(scheduler, (file, keyed) -> {
            if (mapped.remove(file)) {
                residences.remove((Residence) requireNonNull(keyed.pages()));
                disk.release(file);
            }
        });
    }

    /** Each call is matched by one {@link #release}, even if the future fails. */
    public CompletableFuture<KeyedFile> acquire(FileRef file, MappedFiles.Route route) {
        if (!(file.address() instanceof Address.Stored)) {
            return read(file);
        }
        // ZGC keeps arrays over 256 KiB in pages of 32 MiB, and a lookup that has to move one may wait for such a page.
        return open.acquire(
                file, () -> file.length() < heapBytes || mapped.size() >= MAX_MAPS ? read(file) : map(file, route));
    }

    /** The same for a small file whose bytes are at hand. */
    public CompletableFuture<KeyedFile> acquire(FileRef file, byte[] bytes) {
        return file.address() instanceof Address.Stored ? open.acquire(file, () -> keep(bytes)) : keep(bytes);
    }

    /** Unless it returns null, it is matched by one {@link #release}. */
    @Nullable
    KeyedFile acquireIfOpen(FileRef file) {
        KeyedFile found = open.peek(file);
        if (found != null) {
            open.acquire(file, CompletableFuture::new);
        }
        return found;
    }

    /** Without a mapping of its own, and with nothing to release. Any thread may call this. */
    public CompletableFuture<KeyedFile> read(FileRef file) {
        return stored.readOnce(file, ObjectStore.Lane.PROMPT).thenCompose(this::keep);
    }

    /** As {@link #read}, for a file whose bytes are at hand. */
    public CompletableFuture<KeyedFile> keep(byte[] bytes) {
        return fitsOnHeap(bytes.length)
                ? CompletableFuture.completedFuture(KeyedFile.of(bytes))
                : spill(bytes).thenApply(slot -> residences.create().addSpilled(slot));
    }

    /** As {@link #read}, for a file that a commit of edits has brought. */
    public CompletableFuture<KeyedFile> readEdits(FileRef file) {
        return stored.readOnce(file, ObjectStore.Lane.PROMPT).thenCompose(this::keepEdits);
    }

    /** As {@link #keep}, for such a file. */
    public CompletableFuture<KeyedFile> keepEdits(byte[] bytes) {
        return editsFitOnHeap(bytes.length) ? CompletableFuture.completedFuture(KeyedFile.of(bytes)) : keep(bytes);
    }

    /**
     * New edits get half a share more. Most are merged within seconds, so once tables had filled the share, nearly every commit
     * would write to the disk. Any thread.
     */
    public boolean editsFitOnHeap(long bytes) {
        return fitsOnHeap(bytes) || heldBytes + bytes <= heapShareBytes * 3 / 2;
    }

    /** Loads that are under way aren't counted yet, so they may pass the share. Any thread. */
    public boolean fitsOnHeap(long bytes) {
        return bytes <= SPILL_BYTES || heldBytes + bytes <= heapShareBytes;
    }

    /** Whether copies may take so much more for what can't go to the disk. That has a second share, of which files leave half or more. */
    public boolean fitsBesideFiles(long bytes) {
        return heldBytes + bytes <= 2 * heapShareBytes;
    }

    public CompletableFuture<MemorySegment> spill(byte[] bytes) {
        return disk.spill(bytes);
    }

    /** Counts what a copy has come to hold on the heap, or has let go if that is negative. */
    public void countOnHeap(long bytes) {
        long before = heldBytes;
        heldBytes = before + bytes;
    }

    /** Fails unless the disk has room for all of these together, and for indexing the rows. */
    public CompletableFuture<?> requireRoomFor(List<FileRef> files, long rowBytes) {
        long bytes = rowBytes
                + files.stream()
                        .filter(file -> file.address() instanceof Address.Stored && file.length() >= heapBytes)
                        .mapToLong(FileRef::length)
                        .sum();
        return disk.hasRoomFor(bytes).thenAccept(fits -> {
            if (!fits && bytes > 0) {
                throw MappedFiles.full("The disk is too full for " + Math.ceilDiv(bytes, 1 << 20)
                        + " MiB of the table's files. Drop tables, or add space or serving nodes.");
            }
        });
    }

    public void release(FileRef file) {
        open.release(file);
    }

    private CompletableFuture<KeyedFile> map(FileRef file, MappedFiles.Route route) {
        mapped.add(file);
        return scheduler.spawn(() -> {
            try {
                MappedFiles.Route ready = disk.wasLeft(file) ? route : gateways.prepare(file, StripeSet.ALL, 0, route);
                Residence residence = residences.create();
                KeyedFile keyed = residence.addKeyed(
                        scheduler.await(disk.open(file, ready)).bytes());
                residences.add(residence);
                return keyed;
            } catch (RuntimeException | Error e) {
                mapped.remove(file);
                throw e;
            }
        });
    }
}
