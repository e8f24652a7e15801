package almanac.server.copy;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.FileMemory;
import almanac.engine.port.RowCache;
import almanac.server.disk.Libc;
import almanac.server.disk.Threads;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Knows how much memory the mapped files can have, and moves them into the page cache or to anonymous memory. */
final class CopyMemory implements FileMemory {
    /** Files that take this share of the memory make it scarce, until they take less than the next. */
    private static final double SCARCE_FROM = 0.9;

    private static final double SCARCE_UNTIL = 0.8;

    /** The rest is for the outlines of the other tables' files. */
    private static final double HELD_SHARE = 15 / 16.0;

    /** So much stays free even with a full heap. */
    private static final long UNHELD_BYTES = 96 << 20;

    /** Beside that, one part in so many caches the other tables' pages. What the heap has yet to take counts toward it. */
    private static final int CACHE_PARTS = 16;

    /** What Linux allows a whole machine by default. It sets a cgroup of the first version no such limit. */
    private static final double UNWRITTEN_SHARE = 0.2;

    /** Each look at the free memory forgets one part in so many of the bytes that were written. */
    private static final int REMEMBERED_LOOKS = 40;

    /** Linux may ignore the rest of a longer request. */
    private static final int READ_BYTES = 128 << 10;

    private static final MethodHandle MALLOC = Libc.returningLong("malloc", JAVA_LONG);
    private static final MethodHandle FREE = Libc.function("free", JAVA_LONG);

    /** One thread, so that memory is given back before it is taken again. */
    private final Executor mover = Threads.pool("copy-memory", 1);

    /** By their scopes, which their slices share. */
    private final Map<MemorySegment.Scope, MappedFile> mapped = new ConcurrentHashMap<>();

    private final TenantRowCache rows =
            new TenantRowCache(Runtime.getRuntime().maxMemory() / 8, new SecureRandom().nextLong());
    private final AtomicLong heldBytes = new AtomicLong();

    /** Of copies that have been let go of, until the collector frees them. */
    private final AtomicLong leavingBytes = new AtomicLong();

    private final AtomicBoolean collecting = new AtomicBoolean();
    private final AtomicLong latelyWrittenBytes = new AtomicLong();
    private long mappedBytes;
    private long expectedBytes;
    private volatile long roomBytes = Long.MAX_VALUE;
    private volatile boolean hasTooMuchUnwritten;
    private volatile boolean scarce;
    private volatile long holdableBytes;

    /** @param promisedBytes of the free ones, what the heap may yet take */
    void noteFree(FreeMemory.Figures free, long promisedBytes) {
        roomBytes = free.bytes() + heldBytes.get();
        hasTooMuchUnwritten = free.unwrittenBytes() > UNWRITTEN_SHARE * free.bytes();
        long ownBytes = roomBytes - promisedBytes;
        long slackBytes = UNHELD_BYTES + Math.max(0, (roomBytes + leavingBytes.get()) / CACHE_PARTS - promisedBytes);
        // Half of the slack is lent before a table has to go: to copies that wait for the collector, each of which
        // would
        // otherwise push out the next, and to what the compilers or an upload take for a while.
        long lendableBytes = slackBytes / 2;
        holdableBytes = Math.clamp(
                holdableBytes,
                holdable(ownBytes + Math.clamp(leavingBytes.get(), 0, lendableBytes), slackBytes),
                holdable(ownBytes + lendableBytes, slackBytes));
        if (leavingBytes.get() > lendableBytes / 4 && !collecting.getAndSet(true)) {
            Thread.ofPlatform().daemon().name("copy-memory-collect").start(this::collect);
        }
        latelyWrittenBytes.updateAndGet(bytes -> bytes - bytes / REMEMBERED_LOOKS);
        countMapped(0);
        rows.divide();
    }

    /** Old objects are otherwise collected once a minute. This takes a tenth of the time at most. */
    private void collect() {
        long startNanos = System.nanoTime();
        System.gc();
        LockSupport.parkNanos(9 * (System.nanoTime() - startNanos));
        collecting.set(false);
    }

    private static long holdable(long ownBytes, long slackBytes) {
        return (long) Math.max(ownBytes / 2.0, HELD_SHARE * (ownBytes - slackBytes));
    }

    boolean holdsAny() {
        return heldBytes.get() > 0;
    }

