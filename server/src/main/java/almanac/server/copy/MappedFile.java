package almanac.server.copy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A mapping that can be held: an anonymous copy of the file then takes its place, at the same address and in one step of the
 * kernel's. Locking the file's own pages would need a privilege. One thread holds and lets go, and any may close.
 */
final class MappedFile {
    /** Mapping and unmapping wait for a step in the kernel, and a safepoint waits for one of a copy. */
    private static final int STEP_BYTES = 2 << 20;

    final MemorySegment bytes;
    final boolean cameLoaded;
    private final Path path;
    private final Arena arena;
    private final AtomicLong allHeldBytes;

    /** Two row sets may share a file. */
    private int holders;

    private boolean isCopy;
    private volatile boolean hasItsName = true;

    MappedFile(Path path, Arena arena, MemorySegment bytes, boolean cameLoaded, AtomicLong allHeldBytes) {
        this.path = path;
        this.arena = arena;
        this.bytes = bytes;
        this.cameLoaded = cameLoaded;
        this.allHeldBytes = allHeldBytes;
    }

    /** Takes the page faults that lookups would meet. */
    void populate() {
        for (long at = 0; at < bytes.byteSize() && bytes.scope().isAlive(); at += STEP_BYTES) {
            if (!Advice.POPULATE_TO_READ.give(bytes, at, STEP_BYTES) && bytes.isMapped()) {
                bytes.asSlice(at, Math.min(STEP_BYTES, bytes.byteSize() - at)).load();
            }
        }
    }

    void readIn() {
        Advice.SEQUENTIAL.give(bytes);
        try {
            populate();
        } finally {
            Advice.RANDOM.give(bytes);
        }
    }

    /** Throws {@link IllegalStateException} once it is closed, and {@link InternalError} for a page that can't be read. */
    @SuppressWarnings("restricted")
    void hold() throws IOException {
        if (!isCopy()) {
            long length = bytes.byteSize();
            // Huge pages survive the move only if both addresses are alike within one.
            long start = AddressSpace.reserve(length, bytes.address(), true);
            try {
                copyTo(MemorySegment.ofAddress(start).reinterpret(length));
                replaceWith(start);
            } catch (IOException | RuntimeException | Error e) {
                AddressSpace.unmap(start, length);
                throw e;
            }
        }
        holders++;
    }

    /** If the file has been released, or the disk has lost it, the copy stays. */
    synchronized void letGo() throws IOException {
        if (--holders == 0 && isCopy) {
            AddressSpace.mapOver(bytes.address(), bytes.byteSize(), path, 0, () -> hasItsName);
            Advice.RANDOM.give(bytes);
            setCopy(!hasItsName);
        }
    }

    /** From now on another file may take its name. */
    void release() {
        hasItsName = false;
    }

    synchronized void close() {
        arena.close();
        setCopy(false);
    }

    private synchronized boolean isCopy() {
        return isCopy;
    }

    private void copyTo(MemorySegment copy) {
        Advice.HUGE_PAGES.give(copy);
        readIn();
        for (long at = 0; at < copy.byteSize(); at += STEP_BYTES) {
            long step = Math.min(STEP_BYTES, copy.byteSize() - at);
            Advice.POPULATE_TO_READ.give(bytes, at, step);
            Advice.POPULATE_TO_WRITE.give(copy, at, step);
            MemorySegment.copy(bytes, at, copy, at, step);
        }
        Advice.EVICT_FIRST.give(bytes);
    }

    private synchronized void replaceWith(long copy) throws IOException {
        if (!bytes.scope().isAlive()) {
            throw new IllegalStateException("it has been closed");
        }
        AddressSpace.moveOver(copy, bytes.byteSize(), bytes.address());
        setCopy(true);
    }

    private void setCopy(boolean next) {
        allHeldBytes.addAndGet(next == isCopy ? 0 : next ? bytes.byteSize() : -bytes.byteSize());
        isCopy = next;
    }
}
