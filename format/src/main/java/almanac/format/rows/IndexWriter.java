package almanac.format.rows;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.LittleEndian;
import almanac.format.bytes.Output;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file of a {@link RowSet}'s index, a partition at a time. A key with several rows gets one slot, and is listed
 * among the duplicates.
 */
public final class IndexWriter {
    /** One row file's hashes, and what they wrote. */
    public record Hashes(RowHashes hashes, MemorySegment written) {}

    /** The keys that share the bits of a hash that are known, as far as their rows have been read. */
    private static final class Collision {
        final Map<Key, Duplicate> rows = new HashMap<>(2);
        long lastPosition = -1;
    }

    private static final int KEPT_BYTES = 4 << 20;

    private final int keptBytes;
    private final IndexLayout layout;
    private final KeyHash hash;
    private final List<Hashes> sources;
    private final byte[] lines;

    /** For each line, a Bloom filter of the hashes that start there. Only one that passes it is looked for among the slots. */
    private final long[] filters;

    private final Map<Long, Collision> collisions = new HashMap<>();
    private final Map<Key, Duplicate> duplicates = new TreeMap<>();
    private byte[] pairs = new byte[0];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping loads.
    private int loaded;

    public IndexWriter(IndexLayout layout, KeyHash hash, List<Hashes> sources) {
        this(layout, hash, sources, KEPT_BYTES);
    }

    IndexWriter(IndexLayout layout, KeyHash hash, List<Hashes> sources, int keptBytes) {
        this.keptBytes = keptBytes;
        this.layout = layout;
        this.hash = hash;
        this.sources = sources;
        lines = new byte[layout.lines * IndexLayout.LINE_BYTES];

        filters = new long[layout.lines];
    }

    /** The duplicates follow all the lines. Those that are too many to keep until then are found a second time. */
    public void write(int file, Output output) {
        List<byte[]> lists = new ArrayList<>();
        List<Slice> partitions = new Slice(layout.fileBits, file).split(layout.partitionBits);
        long listBytes = 0;
        for (Slice partition : partitions) {
            byte[] list = index(partition);
            for (int line = 0, at = 0; line < layout.lines; line++, at += IndexLayout.LINE_BYTES) {
                LittleEndian.INTS.set(
                        lines, at + IndexLayout.CHECKED_BYTES, layout.check(partition.index(), line, lines, at));
            }
            output.write(lines, lines.length);
            listBytes += list.length;
            if (listBytes <= keptBytes) {
                lists.add(list);
            }
        }
        for (int number = 0; number < partitions.size(); number++) {
            byte[] list = number < lists.size() ? lists.get(number) : index(partitions.get(number));
            output.write(list, list.length);
        }
    }

    /** Fills the lines, and returns the list of duplicates. */
    private byte[] index(Slice partition) {
        Arrays.fill(lines, (byte) 0);
        Arrays.fill(filters, 0);
        Encoder out = new Encoder().skip(2 * Integer.BYTES);
        for (Slice bucket : partition.split(RowHashes.BUCKET_BITS)) {
            addBucket(bucket.index());
            // A key's rows are all in one bucket, and as objects they take many times their bytes.
            duplicates.forEach((key, rows) -> Records.write(key.bytes(), rows.encode(), out));
            duplicates.clear();
            collisions.clear();
        }
        return sealed(out);
    }

    private void addBucket(int bucket) {
        // Each file has a small piece, so their cache misses are made to overlap.
        for (Hashes source : sources) {
            loaded += source.hashes().prefetch(source.written(), bucket);
        }
        for (int file = 0; file < sources.size(); file++) {
            Hashes source = sources.get(file);
            int count = source.hashes().count(bucket);
            pairs = pairs.length >= Long.BYTES * count ? pairs : new byte[2 * Long.BYTES * count];
            source.hashes().read(source.written(), bucket, pairs);
            addPairs((long) bucket << (Long.SIZE - RowHashes.BUCKET_BITS), count, layout.starts[file]);
        }
    }

    private void addPairs(long top, int count, long firstPosition) {
        for (int index = 0; index < count; index++) {
            long pair = (long) LittleEndian.LONGS.get(pairs, Long.BYTES * index);
            long known = top | (pair & RowHashes.HASH_MASK) >>> RowHashes.BUCKET_BITS;
            long position = firstPosition + (pair & ~RowHashes.HASH_MASK);
            int line = layout.line(known);
            long bits = 1L << (known >>> 20) | 1L << (known >>> 26) | 1L << (known >>> 32);
            long filter = filters[line];
            filters[line] = filter | bits;
            if ((bits & ~filter) != 0 || needsSlot(known, position, line)) {
                fill(line, IndexLayout.tag(known), position);
            }
        }
    }

