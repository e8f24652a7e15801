package almanac.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A few kilobytes of a local table's rows, in one array that never changes: the number of buckets, where each begins, where the last
 * ends, and then the records by bucket. A record is as nodes send it: the key's length, the cells' length, the key and the cells.
 */
final class Segment {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BUCKET_BYTES = 48;

    /** What {@link #find} gives for a key that has no row. */
    static final long NO_CELLS = (long) Rows.ABSENT << Integer.SIZE;

    static final byte[] EMPTY = of(new byte[0], 0, 0);

    private Segment() {}

    /** Its upper half picks the segment, and its lower half the bucket. */
    static long hash(long seed, byte[] bytes, int from, int length) {
        long state = seed ^ length;
        int at = from;
        for (int end = from + length - Long.BYTES; at < end; at += Long.BYTES) {
            state = fold(state ^ (long) BinaryReader.LONGS.get(bytes, at), seed | 1);
        }
        return fold(fold(state ^ lastWord(bytes, from, length), seed | 1), 0x9E3779B97F4A7C15L);
    }

    /** A key's last eight bytes. Shorter keys of one length have the same only if they are equal. */
    private static long lastWord(byte[] bytes, int from, int length) {
        if (length >= Long.BYTES) {
            return (long) BinaryReader.LONGS.get(bytes, from + length - Long.BYTES);
        }
        if (length >= Integer.BYTES) {
            return (long) (int) INTS.get(bytes, from) << Integer.SIZE
                    | Integer.toUnsignedLong((int) INTS.get(bytes, from + length - Integer.BYTES));
        }
        return length == 0
                ? 0
                : (bytes[from] & 0xFF) << 16
                        | (bytes[from + length / 2] & 0xFF) << 8
                        | (bytes[from + length - 1] & 0xFF);
    }

    /** Sorts the records of an array's first bytes, whose keys differ, into buckets. */
    static byte[] of(byte[] records, int length, long seed) {
        return of(records, length, seed, Math.max(1, Math.min(countOf(records, length), length / BUCKET_BYTES)));
    }

    /**
     * A segment with some records put, and the keys of others deleted. It keeps the buckets, so that those without a change are only copied,
     * unless they have become too full or too empty.
     */
    static byte[] changed(byte[] old, byte[] put, int putLength, byte[] deleted, int deletedLength, long seed) {
        int buckets = bucketAt(old, 0);
        byte[] added = of(put, putLength, seed, buckets);
        byte[] removed = of(deleted, deletedLength, seed, buckets);
        int first = firstRecord(old);
        byte[] next = Arrays.copyOf(old, old.length + putLength);
        int free = first;
        int copied = first;
        for (int entry = Integer.BYTES; entry < first - Integer.BYTES; entry += Integer.BYTES) {
            int start = bucketAt(old, entry);
            INTS.set(next, entry, free + start - copied);
            if (bytesIn(added, entry) + bytesIn(removed, entry) > 0) {
                free = copy(old, copied, start, next, free);
                copied = start + bytesIn(old, entry);
                for (int at = start; at < copied; at = endOf(old, at)) {
                    if (!hasKeyOf(added, entry, old, at) && !hasKeyOf(removed, entry, old, at)) {
                        free = copy(old, at, endOf(old, at), next, free);
                    }
                }
                free = copy(added, bucketAt(added, entry), bucketAt(added, entry + Integer.BYTES), next, free);
            }
        }
        free = copy(old, copied, old.length, next, free);
        INTS.set(next, first - Integer.BYTES, free);
        int length = free - first;
        return length < buckets * (BUCKET_BYTES * 2 / 3) || length > buckets * (BUCKET_BYTES * 3 / 2)
                ? of(Arrays.copyOfRange(next, first, free), length, seed)
                : Arrays.copyOf(next, free);
    }

    private static int bytesIn(byte[] segment, int entry) {
        return bucketAt(segment, entry + Integer.BYTES) - bucketAt(segment, entry);
    }

    private static boolean hasKeyOf(byte[] segment, int entry, byte[] other, int record) {
        return find(segment, entry, other, keyAt(other, record), keyLength(other, record)) != NO_CELLS;
    }

    /** Returns where the copy ends. */
    private static int copy(byte[] source, int from, int to, byte[] target, int at) {
        System.arraycopy(source, from, target, at, to - from);
        return at + to - from;
    }

    private static int countOf(byte[] records, int length) {
        int count = 0;
        for (int at = 0; at < length; at = endOf(records, at)) {
            count++;
        }
        return count;
    }

