package almanac.server.copy;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.FileMemory;
import almanac.server.disk.Libc;
import almanac.server.disk.Threads;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Brings mapped files into the page cache, or copies them to anonymous memory. Locking their pages would need a privilege. */
final class CopyMemory implements FileMemory {
    /** Files that take this share of the memory make it scarce, until they take less than the next. */
    private static final double SCARCE_FROM = 0.9;

    private static final double SCARCE_UNTIL = 0.8;

    /** The rest caches the other tables' pages, and is slack for other processes. */
    private static final double HELD_SHARE = 0.75;

    /** What Linux allows a whole machine by default. It sets a cgroup of the first version no such limit. */
    private static final double UNWRITTEN_SHARE = 0.2;

    /** Mapping and unmapping wait for a step in the kernel, and a safepoint waits for one of a copy. */
    private static final int STEP_BYTES = 2 << 20;

    /** Linux may ignore the rest of a longer request. */
    private static final int READ_BYTES = 128 << 10;

    private static final int CACHE_LINE_BYTES = 128;
    private static final int READ_AND_WRITE = 3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final MethodHandle MMAP =
            Libc.returningLong("mmap", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = Libc.function("munmap", JAVA_LONG, JAVA_LONG);

    /** One thread, so that memory is given back before it is taken again. */
    private final Executor mover = Threads.pool("copy-memory", 1);

    private final Set<Long> unloadedAddresses = ConcurrentHashMap.newKeySet();
    private final AtomicLong heldBytes = new AtomicLong();
    private long mappedBytes;
    private volatile long roomBytes = Long.MAX_VALUE;
    private volatile boolean hasTooMuchUnwritten;
    private volatile boolean scarce;
    private volatile long holdableBytes;

    /** @param promisedBytes of the free ones, what the heap may yet take */
    void noteFree(FreeMemory.Figures free, long promisedBytes) {
        roomBytes = free.bytes() + heldBytes.get();
        hasTooMuchUnwritten = free.unwrittenBytes() > UNWRITTEN_SHARE * free.bytes();
        holdableBytes = (long) (HELD_SHARE * (roomBytes - promisedBytes));
        countMapped(0);
    }

    boolean hasTooMuchUnwritten() {
        return hasTooMuchUnwritten;
    }

    synchronized void countMapped(long moreBytes) {
        mappedBytes += moreBytes;
        scarce = mappedBytes > (scarce ? SCARCE_UNTIL : SCARCE_FROM) * roomBytes;
    }

    synchronized long mappedBytes() {
        return mappedBytes;
    }

    /** Takes a new mapping, and if asked the page faults that lookups would meet in it. */
    void admit(MemorySegment file, boolean load) {
        if (load) {
            unloadedAddresses.remove(file.address());
            populate(file);
        } else {
            unloadedAddresses.add(file.address());
        }
        Advice.RANDOM.give(file);
    }

    void forget(MemorySegment file) {
        unloadedAddresses.remove(file.address());
    }

    @Override
    public boolean isScarce() {
        return scarce;
    }

    @Override
    public long holdableBytes() {
        return holdableBytes;
    }

    @Override
    public boolean cameLoaded(MemorySegment file) {
        return !unloadedAddresses.contains(file.address());
    }

    @Override
    public CompletableFuture<?> load(List<MemorySegment> files) {
        return Threads.submit(mover, () -> {
            files.forEach(CopyMemory::readIn);
            return true;
        });
    }

    @Override
    public CompletableFuture<Held> hold(List<MemorySegment> files) {
        return Threads.submit(mover, () -> {
            Copied copied =
                    new Copied(files.stream().mapToLong(CopyMemory::paddedBytes).sum());
            try {
                files.forEach(copied::add);
                return copied;
            } catch (RuntimeException | InternalError e) {
                copied.release();
                throw ErrorCode.UNAVAILABLE.because("A copy's files can't be read into memory: " + e.getMessage());
            }
        });
    }

    @Override
    public void request(MemorySegment file, long offset, int length) {
        for (int at = 0; at < length; at += READ_BYTES) {
            Advice.WILL_NEED.give(file, offset + at, Math.min(READ_BYTES, length - at));
        }
    }

    @Override
    public void await(MemorySegment file, long offset, int length) {
        Advice.POPULATE_TO_READ.give(file, offset, length);
    }

    private static long paddedBytes(MemorySegment file) {
        return Math.ceilDiv(file.byteSize(), CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
    }

    private static void readIn(MemorySegment file) {
        Advice.SEQUENTIAL.give(file);
        try {
            populate(file);
        } finally {
            Advice.RANDOM.give(file);
        }
    }

    private static void populate(MemorySegment file) {
        for (long at = 0; at < file.byteSize() && file.scope().isAlive(); at += STEP_BYTES) {
            if (!Advice.POPULATE_TO_READ.give(file, at, STEP_BYTES) && file.isMapped()) {
                file.asSlice(at, Math.min(STEP_BYTES, file.byteSize() - at)).load();
            }
        }
    }

    /** Not from an arena's own allocator, which would zero it in Java code, in small pages. */
    @SuppressWarnings("restricted")
    private static MemorySegment allocate(long bytes, Arena arena) {
        long address;
        try {
            address = (long) MMAP.invokeExact(0L, bytes, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (address == -1) {
            throw ErrorCode.UNAVAILABLE.because("The system has no " + (bytes >> 20) + " MiB of memory for a copy.");
        }
        return MemorySegment.ofAddress(address).reinterpret(bytes, arena, _ -> {
            try {
                int _ = (int) MUNMAP.invokeExact(address, bytes);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        });
    }

    private final class Copied implements Held {
        @SuppressWarnings("MustBeClosedChecker") // It lives until the release.
        private final Arena arena = Arena.ofShared();

        private final List<MemorySegment> files = new ArrayList<>();
        private final MemorySegment all;
        private long usedBytes;

        Copied(long bytes) {
            all = allocate(bytes, arena);
            Advice.HUGE_PAGES.give(all);
        }

        void add(MemorySegment file) {
            MemorySegment copy = all.asSlice(usedBytes, file.byteSize());
            readIn(file);
            usedBytes += paddedBytes(file);
            heldBytes.addAndGet(paddedBytes(file));
            for (long at = 0; at < file.byteSize(); at += STEP_BYTES) {
                long bytes = Math.min(STEP_BYTES, file.byteSize() - at);
                Advice.POPULATE_TO_WRITE.give(copy, at, bytes);
                MemorySegment.copy(file, at, copy, at, bytes);
            }
            Advice.EVICT_FIRST.give(file);
            files.add(copy);
        }

        @Override
        public List<MemorySegment> files() {
            return files;
        }

        @Override
        public void release() {
            mover.execute(() -> {
                arena.close();
                heldBytes.addAndGet(-usedBytes);
            });
        }
    }
}
