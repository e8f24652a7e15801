package almanac.server.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import almanac.server.disk.PageCache;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of small objects, written in groups with one sync each. A record is {@code magic and version | state |
 * checksum | start of its group | name's length | name | sealed object}. The checksum covers the record's position and
 * a random salt from the file's name, so content that imitates a record is never taken for one.
 *
 * <p>A group that has been synced is followed by the next, or else by an <em>end mark</em>. Only one with neither can be torn.
 */
final class LogFile {
    private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{8}\\.log");
    private static final int MAGIC_AND_VERSION = 0x414c5201;
    private static final long END_MAGIC_AND_VERSION = 0x414c4501;
    private static final int STATE_AT = 4;
    private static final int CHECKSUM_AT = 5;
    private static final int GROUP_AT = 9;
    private static final int NAME_AT = 14;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(1 << 20);
    /**
     * Linux may keep the bytes of one write in one page of its cache. Each group that lands there is then counted as a write of the
     * whole page, and on some file systems is one.
     */
    private static final int PAGE_BYTES = 32 << 10;

    private static final byte LIVE = 0;
    private static final byte DELETED = (byte) 0xd5;

    /** More than a group, the zeros after it and one of the kernel's largest pages together. */
    private static final int TAIL_BYTES = 8 << 20;

    private static final int SECTOR_BYTES = 4096;

    /** Bytes that are to be zeroed, and the record whose content they are, if that has a header. */
    private record Remains(int from, int to, Stored.@Nullable InLog record) {}

    /** @param gaps the bytes in and behind those sectors that belong to no record which is known */
    private record Unread(BitSet sectors, List<Remains> gaps) {
        static final Unread NONE = new Unread(new BitSet(), List.of());
    }

    interface Reopening {
        FileChannel open(Path file) throws IOException;
    }

    static final Reopening FROM_DISK = file -> FileChannel.open(file, READ, WRITE);

    private final Path path;
    private final FileChannel channel;
    private final long number;
    private final int salt;
    private final AtomicLong liveBytes = new AtomicLong();
    private final Queue<Remains> unwiped = new ConcurrentLinkedQueue<>();
    private int dueForWiping;
    private int zeroedTo;
    private volatile int size;
    private volatile boolean finished;
    private volatile boolean isCondemned;
    /** They may hide records that this run doesn't know of. The disk may give them yet, so the file stays. Replaced, and never changed. */
    private volatile Unread unread = Unread.NONE;
    /** While there are unread sectors, the positions of the live records that have been found. */
    private final Set<Integer> found = new HashSet<>();

    LogFile(Path path, FileChannel channel) {
        String name = path.getFileName().toString();
        this.path = path;
        this.channel = channel;
        this.number = HexFormat.fromHexDigitsToLong(name, 0, 16);
        this.salt = HexFormat.fromHexDigits(name, 17, 25);
    }

    static boolean isLog(Path path) {
        return NAME.matcher(path.getFileName().toString()).matches();
    }

    static LogFile create(Path folder, long number) throws IOException {
        Path path = folder.resolve("%016x-%08x.log".formatted(number, new SecureRandom().nextInt()));
        return new LogFile(path, FileChannel.open(path, CREATE_NEW, READ, WRITE));
    }

    /** A file from an earlier run. Nothing more is appended to it. */
    static LogFile open(Path path, Reopening reopening) throws IOException {
        LogFile file = new LogFile(path, reopening.open(path));
        try {
            file.channel.force(false);
            file.size = Math.toIntExact(file.channel.size());
            // Only the last group's sync can have failed, and no later sync writes it again.
            PageCache.forget(path, Math.max(0, file.size - TAIL_BYTES));
        } catch (IOException e) {
            file.channel.close();
            throw e;
        }
        file.finished = true;
        return file;
    }

    static int recordBytes(Seal seal) {
        return NAME_AT + seal.name().length() + seal.sealedBytes();
    }

    static int sealedAt(Stored.InLog record) {
        return record.position() + NAME_AT + record.seal().name().length();
    }

    /** Adds a record to a group that {@link #append} will write next. */
    Stored.InLog encode(Seal seal, ByteBuffer sealed, ByteBuffer group) {
        int start = group.position();
        byte[] name = seal.name().getBytes(US_ASCII);
        group.putInt(MAGIC_AND_VERSION).put(LIVE).putInt(0).putInt(size);
        group.put((byte) name.length).put(name).put(sealed.duplicate());
        group.putInt(start + CHECKSUM_AT, checksum(group, start, name.length, size + start));
        return new Stored.InLog(seal, this, size + start);
    }

    /**
     * The file grows by zeros ahead of the records. A sync into blocks that exist writes no metadata, so it queues at
     * the disk half as often. The zeros never take of the disk's reserve.
     */
    void append(ByteBuffer group, DiskSpace space) throws IOException {
        int start = size;
        size = start + group.remaining();
        try {
            Disk.write(channel, start, group);
            // A file that gets little is given little.
            int ahead = Math.min(size, ZEROS.capacity());
            if (size > zeroedTo && space.tryClaim(ahead, Purpose.BULK_PUT)) {
                try {
                    for (int at = 0; at < ahead; at += PAGE_BYTES) {
                        Disk.write(channel, size + at, ZEROS.slice(0, Math.min(PAGE_BYTES, ahead - at)));
                    }
                } finally {
                    space.settle(ahead);
                }
                zeroedTo = size + ahead;
            }
            channel.force(false);
        } catch (IOException e) {
            // Or its records could be read from memory as if they were saved, and no deletion would wipe them.
            size = start;
            try {
                channel.truncate(start);
            } catch (IOException also) {
                e.addSuppressed(also);
            }
            throw e;
        }
    }

    /**
     * Notes that all groups so far are synced. The mark needs no sync of its own: if it doesn't reach the disk, the next start
     * finds the group whole, and writes it again.
     */
    void markEnd() {
        try {
            if (size > 0) {
                Disk.write(channel, size, ByteBuffer.allocate(Long.BYTES).putLong(0, endMarkAt(size)));
            }
        } catch (IOException e) {
            LOG.debug("{} stays without an end mark", path, e);
        }
    }

    /** The live records of a file that was just opened. What is left of deleted and torn ones is wiped later. */
    List<Stored.InLog> recover() throws IOException {
        List<Stored.InLog> live = scan(unwiped::add, left -> unread = left, this::markEnd);
        // No read of them can be under way, and a node that restarts often would never get to a second round.
        dueForWiping = unwiped.size();
        if (isPartlyUnknown()) {
            live.forEach(record -> found.add(record.position()));
        }
        return live;
    }

    /** Hands on the live records that were hidden by sectors which the disk now gives. One thread. */
    void recoverHidden(Consumer<Stored.InLog> publish) throws IOException {
        if (unread.sectors().stream().anyMatch(this::canRead)) {
            AtomicReference<Unread> stillUnread = new AtomicReference<>(Unread.NONE);
            for (Stored.InLog record : scan(unwiped::add, stillUnread::set, this::markEnd)) {
                if (found.add(record.position())) {
                    publish.accept(record);
                }
            }
            // Only now may the file be taken for dead.
            unread = requireNonNull(stillUnread.get());
        }
    }

    /**
     * The live records. Damage costs only the records whose headers it hits. A bad record in a last group without an end mark
     * is a torn write and is left out; any other was synced, so it stays known and is reported as corrupt when it is read.
     */
    List<Stored.InLog> scan() throws IOException {
        return scan(_ -> {}, _ -> {}, () -> {});
    }

    private List<Stored.InLog> scan(Consumer<Remains> toWipe, Consumer<Unread> onBadSectors, Runnable onMissingMark)
            throws IOException {
        ByteBuffer bytes;
        try {
            bytes = Disk.readOrCorrupt(channel, 0, size);
        } catch (CorruptFileException _) {
            return salvage(toWipe, onBadSectors);
        }
        List<Stored.InLog> records = decodeAll(bytes);
        int lastGroup = lastGroup(bytes, records);
        int syncedTo = syncedTo(bytes, records);
        boolean isTorn = false;
        List<Stored.InLog> live = new ArrayList<>();
        List<Remains> remains = new ArrayList<>();
        int expected = 0;
        for (Stored.InLog record : records) {
            int position = record.position();
            if (position != expected) {
                LOG.warn(
                        "{} is damaged from byte {} to {}; a peer must supply what was there",
                        path,
                        expected,
                        position);
                remains.add(new Remains(Math.max(expected, lastGroup), position, null));
            }
            if (bytes.get(position + STATE_AT) == DELETED) {
                remains.add(contentOf(record));
            } else if (position >= syncedTo && !isWhole(bytes, record)) {
                isTorn = true;
                remains.add(contentOf(record));
            } else {
                live.add(record);
            }
            expected = position + recordBytes(record.seal());
        }
        // The place of the end mark holds no content, even in a torn record.
        remains.add(new Remains(expected + Long.BYTES, size, null));
        remains.stream().filter(left -> !isZero(bytes, left)).forEach(toWipe);
        // The zeros ahead were not counted as used while the file was written, so they aren't now.
        size = Math.min(size, expected);
        if (!isTorn && size == expected && !hasEndMarkAt(bytes, size)) {
            onMissingMark.run();
        }
        return live;
    }

    /** The records whose headers can be read. One that touches a bad sector is never taken for torn. */
    private List<Stored.InLog> salvage(Consumer<Remains> toWipe, Consumer<Unread> onBadSectors) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(size);
        BitSet badSectors = new BitSet();
        for (int at = 0; at < size; at += SECTOR_BYTES) {
            try {
                bytes.put(at, readSector(at / SECTOR_BYTES).array());
            } catch (CorruptFileException e) {
                badSectors.set(at / SECTOR_BYTES);
                if (badSectors.cardinality() > Math.max(1, size / SECTOR_BYTES / 2)) {
                    throw new IOException("most of " + path + " is unreadable: " + e.getMessage(), e);
                }
            }
        }
        LOG.warn("{} has {} unreadable sectors; a peer must supply what was there", path, badSectors.cardinality());
        List<Stored.InLog> live = new ArrayList<>();
        List<Stored.InLog> records = decodeAll(bytes);
        onBadSectors.accept(new Unread(badSectors, gapsAmong(records, bytes, badSectors)));
        int syncedTo = syncedTo(bytes, records);
        for (Stored.InLog record : records) {
            int position = record.position();
            int end = position + recordBytes(record.seal());
            boolean wasRead = badSectors
                    .get(position / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES))
                    .isEmpty();
            if (bytes.get(position + STATE_AT) == DELETED
                    || (wasRead && position >= syncedTo && !isWhole(bytes, record))) {
                toWipe.accept(contentOf(record));
            } else {
                live.add(record);
            }
        }
        return live;
    }

    private List<Remains> gapsAmong(List<Stored.InLog> records, ByteBuffer bytes, BitSet badSectors) {
        List<Remains> gaps = new ArrayList<>();
        int expected = 0;
        for (Stored.InLog record : records) {
            gaps.add(new Remains(expected, record.position(), null));
            expected = record.position() + recordBytes(record.seal());
        }
        if (!hasEndMarkAt(bytes, expected)) {
            gaps.add(new Remains(expected, size, null));
        }
        gaps.removeIf(gap -> gap.from() >= gap.to()
                || badSectors
                        .get(gap.from() / SECTOR_BYTES, Math.ceilDiv(gap.to(), SECTOR_BYTES))
                        .isEmpty());
        return gaps;
    }

    /** Whether it may hold content that no deletion can reach. */
    boolean hidesContent() {
        return !unread.gaps().isEmpty();
    }

    /**
     * Zeroes what the bad sectors hide, so that those records are lost even if the errors pass. The rest is moved, and the
     * file goes. For the thread of {@link #recoverHidden}.
     */
    void giveUpHidden() throws IOException {
        Unread given = unread;
        try (FileChannel own = FileChannel.open(path, WRITE)) {
            for (Remains gap : given.gaps()) {
                for (int at = gap.from(), end; at < gap.to(); at = end) {
                    end = Math.min(gap.to(), (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
                    try {
                        Disk.write(own, at, ZEROS.slice(0, end - at));
                    } catch (IOException e) {
                        if (!given.sectors().get(at / SECTOR_BYTES)) {
                            throw e;
                        }
                    }
                }
            }
            own.force(false);
        }
        isCondemned = true;
        unread = Unread.NONE;
    }

    String name() {
        return path.getFileName().toString();
    }

    private ByteBuffer readSector(int sector) {
        int at = sector * SECTOR_BYTES;
        return Disk.readOrCorrupt(channel, at, Math.min(SECTOR_BYTES, size - at));
    }

    private boolean canRead(int sector) {
        try {
            readSector(sector);
            return true;
        } catch (CorruptFileException _) {
            return false;
        }
    }

    /** Written in place, so it works on a full disk. Not synced: a power cut may bring the object back. */
    void markDeleted(Stored.InLog record) throws IOException {
        unwiped.add(contentOf(record));
        mark(channel, record);
    }

    /**
     * Zeroes the content of the records that were deleted before the last call, so that none stays on the disk for as long as
     * its neighbours live. A failure is thrown once the rest is done, and the next call tries again. One thread.
     */
    void wipeDeleted() throws IOException {
        wipeDeleted(file -> FileChannel.open(file, WRITE));
    }

    void wipeDeleted(Reopening reopening) throws IOException {
        List<Remains> due = unwiped.stream().limit(dueForWiping).toList();
        Map<Remains, IOException> failures = new LinkedHashMap<>();
        if (!due.isEmpty()) {
            // Linux reports a failed write once for each open file, and the writer must get its own report.
            try (FileChannel own = reopening.open(path)) {
                for (Remains remains : due) {
                    try {
                        if (remains.record() != null) {
                            mark(own, remains.record());
                        }
                    } catch (IOException e) {
                        failures.put(remains, e);
                    }
                }
                // Or a power cut could leave a live record without its content.
                own.force(false);
                for (Remains remains : due) {
                    if (!failures.containsKey(remains)) {
                        zero(own, remains, e -> failures.put(remains, e));
                    }
                }
                own.force(false);
            } catch (IOException e) {
                isCondemned = true;
                throw e;
            }
            due.forEach(_ -> unwiped.remove());
            unwiped.addAll(failures.keySet());
        }
        dueForWiping = unwiped.size();
        if (!failures.isEmpty()) {
            // What can't be wiped must go with the whole file.
            isCondemned = true;
            throw failures.values().iterator().next();
        }
    }

    /** Parts of sectors are written by themselves: on a bad one that fails, and must not spare the rest. */
    private static void zero(FileChannel channel, Remains remains, Consumer<IOException> onFailure) {
        for (int at = remains.from(), end; at < remains.to(); at = end) {
            int whole = (remains.to() - at) / SECTOR_BYTES * SECTOR_BYTES;
            end = at % SECTOR_BYTES == 0 && whole > 0
                    ? at + Math.min(whole, ZEROS.capacity())
                    : Math.min(remains.to(), (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
            try {
                Disk.write(channel, at, ZEROS.slice(0, end - at));
            } catch (IOException e) {
                onFailure.accept(e);
            }
        }
    }

    void countLive(long bytes) {
        liveBytes.addAndGet(bytes);
    }

    void finish() {
        finished = true;
    }

    /** Whether it holds deleted bytes that go only with the file. */
    boolean isCondemned() {
        return isCondemned;
    }

    boolean isPartlyUnknown() {
        return !unread.sectors().isEmpty();
    }

    boolean isDead() {
        return finished && !isPartlyUnknown() && liveBytes.get() == 0;
    }

    boolean isSparse() {
        return finished && !isPartlyUnknown() && (isCondemned || liveBytes.get() < size / 4);
    }

    FileChannel channel() {
        return channel;
    }

    long number() {
        return number;
    }

    int size() {
        return size;
    }

    void delete(Trash trash) throws IOException {
        channel.close();
        trash.deleteOrRetry(path);
    }

    private static void mark(FileChannel channel, Stored.InLog record) throws IOException {
        Disk.write(channel, record.position() + STATE_AT, ByteBuffer.wrap(new byte[] {DELETED}));
    }

    private Remains contentOf(Stored.InLog record) {
        int start = sealedAt(record);
        return new Remains(
                start + Seal.HEADER_BYTES, Math.min(size, start + record.seal().sealedBytes()), record);
    }

    private static int lastGroup(ByteBuffer bytes, List<Stored.InLog> records) {
        return records.isEmpty() ? 0 : bytes.getInt(records.getLast().position() + GROUP_AT);
    }

    /** The mark is searched for, since the headers just before it may be damaged. */
    private int syncedTo(ByteBuffer bytes, List<Stored.InLog> records) {
        int lastGroup = lastGroup(bytes, records);
        return IntStream.range(lastGroup, bytes.limit())
                .filter(at -> hasEndMarkAt(bytes, at))
                .findFirst()
                .orElse(lastGroup);
    }

    private boolean hasEndMarkAt(ByteBuffer bytes, int position) {
        return position + Long.BYTES <= bytes.limit() && bytes.getLong(position) == endMarkAt(position);
    }

    private long endMarkAt(int position) {
        return END_MAGIC_AND_VERSION << 32 | Integer.toUnsignedLong(salt + position);
    }

    private static boolean isZero(ByteBuffer bytes, Remains remains) {
        return IntStream.range(remains.from(), remains.to()).allMatch(at -> bytes.get(at) == 0);
    }

    /** Every record whose header is sound. */
    private List<Stored.InLog> decodeAll(ByteBuffer bytes) throws IOException {
        List<Stored.InLog> records = new ArrayList<>();
        for (int position = 0; position + NAME_AT < size; ) {
            Stored.InLog record = decode(bytes, position);
            if (record == null) {
                position++;
            } else {
                records.add(record);
                position += recordBytes(record.seal());
            }
        }
        return records;
    }

    private Stored.@Nullable InLog decode(ByteBuffer bytes, int position) throws IOException {
        int nameLength = Byte.toUnsignedInt(bytes.get(position + NAME_AT - 1));
        int sealedAt = position + NAME_AT + nameLength;
        if (bytes.getInt(position) != MAGIC_AND_VERSION
                || sealedAt + Seal.HEADER_BYTES > size
                || bytes.getInt(position + CHECKSUM_AT) != checksum(bytes, position, nameLength, position)) {
            return null;
        }
        String name =
                US_ASCII.decode(bytes.slice(position + NAME_AT, nameLength)).toString();
        Seal seal = Seal.read(name, header -> header.put(bytes.slice(sealedAt, Seal.HEADER_BYTES)));
        return new Stored.InLog(seal, this, position);
    }

    private int checksum(ByteBuffer bytes, int start, int nameLength, int position) {
        int covered = NAME_AT - GROUP_AT + nameLength + Seal.HEADER_BYTES;
        return Seal.checksum(bytes.slice(start + GROUP_AT, covered)) ^ salt + position;
    }

    private boolean isWhole(ByteBuffer bytes, Stored.InLog record) {
        int start = sealedAt(record);
        try {
            Seal.verified(
                    record.seal().name(),
                    bytes.slice(start, Math.min(record.seal().sealedBytes(), size - start)));
            return true;
        } catch (CorruptFileException torn) {
            return false;
        }
    }
}