    /** Until a line gets its check, the number of its filled slots is in that place. */
    private void fill(int line, int tag, long position) {
        byte[] bytes = lines;
        int at = line * IndexLayout.LINE_BYTES;
        while (bytes[at + IndexLayout.CHECKED_BYTES] == layout.slots) {
            at = after(at);
        }
        int slot = bytes[at + IndexLayout.CHECKED_BYTES]++;
        bytes[at + slot] = (byte) tag;
        int start = at + layout.positionEnd(slot) - layout.positionBytes;
        LittleEndian.INTS.set(bytes, start, (int) position);
        if (layout.positionBytes > Integer.BYTES) {
            bytes[start + Integer.BYTES] = (byte) (position >>> Integer.SIZE);
        }
    }

    /** False if each row of that group with these bits has a key that was there before. */
    private boolean needsSlot(long known, long position, int line) {
        Collision collision = collisions.isEmpty() ? null : collisions.get(known);
        if (collision == null) {
            collision = firstOf(known, position, line);
            if (collision == null) {
                return true;
            }
            collisions.put(known, collision);
        }
        return position != collision.lastPosition && read(known, position, collision);
    }

    /**
     * Reads the first group that has rows with these bits, if a slot leads to it. Such rows come in the order of their positions, but
     * the slot of another hash with the same tag may lead to any group, and so to a later one of them.
     */
    private @Nullable Collision firstOf(long known, long position, int line) {
        boolean leadsToOwnGroup = false;
        for (int at = line * IndexLayout.LINE_BYTES; ; at = after(at)) {
            int same = layout.matches(
                    (long) LittleEndian.LONGS.get(lines, at),
                    (long) LittleEndian.LONGS.get(lines, at + Long.BYTES),
                    IndexLayout.tag(known));
            for (; same != 0; same &= same - 1) {
                long slotPosition = positionAt(at, Integer.numberOfTrailingZeros(same));
                Collision earlier = slotPosition < position ? collisionIn(known, slotPosition) : null;
                if (earlier != null) {
                    return earlier;
                }
                leadsToOwnGroup |= slotPosition == position;
            }
            if (lines[at + IndexLayout.CHECKED_BYTES] < layout.slots) {
                return leadsToOwnGroup ? collisionIn(known, position) : null;
            }
        }
    }

    private int after(int lineOffset) {
        return lineOffset + IndexLayout.LINE_BYTES == lines.length ? 0 : lineOffset + IndexLayout.LINE_BYTES;
    }

    private long positionAt(int at, int slot) {
        return layout.position((long) LittleEndian.LONGS.get(lines, at + layout.positionEnd(slot) - Long.BYTES));
    }

    /** Null if the group has no row with these bits. */
    private @Nullable Collision collisionIn(long known, long position) {
        Collision collision = new Collision();
        return read(known, position, collision) ? collision : null;
    }

    /** Reads the rows of a group that have these bits, and returns whether any has a new key. */
    private boolean read(long known, long position, Collision collision) {
        int file = layout.fileOf(position);
        int offset = layout.offsetOf(position, file);
        boolean hasNewKey = false;
        for (RowGroups.Cursor at = layout.groups[file].from(offset); at.next() && at.offset() == offset; ) {
            long full = at.record().hash(hash);
            if ((full ^ known) >>> (RowHashes.POSITION_BITS - RowHashes.BUCKET_BITS) == 0) {
                Key key = new Key(full, at.record().key());
                byte[] cells = at.record().value();
                Duplicate before = collision.rows.get(key);
                Duplicate rows = before == null ? Duplicate.of(cells) : before.and(cells);
                collision.rows.put(key, rows);
                hasNewKey |= before == null;
                if (before != null) {
                    duplicates.put(key, rows);
                }
                collision.lastPosition = position;
            }
        }
        return hasNewKey;
    }

    private static byte[] sealed(Encoder out) {
        byte[] list = out.toBytes();
        LittleEndian.INTS.set(list, 0, list.length - 2 * Integer.BYTES);
        LittleEndian.INTS.set(list, Integer.BYTES, IndexedRows.checkOfDuplicates(list));
        return list;
    }
}
