package almanac.server.store;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Who may use what is left of the disk. With under two reserves free, new uploads are turned away; under one, bulk
 * puts; under an eighth, prompt puts too, which leaves that much to whatever shares the disk.
 */
final class DiskSpace {
    private static final long MAX_RESERVE_BYTES = 2L << 30;

    private final FileStore disk;
    private final long capacityBytes;
    private final long reserveBytes;
    private final AtomicLong freeBytes = new AtomicLong();
    private final AtomicLong unwrittenBytes = new AtomicLong();

    DiskSpace(Path folder, long capacityBytes) throws IOException {
        this.disk = Files.getFileStore(folder);
        this.capacityBytes = capacityBytes;
        this.reserveBytes = Math.min(MAX_RESERVE_BYTES, Math.min(capacityBytes, disk.getTotalSpace()) / 16);
    }

    static AlmanacException full() {
        return ErrorCode.STORAGE_FULL.because("a store node's disk is full; drop tables or add space");
    }

    void measure(long usedBytes) throws IOException {
        freeBytes.set(Math.min(disk.getUsableSpace(), capacityBytes - usedBytes) - unwrittenBytes.get());
    }

    /** Never blocks. Each claim is followed by {@link #settle}, however the write ends. */
    void claim(long bytes, Purpose purpose) {
        long floor = reserveBytes * purpose.sixteenthsLeft / 16;
        if (freeBytes.getAndUpdate(free -> free - bytes < floor ? free : free - bytes) - bytes < floor) {
            throw full();
        }
        unwrittenBytes.addAndGet(bytes);
    }

    void settle(long bytes) {
        unwrittenBytes.addAndGet(-bytes);
    }

    boolean hasRoomForUploads() {
        return freeBytes.get() >= 2 * reserveBytes;
    }

    long freeBytes() {
        return Math.max(0, freeBytes.get());
    }
}
