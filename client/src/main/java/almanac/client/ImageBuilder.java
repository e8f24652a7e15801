package almanac.client;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table's next {@link LocalImage} from the records that arrive: all of its rows, or those that changed since an image. It sorts
 * them by segment as they come, so a table never takes much more than its final size. Not thread-safe.
 */
final class ImageBuilder {
    /** A changed row has its segment made anew, and the array of segments copied. */
    private static final int SEGMENT_BYTES = 4 << 10;

    private static final int MOST_SEGMENTS = 1 << 15;
    private static final int MOST_GROWTH = 4;

    /** Tenants choose their keys, so they mustn't know which collide. */
    private static final SecureRandom SEEDS = new SecureRandom();

    /** Records that lie end to end. It grows in small steps, since all of it counts. */
    private static final class Pending {
        byte[] bytes;
        int length;

        Pending(int capacity) {
            bytes = new byte[capacity];
        }

        /** Returns by how much it has grown. */
        int add(byte[] source, int from, int count) {
            int before = bytes.length;
            if (count > before - length) {
                bytes = Arrays.copyOf(bytes, length + count + length / 8);
            }
            System.arraycopy(source, from, bytes, length, count);
            length += count;
            return bytes.length - before;
        }
    }

    /** The segments that differ from those of the image that it began with. */
    final BitSet touched = new BitSet();

    private final @Nullable LocalImage before;
    private final long seed;
    private final @Nullable Pending[] rows;
    private final int firstCapacity;
    private @Nullable Pending @Nullable [] deleted;
    private LocalShape shape;
    private long heldBytes;

    private ImageBuilder(@Nullable LocalImage before, LocalShape shape, long seed, int segments, int firstCapacity) {
        this.before = before;
        this.shape = shape;
        this.seed = seed;
        this.rows = new Pending[segments];
        this.firstCapacity = firstCapacity;
        this.heldBytes = before == null ? LocalImage.overheadOf(shape, segments) : 0;
    }

    /** For all the rows of a table that has about so many bytes, and seldom more. */
    static ImageBuilder ofWhole(LocalShape shape, long expectedBytes) {
        int segments = segmentsFor(expectedBytes);
        int capacity = segments == 1 ? 0 : (int) (expectedBytes / segments * 5 / 8);
        return new ImageBuilder(null, shape, SEEDS.nextLong(), segments, capacity);
    }

    static ImageBuilder ofChanges(LocalImage image) {
        return new ImageBuilder(image, image.shape, image.seed, image.segments.length, 0);
    }

    /** Whether a table has grown so much that its segments are slow to change. */
    static boolean needsMoreSegments(LocalImage image) {
        return segmentsFor(image.segmentBytes()) > MOST_GROWTH * image.segments.length;
    }

    /** The same rows in as many segments as suit them. */
    static LocalImage resegmented(LocalImage image) {
        ImageBuilder builder = ofWhole(image.shape, image.segmentBytes());
        for (byte[] segment : image.segments) {
            for (int at = Segment.firstRecord(segment); at < segment.length; at = Segment.endOf(segment, at)) {
                builder.add(builder.rows, segment, at);
            }
        }
        return builder.build(image.version, image.shape);
    }

    boolean isWhole() {
        return before == null;
    }

    /** What it holds, with what {@link #build} will add, beside the image that it began with. */
    long bytes() {
        return heldBytes;
    }

    /** The table's, with the lengths of the ranges that have come. */
    LocalShape shape() {
        return shape;
    }

    /** Takes records as nodes send them. */
    void add(BinaryReader records, boolean areDeleted) {
        if (areDeleted && deleted == null) {
            deleted = new Pending[rows.length];
        }
        @Nullable Pending[] into = areDeleted && deleted != null ? deleted : rows;
        byte[] bytes = records.bytes;
        int end = records.position() + records.remaining();
        for (int at = records.position(); at < end; at = Segment.endOf(bytes, at)) {
            RespCursor.check(Segment.endOf(bytes, at) <= end);
            if (shape.match() == Match.CIDR) {
                addRange(into, bytes, at);
            } else {
                add(into, bytes, at);
            }
        }
    }

    /** @param shared a shape that equals {@link #shape()} */
    LocalImage build(long version, LocalShape shared) {
        byte[][] segments = before == null ? new byte[rows.length][] : before.segments.clone();
        long bytes = before == null ? 0 : before.segmentBytes();
        if (before == null) {
            Arrays.fill(segments, Segment.EMPTY);
            bytes = (long) Segment.EMPTY.length * segments.length;
        }
        for (int index = touched.nextSetBit(0); index >= 0; index = touched.nextSetBit(index + 1)) {
            byte[] next = merged(segments[index], rows[index], deleted == null ? null : deleted[index]);
            bytes += next.length - segments[index].length;
            segments[index] = next;
            rows[index] = null;
        }
        return new LocalImage(version, shared, seed, segments, bytes);
    }

    private void addRange(@Nullable Pending[] into, byte[] bytes, int record) {
        byte[] key = RangeKeys.stored(bytes, Segment.keyAt(bytes, record), Segment.keyLength(bytes, record));
        int cellsAt = Segment.cellsAt(bytes, record);
        int cellBytes = Segment.endOf(bytes, record) - cellsAt;
        BinaryWriter packed = new BinaryWriter(key.length + cellBytes + 32);
        packed.number(key.length);
        packed.number(cellBytes);
        packed.raw(key, 0, key.length);
        packed.raw(bytes, cellsAt, cellBytes);
        shape = shape.withRange(key);
        add(into, packed.array(), 0);
    }

    private void add(@Nullable Pending[] into, byte[] bytes, int record) {
        int index = Segment.indexOf(Segment.hashOfKey(seed, bytes, record), into.length);
        Pending pending = into[index];
        if (pending == null) {
            pending = new Pending(firstCapacity);
            into[index] = pending;
            heldBytes += firstCapacity;
        }
        if (!touched.get(index)) {
            touched.set(index);
            heldBytes += before == null ? 0 : before.segments[index].length;
        }
        heldBytes += pending.add(bytes, record, Segment.endOf(bytes, record) - record);
    }

    private byte[] merged(byte[] old, @Nullable Pending put, @Nullable Pending gone) {
        Pending added = put != null ? put : new Pending(0);
        Pending removed = gone != null ? gone : new Pending(0);
        return Segment.firstRecord(old) == old.length
                ? Segment.of(added.bytes, added.length, seed)
                : Segment.changed(old, added.bytes, added.length, removed.bytes, removed.length, seed);
    }

    private static int segmentsFor(long bytes) {
        return (int) Math.max(1, Math.min(MOST_SEGMENTS, bytes / SEGMENT_BYTES));
    }
}
