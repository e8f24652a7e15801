package almanac.format.keyed;

import static almanac.format.bytes.LittleEndian.INT;
import static almanac.format.bytes.LittleEndian.LONGS;
import static java.util.Objects.requireNonNull;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.LittleEndian;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.cells.Key;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one keyed file, on the heap or mapped. Any thread may use it. A mapping can change under its reader, so each read
 * copies what it needs, checks the copy, and throws {@link CorruptFileException} if that fails. See {@link FileLayout}
 * for the bytes.
 */
public final class KeyedFile {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int SLICE_BYTES = 64 << 10;

    /** Null if it is no more than an array. */
    private volatile @Nullable MemorySegment bytes;

    /** Where those are, if they stay for as long as this file is reachable, and otherwise 0. A reader may still see the last. */
    private long address;

    private final @Nullable Pages pages;
    private final FileLayout layout;

    /** The same bytes if they are a whole array, which is cheaper to read than a segment. */
    private final byte @Nullable [] array;

    /** The caller has verified the checksum or the salt, which shows that this is the file that it means. */
    public KeyedFile(MemorySegment bytes) {
        this(bytes, null);
    }

    /** The same for one that may be on a disk. */
    public KeyedFile(MemorySegment bytes, @Nullable Pages pages) {
        this.pages = pages;
        FileLayout.requireFormat(byteAt(bytes, 0), byteAt(bytes, 1));
        this.array = bytes.heapBase().orElse(null) instanceof byte[] whole && whole.length == bytes.byteSize()
                ? whole
                : null;
        this.bytes = array != null && pages == null ? null : bytes;
        this.layout = new FileLayout(
                byteAt(bytes, 2),
                byteAt(bytes, 3) != 0,
                bytes.get(INT, FileLayout.ROWS_OFFSET),
                (int) bytes.byteSize(),
                bytes.get(INT, FileLayout.SALT_OFFSET));
    }

    public static KeyedFile of(byte[] bytes) {
        return new KeyedFile(MemorySegment.ofArray(bytes));
    }

    /** As {@link #get}, for a caller that has only this key for the file. Most are absent, and it tells that without opening the file. */
    public static byte @Nullable [] find(byte[] file, Key key) {
        FileLayout layout = FileLayout.of(file);
        if (layout.filterWords() > 0) {
            int offset = layout.filterOffset(layout.filterSlot(key.hash()));
            long word = (long) LONGS.get(file, offset);
            layout.checkWord(offset, word, (int) LittleEndian.INTS.get(file, offset + Long.BYTES));
            if ((FileLayout.filterMask(key.hash()) & ~word) != 0) {
                return null;
            }
        }
        return of(file).get(key.hash(), key.bytes());
    }

    public MemorySegment bytes() {
        MemorySegment segment = bytes;
        return segment != null ? segment : MemorySegment.ofArray(requireNonNull(array));
    }

    byte @Nullable [] array() {
        return array;
    }

    long address() {
        return address;
    }

    /** For a thread that may wait for the disk. */
    public byte[] toArray() {
        return read(Span.of(0, layout.length()));
    }

    byte[] read(long span) {
        if (pages != null && pages.isOnDisk()) {
            pages.request(bytes(), Span.start(span), Span.length(span));
            pages.await(bytes(), Span.start(span), Span.length(span));
        }
        return copy(span);
    }

    /** Null unless it is on the disk, and a lookup can do without its index. */
    public @Nullable Outline outline() {
        return pages != null && pages.isOnDisk() ? pages.outline() : null;
    }

    /** Null if it is always in memory. */
    public @Nullable Pages pages() {
        return pages;
    }

    /** Goes on with the same bytes from another place. Reads that have begun may still use the last. */
    public void readFrom(MemorySegment same) {
        address = 0;
        bytes = same;
    }

    /** The same for memory that only the collector frees, and that its {@link Pages} keep reachable. */
    public void readFromLasting(MemorySegment same) {
        if (same.byteSize() != layout.length()) {
            throw new IllegalArgumentException("these are another file's bytes");
        }
        bytes = same;
        address = same.isNative() ? same.address() : 0;
    }

    boolean isOnHeap() {
        return array != null && pages == null;
    }

    /**
     * Loads a file on the heap ahead of a lookup of so many keys: all of it if they would read much of it anyway, and else its start.
     * The result means nothing; a caller keeps it so that the compiler keeps the loads.
     */
    public int loadAhead(int keys) {
        byte[] heap = requireNonNull(array);
        int sum = heap[0];
        if (isLoadedAhead(keys)) {
            for (int at = heap.length - 1; at > 0; at -= CACHE_LINE_BYTES) {
                sum += heap[at];
            }
        }
        return sum;
    }

    /** Whether {@link #loadAhead} loads all of it. */
    public boolean isLoadedAhead(int keys) {
        return array != null && array.length <= 2L * CACHE_LINE_BYTES * (keys + 1);
    }

