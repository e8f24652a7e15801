package almanac.server.copy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.format.bytes.Address;
import almanac.server.disk.Disk;
import almanac.server.disk.Rounds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps any number of small files off the heap, in the slots of one nameless file with a few mappings. A slot is zeroed
 * and used again only once the collector has found that nothing can read it. One thread of its own has all its state.
 */
final class SpillFile {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);
    private static final int REGION_BYTES = 256 << 20;
    private static final int STEP_BYTES = 256 << 10;
    private static final int LEAST_SLOT_BYTES = 64;

    private record Slot(FileChannel file, long position, MemorySegment bytes) {}

    private final Path path;
    private final CopyDisk disk;
    private final long collectEveryMillis;
    private final ScheduledExecutorService thread = Rounds.timer("copy-spill");
    private final Map<Long, Deque<Slot>> freeBySize = new HashMap<>();

    /** What is left of the last mapping. It takes no room on the disk until it is written. */
    private @Nullable Slot rest;

    private long slotsInUse;

    /** @param collectEvery how long a slot that nothing can read may wait for the collector */
    SpillFile(Path folder, CopyDisk disk, Duration collectEvery) {
        this.path = folder.resolve("spill");
        this.disk = disk;
        this.collectEveryMillis = collectEvery.toMillis();
    }

    CompletableFuture<MemorySegment> add(byte[] bytes) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return fill(take(slotBytes(bytes.length)), bytes);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                thread);
    }

    @SuppressWarnings(
            "restricted") // The mapping is never closed, and the slot is this segment's for as long as it lives.
    private MemorySegment fill(Slot slot, byte[] bytes) {
        MemorySegment held = slot.bytes()
                .asSlice(0, bytes.length)
                .reinterpret(Arena.ofAuto(), _ -> thread.execute(() -> free(slot)));
        slotsInUse++;
        write(slot, bytes);
        return held;
    }

    private Slot take(long bytes) throws IOException {
        Slot free = freeOf(bytes).pollFirst();
        if (free != null) {
            return free;
        }
        if (!disk.hasRoomFor(bytes, Address.Kind.RUN)) {
            throw new CopyDisk.FullException();
        }
        Slot from = rest != null && rest.bytes().byteSize() >= bytes ? rest : mapMore(Math.max(REGION_BYTES, bytes));
        rest = new Slot(from.file(), from.position() + bytes, from.bytes().asSlice(bytes));
        return new Slot(from.file(), from.position(), from.bytes().asSlice(0, bytes));
    }

    private Slot mapMore(long bytes) throws IOException {
        if (rest == null) {
            rest = new Slot(
                    FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE),
                    0,
                    MemorySegment.NULL);
            var _ = Rounds.repeat(thread, "collect spilled files", collectEveryMillis, this::collect);
        }
        FileChannel file = rest.file();
        long position = rest.position() + rest.bytes().byteSize();
        MemorySegment region = file.map(FileChannel.MapMode.READ_ONLY, position, bytes, Arena.global());
        Advice.RANDOM.give(region);
        return new Slot(file, position, region);
    }

    /** A quiet node may never collect its old objects by itself, and purged rows must leave the disk all the same. */
    private void collect() {
        if (slotsInUse > 0) {
            Thread.ofPlatform().daemon().name("copy-spill-collect").start(System::gc);
        }
    }

    private void free(Slot slot) {
        slotsInUse--;
        freeOf(slot.bytes().byteSize()).addFirst(slot);
        try {
            write(slot, new byte[Math.toIntExact(slot.bytes().byteSize())]);
        } catch (UncheckedIOException e) {
            LOG.warn("A small file beside {} can't be erased until its room is used again: {}", path, e.toString());
        }
    }

    private Deque<Slot> freeOf(long bytes) {
        return freeBySize.computeIfAbsent(bytes, _ -> new ArrayDeque<>());
    }

    /** Not through the mapping, where a full disk would be a fault of the process. */
    private static void write(Slot slot, byte[] bytes) {
        for (int from = 0; from < bytes.length; from += STEP_BYTES) {
            Disk.into(slot.file())
                    .accept(
                            slot.position() + from,
                            ByteBuffer.wrap(bytes, from, Math.min(STEP_BYTES, bytes.length - from)));
        }
    }

    /** There are four sizes to each doubling. */
    static long slotBytes(int bytes) {
        long step = Math.max(LEAST_SLOT_BYTES, Integer.highestOneBit(bytes) / 4);
        return Math.ceilDiv(bytes, step) * step;
    }
}