    /**
     * Counts a file of an upload, and says whether it should leave the system's cache. A small upload stays there until it is
     * indexed. A large one would only push out its own first files, and the pages that lookups use.
     */
    boolean goesPastTheCache(long writtenBytes) {
        return scarce && latelyWrittenBytes.addAndGet(writtenBytes) > (roomBytes - heldBytes.get()) / 2;
    }

    boolean hasTooMuchUnwritten() {
        return hasTooMuchUnwritten;
    }

    synchronized void countMapped(long moreBytes) {
        mappedBytes += moreBytes;
        scarce = Math.max(mappedBytes, expectedBytes) > (scarce ? SCARCE_UNTIL : SCARCE_FROM) * roomBytes;
    }

    /** For those of an earlier process's files, so that it doesn't read the first of them in while they still seem to fit. */
    synchronized void expect(long bytes) {
        expectedBytes = bytes;
        countMapped(0);
    }

    synchronized long mappedBytes() {
        return mappedBytes;
    }

    /** Takes a new mapping, and if asked the page faults that lookups would meet in it. */
    void admit(Path path, Arena arena, MemorySegment bytes, boolean load) {
        MappedFile file = new MappedFile(path, arena, bytes, load, heldBytes);
        mapped.put(arena.scope(), file);
        if (load) {
            file.populate();
        }
        Advice.RANDOM.give(bytes);
    }

    /** Says that another file may take the name of one that was admitted. */
    void release(MemorySegment file) {
        of(file).release();
    }

    /** Unmaps a file, whether or not it was admitted. */
    void close(Arena arena) {
        MappedFile file = mapped.remove(arena.scope());
        if (file == null) {
            arena.close();
        } else {
            file.close();
        }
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
        return of(file).cameLoaded;
    }

    @Override
    public CompletableFuture<?> load(List<MemorySegment> files) {
        return Threads.submit(mover, () -> {
            files.forEach(file -> of(file).readIn());
            return true;
        });
    }

    @Override
    public CompletableFuture<?> hold(List<MemorySegment> files) {
        return Threads.submit(mover, () -> {
            int done = 0;
            try {
                for (; done < files.size(); done++) {
                    of(files.get(done)).hold();
                }
                return true;
            } catch (IOException | RuntimeException | InternalError e) {
                letGo(files.subList(0, done));
                throw ErrorCode.UNAVAILABLE.because("A copy's files can't be read into memory: " + e.getMessage());
            }
        });
    }

    @Override
    public void letGo(List<MemorySegment> files) {
        mover.execute(() -> {
            for (MemorySegment file : files) {
                try {
                    of(file).letGo();
                } catch (IOException | IllegalStateException released) {
                    // Its memory goes when it is closed.
                }
            }
        });
    }

    @Override
    public CompletableFuture<MemorySegment> holdCopy(MemorySegment spilled, boolean isNew) {
        return Threads.submit(isNew && spilled.byteSize() <= READ_BYTES ? Runnable::run : mover, () -> {
            request(spilled, 0, (int) spilled.byteSize());
            await(spilled, 0, (int) spilled.byteSize());
            return copyOf(spilled);
        });
    }

    @Override
    public MemorySegment holdCopy(byte[] bytes) {
        return copyOf(MemorySegment.ofArray(bytes));
    }

    private MemorySegment copyOf(MemorySegment bytes) {
        MemorySegment copy = allocate(bytes.byteSize()).copyFrom(bytes);
        heldBytes.addAndGet(copy.byteSize());
        return copy;
    }

    @Override
    public void letGoOfCopy(MemorySegment copy) {
        heldBytes.addAndGet(-copy.byteSize());
        leavingBytes.addAndGet(copy.byteSize());
    }

    @Override
    public RowCache rows() {
        return rows;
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

    private MappedFile of(MemorySegment file) {
        MappedFile found = mapped.get(file.scope());
        if (found == null) {
            throw new IllegalStateException("the file has been released");
        }
        return found;
    }

    /** Not from the arena's own allocator, whose limit is for the network's buffers. */
    @SuppressWarnings("restricted")
    private MemorySegment allocate(long bytes) {
        long address = Libc.call(MALLOC, bytes);
        if (address == 0) {
            throw ErrorCode.UNAVAILABLE.because("The system has no memory for a copy.");
        }
        return MemorySegment.ofAddress(address).reinterpret(bytes, Arena.ofAuto(), _ -> {
            Libc.call(FREE, address);
            leavingBytes.addAndGet(-bytes);
        });
    }
}
