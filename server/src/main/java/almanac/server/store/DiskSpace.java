package almanac.server.store;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.HeapShares;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Who may use what is left of the disk. With under two reserves free, new uploads are turned away; under one, bulk
 * puts; under an eighth, prompt puts too, which leaves the rest to the writes that free room: see {@link Purpose}.
 *
 * <p>Each object also takes heap, in the {@link Catalog}. Near that limit uploads are turned away, and at it prompt puts.
 * Bulk puts go on, since the cleaner needs one to join many packs into one object. So do drops and purges, and relocations a little longer.
 */
final class DiskSpace {
    private static final long MAX_RESERVE_BYTES = 2L << 30;
    private static final int SMALL_PACK_BYTES = 4096;

    private final IntSupplier objects;
    private final long mostObjects;
    private final FileStore disk;
    private final long capacityBytes;
    private final long reserveBytes;
    // Running totals since the start. What is free is what can be claimed, less what has been.
    private final AtomicLong claimedBytes = new AtomicLong();
    private final AtomicLong settledBytes = new AtomicLong();
    private volatile long claimableBytes;

    DiskSpace(Path folder, long capacityBytes, long catalogBytes, IntSupplier objects) throws IOException {
        this.objects = objects;
        this.mostObjects = catalogBytes / HeapShares.OBJECT_BYTES;
        this.disk = Files.getFileStore(folder);
        this.capacityBytes = capacityBytes;
        this.reserveBytes = Math.min(MAX_RESERVE_BYTES, Math.min(capacityBytes, disk.getTotalSpace()) / 16);
    }

    static AlmanacException full() {
        return ErrorCode.STORAGE_FULL.because(
                "a store node's disk is full, or it has as many objects as its heap can list;"
                        + " drop tables and purge them, or add space, and check that a builder runs");
    }

    /** Whether a claim was refused, or the disk itself refused the write. */
    static boolean isLackOfRoom(Throwable failure) {
        return switch (AlmanacException.unwrap(failure)) {
            case AlmanacException e -> e.code() == ErrorCode.STORAGE_FULL;
            // Java has no type for ENOSPC and EDQUOT.
            case IOException e -> String.valueOf(e.getMessage()).matches("(?s).*(No space left|quota exceeded).*");
            default -> false;
        };
    }

    /** A write that settles during the measurement may be missed by it, so it stays counted as claimed. */
    synchronized void measure(LongSupplier usedBytes) throws IOException {
        long settledBefore = settledBytes.get();
        claimableBytes = settledBefore + Math.min(disk.getUsableSpace(), capacityBytes - usedBytes.getAsLong());
    }

    /** Never blocks. Each claim is followed by {@link #settle}, however the write ends. */
    void claim(long bytes, Purpose purpose) {
        if (!tryClaim(bytes, purpose)) {
            throw full();
        }
    }

    boolean tryClaim(long bytes, Purpose purpose) {
        if ((purpose == Purpose.PROMPT_PUT && objects.getAsInt() >= mostObjects)
                || (purpose == Purpose.RELOCATION && objects.getAsInt() >= mostObjects + mostObjects / 8)) {
            return false;
        }
        long limit = claimableBytes - reserveBytes * purpose.sixtyFourthsLeft / 64 - bytes;
        return claimedBytes.getAndUpdate(claimed -> claimed > limit ? claimed : claimed + bytes) <= limit;
    }

    void settle(long bytes) {
        settledBytes.addAndGet(bytes);
    }

    boolean hasRoomForEdits() {
        return freeBytes() >= reserveBytes * Purpose.PROMPT_PUT.sixtyFourthsLeft / 64 + SMALL_PACK_BYTES
                && objects.getAsInt() < mostObjects;
    }

    boolean hasRoomForUploads() {
        return freeBytes() >= 2 * reserveBytes && objects.getAsInt() < mostObjects - mostObjects / 8;
    }

    long freeBytes() {
        return Math.max(0, claimableBytes - claimedBytes.get());
    }
}