    private static byte[] of(byte[] records, int length, long seed, int buckets) {
        int count = countOf(records, length);
        int[] bucketOf = new int[count];
        int[] free = new int[buckets + 1];
        free[0] = Integer.BYTES * (buckets + 2);
        for (int row = 0, at = 0; row < count; row++, at = endOf(records, at)) {
            bucketOf[row] = scaled(hashOfKey(seed, records, at), buckets);
            free[bucketOf[row] + 1] += endOf(records, at) - at;
        }
        byte[] segment = new byte[free[0] + length];
        INTS.set(segment, 0, buckets);
        for (int bucket = 0; bucket <= buckets; bucket++) {
            free[bucket] += bucket == 0 ? 0 : free[bucket - 1];
            INTS.set(segment, Integer.BYTES * (bucket + 1), free[bucket]);
        }
        for (int row = 0, at = 0; row < count; row++) {
            int bytes = endOf(records, at) - at;
            System.arraycopy(records, at, segment, free[bucketOf[row]], bytes);
            free[bucketOf[row]] += bytes;
            at += bytes;
        }
        return segment;
    }

    /** Which of so many segments has a key. */
    static int indexOf(long hash, int segments) {
        return scaled(hash >>> Integer.SIZE, segments);
    }

    /** Where the segment says that the key's bucket begins. */
    static int entryOf(byte[] segment, long hash) {
        return Integer.BYTES * (1 + scaled(hash, (int) INTS.get(segment, 0)));
    }

    static int bucketAt(byte[] segment, int entry) {
        return (int) INTS.get(segment, entry);
    }

    static int firstRecord(byte[] segment) {
        return bucketAt(segment, Integer.BYTES);
    }

    /** Seeks a key in the bucket of that entry. The upper half of the result is the place of its cells, and the lower half their length. */
    static long find(byte[] segment, int entry, byte[] key, int keyAt, int keyLength) {
        int end = bucketAt(segment, entry + Integer.BYTES);
        // The index lies before any record, so a word can be read that ends with its key.
        int unused = Byte.SIZE * (Long.BYTES - Math.min(keyLength, Long.BYTES));
        long last = endOfKey(key, keyAt, keyLength, unused);
        for (int at = bucketAt(segment, entry); at < end; ) {
            int ownLength = segment[at];
            int cellsLength = segment[at + 1];
            int cells = at + 2 + ownLength;
            if ((ownLength | cellsLength) < 0) {
                ownLength = keyLength(segment, at);
                cells = cellsAt(segment, at);
                cellsLength = endOf(segment, at) - cells;
            }
            long difference = ((long) BinaryReader.LONGS.get(segment, cells - Long.BYTES) >>> unused ^ last)
                    | (ownLength ^ keyLength);
            if (difference == 0
                    && (keyLength <= Long.BYTES
                            || Arrays.equals(segment, cells - keyLength, cells, key, keyAt, keyAt + keyLength))) {
                return (long) cells << Integer.SIZE | cellsLength;
            }
            at = cells + cellsLength;
        }
        return NO_CELLS;
    }

    /** Its last eight bytes, or all of them. No row has the empty key, so that may give anything. */
    private static long endOfKey(byte[] key, int keyAt, int keyLength, int unusedBits) {
        int end = keyAt + keyLength;
        if (end >= Long.BYTES) {
            return (long) BinaryReader.LONGS.get(key, end - Long.BYTES) >>> unusedBits;
        }
        long word = 0;
        for (int at = end - 1; at >= keyAt; at--) {
            word = word << Byte.SIZE | (key[at] & 0xFF);
        }
        return word;
    }

    static long hashOfKey(long seed, byte[] bytes, int record) {
        return hash(seed, bytes, keyAt(bytes, record), keyLength(bytes, record));
    }

    static int keyLength(byte[] bytes, int record) {
        return numberAt(bytes, record);
    }

    static int keyAt(byte[] bytes, int record) {
        return (bytes[record] | bytes[record + 1]) >= 0 ? record + 2 : afterNumber(bytes, afterNumber(bytes, record));
    }

    static int cellsAt(byte[] bytes, int record) {
        return keyAt(bytes, record) + numberAt(bytes, record);
    }

    static int endOf(byte[] bytes, int record) {
        int first = bytes[record];
        int second = bytes[record + 1];
        return (first | second) >= 0
                ? record + 2 + first + second
                : cellsAt(bytes, record) + numberAt(bytes, afterNumber(bytes, record));
    }

    private static int numberAt(byte[] bytes, int from) {
        if (bytes[from] >= 0) {
            return bytes[from];
        }
        int value = 0;
        for (int at = from, shift = 0; ; at++, shift += 7) {
            value |= (bytes[at] & 0x7F) << shift;
            if (bytes[at] >= 0) {
                return value;
            }
        }
    }

    private static int afterNumber(byte[] bytes, int from) {
        int at = from;
        while (bytes[at] < 0) {
            at++;
        }
        return at + 1;
    }

    private static int scaled(long hash, int count) {
        return (int) ((hash & 0xFFFFFFFFL) * count >>> Integer.SIZE);
    }

    private static long fold(long one, long other) {
        return one * other ^ Math.multiplyHigh(one, other);
    }
}