    public byte byteAt(int position) {
        return array != null ? array[position] : byteAt(bytes(), position);
    }

    private int intAt(int position) {
        if (array != null) {
            return (int) LittleEndian.INTS.get(array, position);
        }
        long from = address;
        try {
            return from == 0
                    ? bytes().get(INT, position)
                    : Addresses.ALL.get(
                            INT, from + Objects.checkFromIndexSize(position, Integer.BYTES, layout.length()));
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private long longAt(int position) {
        return array != null
                ? (long) LONGS.get(array, position)
                : Integer.toUnsignedLong(intAt(position)) | (long) intAt(position + Integer.BYTES) << Integer.SIZE;
    }

    private void copy(long span, byte[] target, int position) {
        long from = address;
        if (array != null) {
            System.arraycopy(array, Span.start(span), target, position, Span.length(span));
        } else if (from != 0) {
            from += Objects.checkFromIndexSize(Span.start(span), Span.length(span), layout.length());
            try {
                MemorySegment.copy(Addresses.ALL, ValueLayout.JAVA_BYTE, from, target, position, Span.length(span));
            } finally {
                Reference.reachabilityFence(this);
            }
        } else {
            MemorySegment.copy(bytes(), ValueLayout.JAVA_BYTE, Span.start(span), target, position, Span.length(span));
        }
    }

    boolean isOnDisk() {
        return pages != null && pages.isOnDisk();
    }

    public FileLayout layout() {
        return layout;
    }

    public byte @Nullable [] get(long hash, byte[] key) {
        return layout.filterWords() > 0 && !mayHave(hash) ? null : valueIn(records(hash, hash), key);
    }

    /** By its filter. Only for filtered files. */
    public boolean mayHave(long hash) {
        return FileLayout.passes(FileLayout.filterMask(hash), filterWord(hash)) != 0;
    }

    /** All the words of its filter in one, which any key that it holds passes. */
    long filterInOneWord() {
        // A file that should have a filter and says otherwise is read, and fails its checks.
        long all = layout.filterWords() == 0 ? -1 : 0;
        for (int slot = 0; slot < layout.filterWords(); slot++) {
            all |= wordAt(layout.filterOffset(slot));
        }
        return all;
    }

    /** Copies the key's bucket behind what has been found, and returns the span of its value there, or {@link Span#ABSENT}. */
    public long find(long hash, byte[] key, int from, int length, Found found) {
        int entry = entryOf(hash);
        return findAt(entry, spanAt(entry), key, from, length, found);
    }

    /** The same, with its {@link #entryOf entry} and its {@link #bucketSpan} at hand. */
    public long findAt(int entry, long bucket, byte[] key, int from, int length, Found found) {
        int start = found.size();
        if (isOnHeap()) {
            // An array changes under no reader, so only the value needs copying.
            byte[] heap = requireNonNull(array);
            checkBucket(entry, heap, Span.start(bucket), Span.length(bucket));
            long value = search(heap, Span.start(bucket), Span.start(bucket) + Span.length(bucket), key, from, length);
            if (value != Span.ABSENT) {
                int bytesOfValue = Span.length(value);
                Words.copy(
                        heap, Span.start(value), found.reserve(start + bytesOfValue + Long.BYTES), start, bytesOfValue);
                return Span.of(start, bytesOfValue);
            }
            return value;
        }
        int end = Math.addExact(start, Span.length(bucket));
        byte[] copy = found.reserve(end);
        copy(bucket, copy, start);
        checkBucket(entry, copy, start, Span.length(bucket));
        return search(copy, start, end, key, from, length);
    }

    /** Loads the objects through which it is read. The result means nothing, as that of {@link #loadAhead}. */
    public int loadFields() {
        return layout.length() + (int) address + (array == null ? 1 : 0);
    }

    /** Lists a hash's word of the filter. */
    public void expectFilter(long hash, Prefetch ahead) {
        ahead.add(this, Span.of(layout.filterOffset(layout.filterSlot(hash)), FileLayout.FILTER_SLOT_BYTES));
    }

    /** Lists its {@link #entryOf entry} of the index, and returns that. */
    public int expectIndex(long hash, Prefetch ahead) {
        int entry = entryOf(hash);
        ahead.add(this, Span.of(entry, FileLayout.INDEX_ENTRY_BYTES + Integer.BYTES - 1));
        return entry;
    }

    /** Lists an entry's bucket, and returns the {@link #bucketSpan}. */
    public long expectBucket(int entry, Prefetch ahead) {
        long span = spanAt(entry);
        ahead.add(this, span);
        return span;
    }

    /** Hands over its checked records, about {@link #SLICE_BYTES} at a time. Some may come twice. */
    public void forEachSlice(Consumer<byte[]> each) {
        int bits = Words.width(layout.length() / SLICE_BYTES);
        int shift = Long.SIZE - layout.partitionBits() - bits;
        for (long slice = 0; slice < 1L << bits; slice++) {
            each.accept(bits == 0 ? records(0, -1) : records(slice << shift, ((slice + 1) << shift) - 1));
        }
    }

    /** The checked records of the buckets that cover a range of hashes. */
    public byte[] records(long firstHash, long lastHash) {
        long indexSpan = layout.indexSpan(firstHash, lastHash);
        byte[] index = copy(indexSpan);
        return layout.checkBuckets(indexSpan, index, copy(layout.recordsSpan(index)));
    }

    /** The key's value among checked records. */
    public static byte @Nullable [] valueIn(byte[] records, byte[] key) {
        long span = search(records, 0, records.length, key, 0, key.length);
        return span == Span.ABSENT
                ? null
                : Arrays.copyOfRange(records, Span.start(span), Span.start(span) + Span.length(span));
    }

    /** It has all of {@link FileLayout#filterMask} set if the file holds the key. Only for filtered files. */
    long filterWord(long hash) {
        return wordAt(layout.filterOffset(layout.filterSlot(hash)));
    }

    private long wordAt(int offset) {
        long word = longAt(offset);
        layout.checkWord(offset, word, intAt(offset + Long.BYTES));
        return word;
    }

    /** See {@link OpenLayer#sift}. */
    int sift(long[] hashes, long[] masks, int keys, int[] passed) {
        byte[] heap = array;
        FileLayout own = layout;
        int count = 0;
        if (heap != null) {
            for (int index = 0; index < keys; index++) {
                int offset = own.filterOffset(own.filterSlot(hashes[index]));
                long word = (long) LONGS.get(heap, offset);
                own.checkWord(offset, word, (int) LittleEndian.INTS.get(heap, offset + Long.BYTES));
                passed[count] = index;
                count += FileLayout.passes(masks[index], word);
            }
            return count;
        }
        int sum = 0;
        for (int index = 0; index < keys; index++) {
            sum += byteAt(own.filterOffset(own.filterSlot(hashes[index])) + Long.BYTES);
        }
        // Stored only so that the compiler keeps those loads, whose misses overlap.
        passed[0] = sum;
        for (int index = 0; index < keys; index++) {
            passed[count] = index;
            count += FileLayout.passes(masks[index], filterWord(hashes[index]));
        }
        return count;
    }

    /** The span of the hash's bucket. It lies within the file, but only {@link #findAt} shows that it is right. */
    public long bucketSpan(long hash) {
        return spanAt(entryOf(hash));
    }

    void copyBucket(long hash, long bucketSpan, byte[] target, int position) {
        copy(bucketSpan, target, position);
        checkBucket(entryOf(hash), target, position, Span.length(bucketSpan));
    }

    /** Where the index has the hash's bucket. */
    public int entryOf(long hash) {
        return layout.indexOffset(layout.bucket(hash));
    }

    private long spanAt(int entry) {
        return layout.recordsSpan(intAt(entry), intAt(entry + FileLayout.INDEX_ENTRY_BYTES));
    }

    private void checkBucket(int entry, byte[] records, int from, int length) {
        layout.checkBucket(entry, intAt(entry + Integer.BYTES), records, from, length);
    }

    /** Searches the records between two offsets, and returns the span of the key's value or {@link Span#ABSENT}. */
    public static long search(byte[] records, int from, int to, byte[] key, int keyOffset, int keyLength) {
        // Keys of one length mostly differ near their ends.
        long lastWord = Words.last(key, keyOffset, keyLength);
        int position = from;
        while (position < to) {
            int ownLength = records[position];
            int valueLength = records[position + 1];
            int keyStart = position + 2;
            if ((ownLength | valueLength) < 0) {
                long first = varint(records, position);
                long second = varint(records, Span.start(first));
                ownLength = Span.length(first);
                valueLength = Span.length(second);
                keyStart = Span.start(second);
            }
            if (ownLength == keyLength
                    && Words.last(records, keyStart, keyLength) == lastWord
                    && (keyLength <= Long.BYTES
                            || Words.areEqual(records, keyStart, key, keyOffset, keyLength - Long.BYTES))) {
                return Span.of(keyStart + ownLength, valueLength);
            }
            position = keyStart + ownLength + valueLength;
        }
        return Span.ABSENT;
    }

    /** Reads a length, and returns it as the span that starts right after it. */
    public static long varint(byte[] source, int position) {
        int next = source[position++];
        int value = next & 0x7f;
        for (int shift = 7; next < 0; shift += 7) {
            next = source[position++];
            value |= (next & 0x7f) << shift;
        }
        return Span.of(position, value);
    }

    public static byte byteAt(MemorySegment source, int position) {
        return source.get(ValueLayout.JAVA_BYTE, position);
    }

    private byte[] copy(long span) {
        byte[] copy = new byte[Span.length(span)];
        copy(span, copy, 0);
        return copy;
    }
}
