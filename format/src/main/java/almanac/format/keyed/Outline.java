package almanac.format.keyed;

import static almanac.format.bytes.LittleEndian.INT;
import static almanac.format.bytes.LittleEndian.INTS;

import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Stands in memory for the index of a keyed file on a disk, so that a key costs one read. It has an entry for each group of buckets:
 * the offset of its first record, and its buckets' checks folded into one. A reader finds the buckets again by hashing the group's keys.
 * It is made from the index unchecked, since a wrong entry fails like a wrong record. Any thread.
 */
public final class Outline {
    /** A quarter of such groups lie in two pages, and their entries take 0.7% of the file. */
    private static final int GROUP_BYTES = 1024;

    private static final int ENTRY_BYTES = FileLayout.INDEX_ENTRY_BYTES;

    private final KeyedFile file;
    private final MemorySegment entries;
    private final int groupBuckets;

    /** @param entries what {@link #read} gave for that file */
    public Outline(KeyedFile file, MemorySegment entries) {
        this.file = file;
        this.entries = entries;
        this.groupBuckets = groupBuckets(file.layout());
    }

    public static int bytesFor(FileLayout layout) {
        return ENTRY_BYTES * Math.ceilDiv(layout.buckets(), groupBuckets(layout)) + Integer.BYTES;
    }

    /** For a thread that may wait for the disk. */
    public static byte[] read(KeyedFile file) {
        FileLayout layout = file.layout();
        byte[] index = file.read(Span.of(layout.indexOffset(0), layout.recordsOffset() - layout.indexOffset(0)));
        byte[] entries = new byte[bytesFor(layout)];
        int step = groupBuckets(layout);
        for (int first = 0, entry = 0; first < layout.buckets(); first += step, entry += ENTRY_BYTES) {
            int check = 0;
            for (int bucket = first; bucket < Math.min(first + step, layout.buckets()); bucket++) {
                check = fold(check, (int) INTS.get(index, bucket * ENTRY_BYTES + Integer.BYTES));
            }
            System.arraycopy(index, first * ENTRY_BYTES, entries, entry, Integer.BYTES);
            INTS.set(entries, entry + Integer.BYTES, check);
        }
        System.arraycopy(index, index.length - Integer.BYTES, entries, entries.length - Integer.BYTES, Integer.BYTES);
        return entries;
    }

    public MemorySegment entries() {
        return entries;
    }

    /** The span of the hash's group. It lies within the file, but only {@link #copyGroup} shows that it is right. */
    public long groupSpan(long hash) {
        long entry = (long) ENTRY_BYTES * groupOf(hash);
        return file.layout().recordsSpan(entries.get(INT, entry), entries.get(INT, entry + ENTRY_BYTES));
    }

    public void copyGroup(KeyHash keys, long hash, long groupSpan, byte[] target, int position) {
        FileLayout layout = file.layout();
        int end = position + Span.length(groupSpan);
        MemorySegment.copy(
                file.bytes(), ValueLayout.JAVA_BYTE, Span.start(groupSpan), target, position, end - position);
        int group = groupOf(hash);
        int bucket = group * groupBuckets;
        int endBucket = Math.min(bucket + groupBuckets, layout.buckets());
        int check = 0;
        for (int from = position, at = position; bucket < endBucket; ) {
            long key = at == end ? Span.ABSENT : keyAt(target, at, end);
            int next = at == end ? endBucket : layout.bucket(keys.of(target, Span.start(key), Span.length(key)));
            if (at < end && (next < bucket || next >= endBucket)) {
                throw FileLayout.damage("a record");
            }
            for (; bucket < next; bucket++, from = at) {
                check = fold(check, layout.bucketCheck(layout.indexOffset(bucket), target, from, at - from));
            }
            at = at == end ? end : endOfRecord(target, at);
        }
        if (check != entries.get(INT, (long) ENTRY_BYTES * group + Integer.BYTES)) {
            throw FileLayout.damage("a bucket");
        }
    }

    /** Of a record that is not yet checked, and must lie before the end. */
    private static long keyAt(byte[] records, int at, int end) {
        try {
            long first = KeyedFile.varint(records, at);
            long second = KeyedFile.varint(records, Span.start(first));
            if (Span.start(second) > at
                    && (Span.length(first) | Span.length(second)) >= 0
                    && (long) Span.start(second) + Span.length(first) + Span.length(second) <= end) {
                return Span.of(Span.start(second), Span.length(first));
            }
        } catch (IndexOutOfBoundsException _) {
            // A length runs over the end.
        }
        throw FileLayout.damage("a record");
    }

    private static int endOfRecord(byte[] records, int at) {
        long first = KeyedFile.varint(records, at);
        long second = KeyedFile.varint(records, Span.start(first));
        return Span.start(second) + Span.length(first) + Span.length(second);
    }

    private int groupOf(long hash) {
        return file.layout().bucket(hash) / groupBuckets;
    }

    private static int fold(int earlier, int check) {
        return FileLayout.mix(earlier, check);
    }

    private static int groupBuckets(FileLayout layout) {
        return (int) Math.max(1, (long) GROUP_BYTES * layout.buckets() / Math.max(GROUP_BYTES, layout.recordBytes()));
    }
}
