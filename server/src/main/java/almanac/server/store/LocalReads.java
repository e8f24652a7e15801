package almanac.server.store;

import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import almanac.server.disk.PageCache;
import almanac.server.disk.Seal;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verified reads of this node's objects. It remembers which ones failed, for repair to replace. All calls block. */
final class LocalReads {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReads.class);
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    /** Others give data up when told that it is corrupt, so a disk's error must outlast this many rounds to count as that. */
    static final int ROUNDS_OF_DOUBT = 60;

    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(16 * Seal.BLOCK_BYTES));

    private interface Reading {
        Wire.Answer from(Seal seal, FileChannel channel, long start) throws IOException;
    }

    private final Catalog catalog;
    private final UnpackedReads unpacked;
    private final Map<String, Stored> corrupt = new ConcurrentHashMap<>();
    /** Those of the corrupt ones for which the disk gave errors, and for how many rounds that has gone on. */
    private final Map<Stored, Long> unreadable = new ConcurrentHashMap<>();

    private final AtomicLong corruptFound = new AtomicLong();

    LocalReads(Catalog catalog) {
        this.catalog = catalog;
        this.unpacked = new UnpackedReads(catalog, this);
    }

    Wire.Answer range(Wire.Range range) {
        if (range.plainOffset() >= 0) {
            return unpacked.range(range.name(), range.plainOffset(), range.length());
        }
        return read(range.name(), (seal, channel, start) -> {
            if (range.offset() == Wire.Range.SEALED && seal.length() <= Stored.MAX_SMALL_BYTES) {
                ByteBuffer sealed = Disk.read(channel, start, seal.sealedBytes());
                Seal.verified(seal.name(), sealed);
                return new Wire.Answer(Wire.Found.YES, sealed);
            }
            if (range.offset() < 0 || range.length() > seal.length() - range.offset()) {
                return new Wire.Answer(Wire.Found.OUTSIDE, NOTHING);
            }
            if (range.offset() + range.length() == seal.length() && isSuspectFile(seal.name())) {
                readWhole(seal.name(), channel, start, _ -> {});
                corrupt.remove(seal.name());
            }
            int first = range.offset() / Seal.BLOCK_BYTES;
            int count = Math.ceilDiv(range.offset() + range.length(), Seal.BLOCK_BYTES) - first;
            int from = first * Seal.BLOCK_BYTES;
            int length = Math.min(count * Seal.BLOCK_BYTES, seal.length() - from);
            ByteBuffer scratch = SCRATCH.get();
            boolean small = length <= scratch.capacity();
            ByteBuffer blocks = small ? scratch.clear().limit(length) : ByteBuffer.allocate(length);
            Disk.from(channel, start + seal.prefixBytes() + from).fill(blocks);
            seal.verify(first, Disk.read(channel, start + Seal.HEADER_BYTES + 4L * first, 4 * count), blocks.flip());
            ByteBuffer wanted = blocks.slice(range.offset() - from, range.length());
            return new Wire.Answer(
                    Wire.Found.YES,
                    small ? ByteBuffer.allocate(range.length()).put(wanted).flip() : wanted);
        });
    }

    /** Checks a whole object, telling {@code pace} the size of each piece. Returns its length, or -1 unless it is here and sound. */
    int verify(String name, IntConsumer pace) {
        // A failure that another read reports meanwhile is newer than what this one has seen.
        boolean suspected = corrupt.containsKey(name);
        int[] length = {-1};
        read(name, (seal, channel, start) -> {
            length[0] = readWhole(name, channel, start, pace);
            if (suspected) {
                corrupt.remove(name);
            }
            return new Wire.Answer(Wire.Found.YES, NOTHING);
        });
        return length[0];
    }

    /**
     * One round of finding out whether the disk's errors pass. After the rounds of doubt it looks less often. They start over
     * while another file can't be read either, since the fault then lies with the whole disk or this process, and not in the objects.
     */
    void rereadUnreadable(Path another) {
        if (!unreadable.isEmpty() && !diskAnswersFor(another)) {
            unreadable.replaceAll((_, _) -> 0L);
            return;
        }
        unreadable.forEach((stored, rounds) -> {
            if (catalog.isCurrent(stored) && (rounds < ROUNDS_OF_DOUBT || rounds % ROUNDS_OF_DOUBT == 0)) {
                verify(stored.seal().name(), _ -> {});
            }
            if (catalog.isCurrent(stored) && isCorrupt(stored)) {
                unreadable.replace(stored, rounds, rounds + 1);
            } else {
                unreadable.remove(stored);
            }
        });
    }

    static boolean diskAnswersFor(Path file) {
        try (FileChannel channel = FileChannel.open(file)) {
            PageCache.writeBack(file);
            PageCache.forget(file, 0);
            Disk.read(channel, 0, 1);
            return true;
        } catch (IOException e) {
            return !mayPass(e);
        }
    }

    /** The objects that failed a read, and have been neither replaced nor deleted since. */
    List<Stored> corrupt() {
        corrupt.values().removeIf(stored -> !catalog.isCurrent(stored));
        return List.copyOf(corrupt.values());
    }

    boolean isCorrupt(Stored stored) {
        return stored.equals(corrupt.get(stored.seal().name()));
    }

    long corruptFound() {
        return corruptFound.get();
    }

    /**
     * A file's last byte is how others ask whether it is sound, so it is given only once the error has proved a passing one.
     * A pack or a segment holds many tables' files, which a bad block elsewhere in it doesn't harm.
     */
    private boolean isSuspectFile(String name) {
        return corrupt.containsKey(name)
                && Stream.of(Address.Kind.values()).map(ObjectNames::prefix).anyMatch(name::startsWith);
    }

    /** Returns its length. */
    private static int readWhole(String name, FileChannel channel, long start, IntConsumer pace) throws IOException {
        SealedReader reader = new SealedReader(name, Disk.from(channel, start));
        reader.readContent((_, piece) -> pace.accept(piece.remaining()));
        return reader.seal().length();
    }

    private Wire.Answer read(String name, Reading reading) {
        for (Stored stored = catalog.find(name); stored != null; stored = catalog.find(name)) {
            try {
                return readPatiently(stored, reading);
            } catch (IOException | CorruptFileException e) {
                // Otherwise it was moved or deleted under the read.
                if (catalog.isCurrent(stored)) {
                    report(stored, e);
                    boolean isAway = e instanceof AccessDeniedException || isFolderAway(stored, e);
                    if (isAway) {
                        // However long that lasts, it says nothing of the bytes.
                        unreadable.put(stored, 0L);
                    }
                    boolean inDoubt =
                            isAway || (mayPass(e) && unreadable.computeIfAbsent(stored, _ -> 0L) < ROUNDS_OF_DOUBT);
                    return new Wire.Answer(inDoubt ? Wire.Found.UNREADABLE : Wire.Found.CORRUPT, NOTHING);
                }
            }
        }
        return new Wire.Answer(Wire.Found.NO, NOTHING);
    }

    /** A file is gone only if its folder is there without it, and not while their volume is unmounted. */
    private static boolean isFolderAway(Stored stored, Exception failure) {
        return failure instanceof NoSuchFileException
                && stored instanceof Stored.InFile file
                && !(Files.isDirectory(file.path().resolveSibling(".")) && Files.notExists(file.path()));
    }

    private Wire.Answer readPatiently(Stored stored, Reading reading) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read(stored, reading);
            } catch (IOException e) {
                if (attempt == Disk.READ_ATTEMPTS || !mayPass(e)) {
                    throw e;
                }
            }
        }
    }

    /** A bad checksum, or a file that is gone or cut short, is the disk's answer. Any other error is the lack of one. */
    private static boolean mayPass(Exception failure) {
        return !(failure instanceof CorruptFileException
                || failure instanceof EOFException
                || failure instanceof NoSuchFileException);
    }

    private Wire.Answer read(Stored stored, Reading reading) throws IOException {
        return switch (stored) {
            case Stored.InLog record ->
                reading.from(record.seal(), record.file().channel(), LogFile.sealedAt(record));
            case Stored.InFile file -> {
                try (FileChannel channel = FileChannel.open(file.path())) {
                    yield reading.from(file.seal().isUnreadable() ? readSeal(file, channel) : file.seal(), channel, 0);
                }
            }
        };
    }

    /** What kept the header from being read at the start may have passed. */
    private Seal readSeal(Stored.InFile file, FileChannel channel) throws IOException {
        Seal seal = Seal.read(file.seal().name(), Disk.from(channel, 0));
        // What is left over has the same file, so nothing is freed.
        catalog.add(new Stored.InFile(seal, file.path()), file::equals);
        return seal;
    }

    private void report(Stored stored, Exception cause) {
        @Nullable Stored known = corrupt.put(stored.seal().name(), stored);
        if (!stored.equals(known)) {
            corruptFound.incrementAndGet();
            LOG.warn(
                    "{} is unreadable, and needs a peer's copy: {}",
                    stored.seal().name(),
                    cause.toString());
        }
    }
}
