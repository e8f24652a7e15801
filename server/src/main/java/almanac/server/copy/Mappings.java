package almanac.server.copy;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.CorruptFileException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The files of one folder that are mapped or about to be. A file is discarded when its last user leaves. */
final class Mappings {
    /** Lookups that began on the last view finish meanwhile. One that is slower still fails safely, and starts over. */
    private static final long UNMAP_DELAY_MILLIS = 2000;

    /** Unmapping holds up page faults, so the files of a large base go one at a time. */
    private static final long UNMAP_PAUSE_MILLIS = 10;

    private static final int BYTES_PER_PAUSE_MILLI = 256 << 10;

    private static final Path KERNEL_LIMIT = Path.of("/proc/sys/vm/max_map_count");

    /** What a neighbour that asks for a file gets, unless the form in which it came is still here. */
    enum Offer {
        AS_IT_IS,
        COMPRESSED,
        NOTHING
    }

    private record Mapping(Arena arena, MemorySegment bytes, Offer offer) {}

    private final CopyDisk disk;
    private final CopyMemory memory;
    private final long most;
    private final ScheduledExecutorService upkeep;
    private final Map<Path, Mapping> mapped = new ConcurrentHashMap<>();
    private final Map<Path, Long> large = new ConcurrentHashMap<>();

    /** For each file, how many loads and mappings are using it. */
    private final Map<Path, Integer> users = new ConcurrentHashMap<>();

    /** Held while the disk is used, which may hang, and so never taken by a task. */
    private final Lock discarding = new ReentrantLock();

    private long nextUnmapNanos = System.nanoTime();

    Mappings(CopyDisk disk, CopyMemory memory, ScheduledExecutorService upkeep, long most) {
        this.disk = disk;
        this.memory = memory;
        this.upkeep = upkeep;
        this.most = most;
    }

    /** Of what the kernel allows a process, a quarter is left to the JVM, which ends if it can't get a mapping. */
    static long mostOnThisMachine() {
        try {
            return Long.parseLong(Files.readAllLines(KERNEL_LIMIT).getFirst()) * 3 / 4;
        } catch (IOException _) {
            return Long.MAX_VALUE;
        }
    }

    private void requireRoom() throws CopyDisk.FullException {
        if (mapped.size() >= most) {
            throw new CopyDisk.FullException("the node has mapped " + most + " files, which is all that it may;"
                    + " drop tables, add serving nodes, or raise vm.max_map_count and restart it");
        }
    }

    /** Is matched by one {@link #release} if the file gets mapped, and otherwise by one {@link #leave}. It never waits. */
    void enter(Path path) {
        users.merge(path, 1, Integer::sum);
    }

    /** Comes between {@link #enter} and the first use of that file, whose discarding may have begun before. */
    void beginLoad() throws CopyDisk.FullException {
        discarding.lock();
        try {
            requireRoom();
        } finally {
            discarding.unlock();
        }
    }

    void leave(Path path) {
        users.computeIfPresent(path, (_, count) -> count == 1 ? null : count - 1);
        discardIfUnused(path);
    }

    void discardIfUnused(Path path) {
        discarding.lock();
        try {
            if (!users.containsKey(path)) {
                disk.discard(path);
            }
        } finally {
            discarding.unlock();
        }
    }

    /** @param load whether to take the page faults now that lookups would otherwise meet */
    @SuppressWarnings("MustBeClosedChecker") // The arena lives until the file is released.
    MemorySegment map(Path path, Offer offer, boolean load, Consumer<MemorySegment> verify) throws IOException {
        Arena arena = Arena.ofShared();
        try {
            MemorySegment bytes = disk.map(path, arena);
            memory.admit(path, arena, bytes, load);
            verify.accept(bytes);
            mapped.put(path, new Mapping(arena, bytes, offer));
            if (bytes.byteSize() >= AddressSpace.HUGE_PAGE_BYTES) {
                large.put(path, bytes.byteSize());
            }
            memory.countMapped(bytes.byteSize());
            return bytes;
        } catch (IOException | RuntimeException e) {
            memory.close(arena);
            throw e;
        } catch (InternalError fault) {
            memory.close(arena);
            throw new CorruptFileException(path.getFileName() + " can't be read");
        }
    }

    @Nullable
    MemorySegment mapIfSound(Path path, Offer offer, boolean load, Consumer<MemorySegment> verify) throws IOException {
        if (Files.exists(path)) {
            try {
                return map(path, offer, load, verify);
            } catch (CorruptFileException _) {
                // Torn by a crash, or gone bad. An old view may still map it, so it is replaced and not rewritten.
                Files.delete(path);
            }
        }
        return null;
    }

    /** One thread at a time. */
    void release(Path path) {
        Mapping closing = requireNonNull(mapped.remove(path));
        large.remove(path);
        memory.release(closing.bytes());
        memory.countMapped(-closing.bytes().byteSize());
        long now = System.nanoTime();
        long pauseMillis = Math.min(UNMAP_PAUSE_MILLIS, closing.bytes().byteSize() / BYTES_PER_PAUSE_MILLI);
        nextUnmapNanos = Math.max(
                nextUnmapNanos + TimeUnit.MILLISECONDS.toNanos(pauseMillis),
                now + TimeUnit.MILLISECONDS.toNanos(UNMAP_DELAY_MILLIS));
        upkeep.schedule(
                () -> {
                    memory.close(closing.arena());
                    leave(path);
                },
                nextUnmapNanos - now,
                TimeUnit.NANOSECONDS);
    }

    /** Those of at least a huge page, with their sizes. */
    Map<Path, Long> largeFiles() {
        return large;
    }

    /** Null unless the file is mapped. */
    @Nullable
    Offer offerOf(Path path) {
        Mapping mapping = mapped.get(path);
        return mapping == null ? null : mapping.offer();
    }

    void offerAsItIs(Path path) {
        mapped.computeIfPresent(path, (_, mapping) -> new Mapping(mapping.arena(), mapping.bytes(), Offer.AS_IT_IS));
    }
}
