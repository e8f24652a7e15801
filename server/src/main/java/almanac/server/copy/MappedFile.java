package almanac.server.copy;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.server.disk.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A mapping that can be held: an anonymous copy of the file then takes its place, at the same address and in one step of the
 * kernel's. Locking the file's own pages would need a privilege. One thread holds and lets go, and any may close.
 */
final class MappedFile {
    /** Mapping and unmapping wait for a step in the kernel, and a safepoint waits for one of a copy. */
    static final int STEP_BYTES = 2 << 20;

    private static final int READ_ONLY = 0;
    private static final int READ = 1;
    private static final int READ_AND_WRITE = 3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int SHARED_AND_FIXED = 0x11;
    private static final int MOVED_AND_FIXED = 3;
    private static final MethodHandle MMAP =
            Libc.returningLong("mmap", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MREMAP =
            Libc.returningLong("mremap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = Libc.function("munmap", JAVA_LONG, JAVA_LONG);
    private static final MethodHandle OPEN = Libc.function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT);

    final MemorySegment bytes;
    final boolean cameLoaded;
    private final Path path;
    private final Arena arena;
    private final AtomicLong allHeldBytes;

    /** Two row sets may share a file. */
    private int holders;

    private boolean isCopy;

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
            long room = call(MMAP, 0L, length + STEP_BYTES, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
            // Huge pages survive the move only if both addresses are alike within one.
            long start = room + Math.floorMod(bytes.address() - room, STEP_BYTES);
            long end = room + length + STEP_BYTES;
            long movedEnd = start;
            try {
                copyTo(MemorySegment.ofAddress(start).reinterpret(length));
                replaceWith(start);
                movedEnd = start + Advice.wholePages(length);
            } finally {
                unmap(room, start);
                unmap(movedEnd, end);
            }
        }
        holders++;
    }

    /** If the file can't be opened, it has been released or the disk has lost it, and the copy stays. */
    void letGo() throws IOException {
        if (--holders > 0) {
            return;
        }
        try (Arena name = Arena.ofConfined()) {
            int descriptor = (int) call(OPEN, name.allocateFrom(path.toString()), READ_ONLY);
            try {
                mapAgain(descriptor);
            } finally {
                call(CLOSE, descriptor);
            }
        }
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
        call(MREMAP, copy, bytes.byteSize(), bytes.byteSize(), MOVED_AND_FIXED, bytes.address());
        setCopy(true);
    }

    private synchronized void mapAgain(int descriptor) throws IOException {
        if (isCopy) {
            call(MMAP, bytes.address(), bytes.byteSize(), READ, SHARED_AND_FIXED, descriptor, 0L);
            Advice.RANDOM.give(bytes);
            setCopy(false);
        }
    }

    private void setCopy(boolean next) {
        allHeldBytes.addAndGet(next == isCopy ? 0 : next ? bytes.byteSize() : -bytes.byteSize());
        isCopy = next;
    }

    private void unmap(long from, long to) throws IOException {
        if (from < to) {
            call(MUNMAP, from, to - from);
        }
    }

    private long call(MethodHandle function, Object... arguments) throws IOException {
        long result = Libc.call(function, arguments);
        if (result == -1) {
            throw new IOException("the system can't map " + path.getFileName());
        }
        return result;
    }
}
