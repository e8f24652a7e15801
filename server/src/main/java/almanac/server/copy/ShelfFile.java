package almanac.server.copy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link ShelfSlot}s in one file, with zeros between them. */
final class ShelfFile implements Shelf {
    private static final Logger LOG = LoggerFactory.getLogger(ShelfFile.class);

    private static final int THREADS = 8;

    /** Java keeps a buffer of each thread's largest transfer. */
    private static final int STEP_BYTES = 128 << 10;

    private static final byte[] ZEROS = new byte[STEP_BYTES];

    private record Gap(long bytes, long position) {}

    private final Path path;
    private final CopyDisk disk;
    private final Executor threads = Threads.pool("copy-shelf", THREADS);

    /** Its queue has no bound but the number of slots, since none may be left out. */
    private final Executor eraser = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("copy-shelf-erase").factory());

    private final NavigableSet<Gap> gaps =
            new TreeSet<>(Comparator.comparingLong(Gap::bytes).thenComparingLong(Gap::position));
    private final NavigableMap<Long, Gap> gapsByPosition = new TreeMap<>();
    private @Nullable FileChannel file;

    /** Where a slot goes that fits no gap. */
    private long end;

    /** What an earlier process left has been read up to here, and has so many bytes more. */
    private long readEnd;

    private long unreadBytes;
    private volatile boolean isUsed;

    ShelfFile(Path path, CopyDisk disk) {
        this.path = path;
        this.disk = disk;
        this.unreadBytes = path.toFile().length();
        this.end = Math.ceilDiv(unreadBytes, ShelfSlot.UNIT_BYTES) * ShelfSlot.UNIT_BYTES;
    }

    void use() {
        isUsed = true;
    }

    /** Never on a node that has no use for a shelf, where the file is a leftover. */
    boolean holds(Path other) {
        return isUsed && path.equals(other);
    }

    @Override
    public CompletableFuture<List<Kept>> inherit() {
        use();
        return Threads.submit(threads, this::readOn);
    }

    /** None, since it reads each thing whole as it inherits it. */
    @Override
    public CompletableFuture<Set<Long>> lost() {
        return CompletableFuture.completedFuture(Set.of());
    }

    @Override
    public CompletableFuture<long[]> put(List<byte[]> things) {
        use();
        return Threads.submit(threads, () -> {
            List<ShelfSlot> slots = new ArrayList<>();
            try {
                long bytes = things.stream()
                        .mapToLong(thing -> ShelfSlot.bytesFor(thing.length))
                        .sum();
                if (!disk.hasRoomFor(bytes, Address.Kind.BASE)) {
                    throw MappedFiles.full("The disk is too full for idle tables, which stay on the heap.");
                }
                for (byte[] thing : things) {
                    slots.add(reserve(thing.length));
                    byte[] stored = slots.getLast().filledWith(thing);
                    write(slots.getLast().position(), stored, stored.length);
                }
                return slots.stream().mapToLong(ShelfSlot::number).toArray();
            } catch (IOException e) {
                slots.forEach(this::wipe);
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Completes once all that was put before outlasts a power cut. */
    CompletableFuture<?> sync() {
        return Threads.submit(threads, () -> {
            try {
                file().force(false);
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> read(long slot) {
        return Threads.submit(threads, () -> read(ShelfSlot.of(slot)));
    }

    /** As {@link #erase}, once the thing has been shown to a reader, which must not wait. */
    void eraseAfter(long slot, Consumer<byte[]> reader) {
        eraser.execute(() -> {
            try {
                reader.accept(read(ShelfSlot.of(slot)));
            } catch (CorruptFileException e) {
                LOG.warn("A small table beside {} can't be erased until the next start: {}", path, e.getMessage());
            }
            wipe(ShelfSlot.of(slot));
        });
    }

    @Override
    public void erase(long slot) {
        eraser.execute(() -> wipe(ShelfSlot.of(slot)));
    }

    private byte[] read(ShelfSlot slot) {
        ByteBuffer stored = ByteBuffer.allocate(slot.bytes());
        try {
            while (stored.hasRemaining()) {
                stored.put(Disk.read(
                        file(), slot.position() + stored.position(), Math.min(STEP_BYTES, stored.remaining())));
            }
        } catch (IOException e) {
            throw new CorruptFileException("an idle table can't be read from the disk: " + e.getMessage());
        }
        byte[] thing = slot.thingIn(stored, 0);
        if (thing == null) {
            throw new CorruptFileException("an idle table on the disk fails its checksum");
        }
        return thing;
    }

    /** One thread at a time. */
    private List<Kept> readOn() {
        List<Kept> kept = new ArrayList<>();
        try {
            while (kept.isEmpty() && unreadBytes >= ShelfSlot.UNIT_BYTES) {
                readStep(kept);
            }
        } catch (IOException e) {
            LOG.warn("The rest of the idle tables in {} will come from the store: {}", path, e.toString());
        }
        try {
            if (kept.isEmpty()) {
                giveUpUnread();
            }
            return kept;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What is no sound slot is zeroed, since it may hold rows that have been purged. */
    private void readStep(List<Kept> kept) throws IOException {
        long start = readEnd;
        ByteBuffer step = Disk.read(file(), start, (int) Math.min(STEP_BYTES, unreadBytes & -ShelfSlot.UNIT_BYTES));
        int at = 0;
        while (at < step.limit()) {
            ShelfSlot slot = ShelfSlot.at(start + at, step.getLong(at));
            byte[] thing = slot == null || slot.position() + slot.bytes() > readEnd + unreadBytes
                    ? null
                    : at + slot.bytes() <= step.limit() ? slot.thingIn(step, at) : readIfSound(slot);
            if (slot == null || thing == null) {
                at += ShelfSlot.UNIT_BYTES;
            } else {
                passGap(step, (int) (readEnd - start), at);
                kept.add(new Kept(slot.number(), thing));
                pass(slot.bytes());
                at += slot.bytes();
            }
        }
        passGap(step, (int) (readEnd - start), at);
    }

    private byte @Nullable [] readIfSound(ShelfSlot slot) {
        try {
            return read(slot);
        } catch (CorruptFileException _) {
            return null;
        }
    }

    private void passGap(ByteBuffer step, int from, int to) throws IOException {
        if (from < to) {
            if (!step.slice(from, to - from).equals(ByteBuffer.wrap(ZEROS, 0, to - from))) {
                write(readEnd, ZEROS, to - from);
            }
            free(readEnd, to - from);
            pass(to - from);
        }
    }

    private void pass(int bytes) {
        readEnd += bytes;
        unreadBytes -= bytes;
    }

    private synchronized void giveUpUnread() throws IOException {
        if (unreadBytes > 0 && end < readEnd + unreadBytes + ShelfSlot.UNIT_BYTES) {
            file().truncate(readEnd);
            end = readEnd;
            unreadBytes = 0;
        }
        // New slots lie behind them.
        while (unreadBytes > 0) {
            int bytes = (int) Math.min(STEP_BYTES, unreadBytes);
            write(readEnd, ZEROS, bytes);
            pass(bytes);
        }
    }

    /** Purged rows must leave the disk. */
    private void wipe(ShelfSlot slot) {
        try {
            write(slot.position(), new byte[slot.bytes()], slot.bytes());
        } catch (IOException e) {
            LOG.warn("A small table in {} can't be erased until its room is used again: {}", path, e.toString());
        }
        free(slot.position(), slot.bytes());
    }

    /** Gaps that touch become one. */
    private synchronized void free(long position, long bytes) {
        Map.Entry<Long, Gap> before = gapsByPosition.lowerEntry(position);
        long earlierBytes =
                before != null && before.getKey() + before.getValue().bytes() == position
                        ? removeGap(before.getKey())
                        : 0;
        Gap gap = new Gap(earlierBytes + bytes + removeGap(position + bytes), position - earlierBytes);
        gaps.add(gap);
        gapsByPosition.put(gap.position(), gap);
    }

    /** Returns its bytes, or 0 if none starts there. */
    private long removeGap(long position) {
        Gap gap = gapsByPosition.remove(position);
        return gap != null && gaps.remove(gap) ? gap.bytes() : 0;
    }

    private void write(long position, byte[] bytes, int length) throws IOException {
        for (int from = 0; from < length; from += STEP_BYTES) {
            Disk.write(file(), position + from, ByteBuffer.wrap(bytes, from, Math.min(STEP_BYTES, length - from)));
        }
    }

    /** In the smallest gap that fits. */
    private synchronized ShelfSlot reserve(int length) {
        int bytes = ShelfSlot.bytesFor(length);
        Gap gap = gaps.ceiling(new Gap(bytes, 0));
        if (gap == null) {
            end += bytes;
            return new ShelfSlot(end - bytes, length);
        }
        removeGap(gap.position());
        if (gap.bytes() > bytes) {
            free(gap.position() + bytes, gap.bytes() - bytes);
        }
        return new ShelfSlot(gap.position(), length);
    }

    private synchronized FileChannel file() throws IOException {
        if (file == null) {
            file = FileChannel.open(path, CREATE, READ, WRITE);
        }
        return file;
    }
}
