package almanac.server.sort;

import almanac.engine.port.RowSorter.Duplicates;
import almanac.format.KeyHash;
import java.util.Arrays;

/**
 * Sorts one group after another: the records of some adjacent slots, from every run in file order. It deals them into
 * buckets by the next bits of their hash, and sorts each bucket by itself.
 */
final class GroupSorter {
    private static final int BUCKET_BYTES = 128 << 10;
    private static final int READ_BYTES = 16 << 10;
    /** With this much beyond a fair share, a bucket is mostly duplicates, which are then dropped as it fills. */
    private static final int SLACK_BYTES = 256 << 10;

    private final KeyHash hash;
    private final int sharedBits;
    private final BucketSorter sorter;
    private final Bucket[] buckets;
    private final int[] compactAboveBytes;
    /** Records not dealt yet. The last may be cut off until more is read. */
    private byte[] unread = new byte[2 * READ_BYTES];

    private int size;

    GroupSorter(KeyHash hash, int groupBits, Duplicates duplicates, int expectedBytes) {
        this.hash = hash;
        int bucketBits = PartitionSort.bitsToDivide(expectedBytes, BUCKET_BYTES);
        sharedBits = groupBits + bucketBits;
        sorter = new BucketSorter(sharedBits, duplicates);
        buckets = new Bucket[1 << bucketBits];
        Arrays.setAll(buckets, _ -> new Bucket(expectedBytes >> bucketBits));
        compactAboveBytes = new int[buckets.length];
        Arrays.fill(compactAboveBytes, BUCKET_BYTES + SLACK_BYTES);
    }

    void add(Run run, int from, int to) {
        for (int offset = from; offset < to; ) {
            int length = Math.min(to - offset, 16 * READ_BYTES);
            if (unread.length - size < length) {
                unread = Arrays.copyOf(unread, size + size / 2 + length);
            }
            run.read(offset, unread, size, length);
            size += length;
            offset += length;
            if (size > READ_BYTES) {
                deal();
            }
        }
    }

    /** Gives out the group in order, and starts the next. */
    void finish(BucketSorter.Output output) {
        deal();
        for (Bucket bucket : buckets) {
            sorter.sort(bucket, output);
            bucket.clear();
        }
    }

    private void deal() {
        int at = 0;
        while (at < size) {
            long lengths = lengths(at);
            int keyStart = at + (int) (lengths >>> 48);
            int keyLength = (int) (lengths >>> 24) & 0xffffff;
            int end = keyStart + keyLength + ((int) lengths & 0xffffff);
            if (lengths < 0 || end > size) {
                break;
            }
            long keyHash = hash.of(unread, keyStart, keyLength);
            int number = KeyHash.partition(keyHash, sharedBits) & (buckets.length - 1);
            buckets[number].add(keyHash, unread, at, end - at);
            if (buckets[number].bytes() > compactAboveBytes[number]) {
                compact(number);
            }
            at = end;
        }
        size -= at;
        System.arraycopy(unread, at, unread, 0, size);
    }

    private void compact(int number) {
        Bucket kept = new Bucket(BUCKET_BYTES);
        sorter.sort(buckets[number], kept::add);
        buckets[number] = kept;
        compactAboveBytes[number] = Math.max(compactAboveBytes[number], 2 * kept.bytes());
    }

    /** A record's two varints, packed as their size, the key's length and the value's; negative if they are cut off. */
    private long lengths(int start) {
        if (start + 1 < size && (unread[start] | unread[start + 1]) >= 0) {
            return 2L << 48 | (long) unread[start] << 24 | unread[start + 1];
        }
        long packed = 0;
        int at = start;
        for (int field = 24; field >= 0; field -= 24) {
            int shift = field;
            do {
                if (at == size) {
                    return -1;
                }
                packed |= (unread[at] & 0x7fL) << shift;
                shift += 7;
            } while (unread[at++] < 0);
        }
        return (long) (at - start) << 48 | packed;
    }
}
