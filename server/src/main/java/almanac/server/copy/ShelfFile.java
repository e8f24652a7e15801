package almanac.server.copy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.Shelf;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import almanac.server.disk.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slots of a few sizes in one nameless file. A slot's number holds its position and the length of its thing, which is followed by
 * a CRC-32C of that number and itself.
 */
final class ShelfFile implements Shelf {
    private static final Logger LOG = LoggerFactory.getLogger(ShelfFile.class);
    private static final int LENGTH_BITS = 22;
    private static final int THREADS = 8;

    /** Java keeps a buffer of each thread's largest transfer. */
    private static final int STEP_BYTES = 256 << 10;

    private final Path path;
    private final CopyDisk disk;
    private final Executor threads = Threads.pool("copy-shelf", THREADS);

    /** Its queue has no bound but the number of slots, since none may be left out. */
    private final Executor eraser = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("copy-shelf-erase").factory());

    private final Map<Long, Deque<Long>> freeBySize = new HashMap<>();
    private @Nullable FileChannel file;
    private long end;

    ShelfFile(Path folder, CopyDisk disk) {
        this.path = folder.resolve("shelf");
        this.disk = disk;
    }

    @Override
    public CompletableFuture<long[]> put(List<byte[]> things) {
        return Threads.submit(threads, () -> {
            long[] slots =
                    things.stream().mapToLong(thing -> reserve(thing.length)).toArray();
            try {
                if (!disk.hasRoomFor(Arrays.stream(slots).map(ShelfFile::sizeOf).sum(), Address.Kind.BASE)) {
                    Arrays.stream(slots).forEach(this::free);
                    throw MappedFiles.full("The disk is too full for idle tables, which stay on the heap.");
                }
                for (int index = 0; index < slots.length; index++) {
                    byte[] thing = things.get(index);
                    write(
                            slots[index],
                            ByteBuffer.allocate((int) sizeOf(slots[index]))
                                    .put(thing)
                                    .putInt(check(slots[index], thing))
                                    .array());
                }
                return slots;
            } catch (IOException e) {
                Arrays.stream(slots).forEach(this::wipe);
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> take(long slot) {
        return Threads.submit(threads, () -> read(slot)).whenComplete((_, _) -> erase(slot));
    }

    @Override
    public void erase(long slot) {
        eraser.execute(() -> wipe(slot));
    }

    private byte[] read(long slot) {
        ByteBuffer stored = ByteBuffer.allocate(lengthOf(slot) + Integer.BYTES);
        try {
            while (stored.hasRemaining()) {
                stored.put(Disk.read(
                        file(), positionOf(slot) + stored.position(), Math.min(STEP_BYTES, stored.remaining())));
            }
        } catch (IOException e) {
            throw new CorruptFileException("an idle table can't be read from the disk: " + e.getMessage());
        }
        byte[] thing = Arrays.copyOf(stored.array(), lengthOf(slot));
        if (stored.getInt(thing.length) != check(slot, thing)) {
            throw new CorruptFileException("an idle table on the disk fails its checksum");
        }
        return thing;
    }

    /** Purged rows must leave the disk. */
    private void wipe(long slot) {
        try {
            write(slot, new byte[(int) sizeOf(slot)]);
        } catch (IOException e) {
            LOG.warn("A small table beside {} can't be erased until its room is used again: {}", path, e.toString());
        }
        free(slot);
    }

    private void write(long slot, byte[] bytes) throws IOException {
        for (int from = 0; from < bytes.length; from += STEP_BYTES) {
            Disk.write(
                    file(),
                    positionOf(slot) + from,
                    ByteBuffer.wrap(bytes, from, Math.min(STEP_BYTES, bytes.length - from)));
        }
    }

    private synchronized long reserve(int length) {
        long size = sizeOf(length);
        Long position =
                freeBySize.computeIfAbsent(size, _ -> new ArrayDeque<>()).pollLast();
        if (position == null) {
            position = end;
            end += size;
        }
        return position << LENGTH_BITS | length;
    }

    private synchronized void free(long slot) {
        freeBySize.computeIfAbsent(sizeOf(slot), _ -> new ArrayDeque<>()).add(positionOf(slot));
    }

    private synchronized FileChannel file() throws IOException {
        if (file == null) {
            file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
        }
        return file;
    }

    private static long positionOf(long slot) {
        return slot >>> LENGTH_BITS;
    }

    private static int lengthOf(long slot) {
        return (int) slot & (1 << LENGTH_BITS) - 1;
    }

    private static long sizeOf(long slot) {
        return SpillFile.slotBytes(lengthOf(slot) + Integer.BYTES);
    }

    private static int check(long slot, byte[] thing) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, slot));
        crc.update(thing);
        return (int) crc.getValue();
    }
}
