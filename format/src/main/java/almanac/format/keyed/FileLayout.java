package almanac.format.keyed;

import static almanac.format.bytes.LittleEndian.INTS;
import static almanac.format.bytes.LittleEndian.LONGS;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Span;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Where things are in a keyed file, and how each piece is checked. It all follows from the file's reference, so a reader
 * can probe a stored file by ranged gets without its header. All fixed-width numbers are little-endian.
 *
 * <pre>
 * header   'A', format version, partition bits, filtered (a byte each), rows, salt (ints)
 * filter   if filtered, for every 4 rows a word (long) and its check (int)
 * index    for each bucket, the offset of its first record and the check of its records (ints); then the end (int)
 * records  key length, value length (varints), key, value; in order of hash, then key (both unsigned)
 * trailer  CRC-32C of all the bytes before it (int)
 * </pre>
 *
 * A check covers its own offset and the file's salt as well as the content, so sound bytes in the wrong place or the
 * wrong file fail it. The methods that check throw {@link CorruptFileException}.
 */
public final class FileLayout {
    public static final int FILTER_SLOT_BYTES = Long.BYTES + Integer.BYTES;

    static final byte MAGIC = 'A';
    static final byte FORMAT_VERSION = 1;
    static final int ROWS_OFFSET = 4;
    static final int SALT_OFFSET = 8;
    static final int HEADER_BYTES = 12;
    static final int INDEX_ENTRY_BYTES = 2 * Integer.BYTES;
    public static final int TRAILER_BYTES = 4;

    /** A lookup copies and checks a whole bucket, so buckets are counted by bytes and not by rows. */
    private static final int BUCKET_BYTES = 64;

    private static final int MAX_BUCKETS_PER_ROW = 2;
    /** The header, one bucket, the index's end and the trailer. */
    private static final int EMPTY_BYTES = HEADER_BYTES + INDEX_ENTRY_BYTES + Integer.BYTES + TRAILER_BYTES;

    private static final Hasher64 RECORD_HASH = Hashing.komihash5_0();
    private static final long CONTENT_FACTOR = 0xbf58476d1ce4e5b9L;
    private static final long OFFSET_FACTOR = 0x9e3779b97f4a7c15L;

    private final int partitionBits;
    private final int rows;
    private final int salt;
    private final int filterWords;
    private final int buckets;
    private final int recordsEnd;
    /** Sets this file's checks apart from another's, and from those under a misread header. */
    private final int identity;

    public FileLayout(int partitionBits, boolean filtered, int rows, int length, int salt) {
        this.partitionBits = partitionBits;
        this.rows = rows;
        this.salt = salt;
        filterWords = filterWords(filtered, rows);
        int variableBytes = length - EMPTY_BYTES - FILTER_SLOT_BYTES * filterWords;
        buckets = 1
                + (int) Math.min((long) MAX_BUCKETS_PER_ROW * rows, variableBytes / (BUCKET_BYTES + INDEX_ENTRY_BYTES));
        recordsEnd = length - TRAILER_BYTES;
        identity = salt ^ mix((long) rows << 32 | length, 2 * partitionBits + (filtered ? 1 : 0));
    }

    /** As the header of a whole file has it. */
    static FileLayout of(byte[] file) {
        requireFormat(file[0], file[1]);
        return new FileLayout(file[2], file[3] != 0, (int) INTS.get(file, ROWS_OFFSET), file.length, (int)
                INTS.get(file, SALT_OFFSET));
    }

    static void requireFormat(byte magic, byte version) {
        if (magic != MAGIC || version != FORMAT_VERSION) {
            throw new CorruptFileException("not a keyed file of format version " + FORMAT_VERSION);
        }
    }

    /** The length of a file with these records. */
    public static long length(boolean filtered, long rows, long recordBytes) {
        return EMPTY_BYTES
                + (long) FILTER_SLOT_BYTES * filterWords(filtered, rows)
                + INDEX_ENTRY_BYTES * Math.min(MAX_BUCKETS_PER_ROW * rows, recordBytes / BUCKET_BYTES)
                + recordBytes;
    }

    /** The five bits that a hash sets in its filter word. They come from the low bits, which order nothing. */
    public static long filterMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }

    /** Whether a filter's word has all of a mask: 1 or 0, without a branch. */
    public static int passes(long mask, long word) {
        return Long.numberOfLeadingZeros(mask & ~word) >>> 6;
    }

    public static long[] filterMasks(long[] hashes) {
        long[] masks = new long[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            masks[index] = filterMask(hashes[index]);
        }
        return masks;
    }

    public int rows() {
        return rows;
    }

    int length() {
        return recordsEnd + TRAILER_BYTES;
    }

    int partitionBits() {
        return partitionBits;
    }

    int salt() {
        return salt;
    }

    public int filterWords() {
        return filterWords;
    }

    public int filterSlot(long hash) {
        return scale(hash, filterWords);
    }

    public int filterOffset(int slot) {
        return HEADER_BYTES + FILTER_SLOT_BYTES * slot;
    }

    int buckets() {
        return buckets;
    }

    int bucket(long hash) {
        return scale(hash, buckets);
    }

    int indexOffset(int bucket) {
        return filterOffset(filterWords) + INDEX_ENTRY_BYTES * bucket;
    }

    public int recordsOffset() {
        return indexOffset(buckets) + Integer.BYTES;
    }

    int recordBytes() {
        return recordsEnd - recordsOffset();
    }

    /** The span of the index that covers a range of hashes, with the offset at which its last bucket ends. */
    public long indexSpan(long firstHash, long lastHash) {
        int start = indexOffset(bucket(firstHash));
        return Span.of(start, indexOffset(bucket(lastHash) + 1) + Integer.BYTES - start);
    }

    /** The span of the records that the bytes of an {@link #indexSpan} point to. */
    public long recordsSpan(byte[] index) {
        return recordsSpan((int) INTS.get(index, 0), (int) INTS.get(index, index.length - Integer.BYTES));
    }

    long recordsSpan(int from, int to) {
        if (from < recordsOffset() || to < from || to > recordsEnd) {
            throw damage("an index entry");
        }
        return Span.of(from, to - from);
    }

    /** Checks the bytes of an {@link #indexSpan} and of its {@link #recordsSpan} against each other, and returns the latter. */
    public byte[] checkBuckets(long indexSpan, byte[] index, byte[] records) {
        int first = (int) INTS.get(index, 0);
        int from = 0;
        for (int entry = 0; entry + INDEX_ENTRY_BYTES < index.length; entry += INDEX_ENTRY_BYTES) {
            int check = (int) INTS.get(index, entry + Integer.BYTES);
            int to = (int) INTS.get(index, entry + INDEX_ENTRY_BYTES) - first;
            if (to < from || to > records.length) {
                throw damage("an index entry");
            }
            checkBucket(Span.start(indexSpan) + entry, check, records, from, to - from);
            from = to;
        }
        return records;
    }

    void checkBucket(int entryOffset, int check, byte[] records, int from, int length) {
        if (check != bucketCheck(entryOffset, records, from, length)) {
            throw damage("a bucket");
        }
    }

    /** Checks the bytes of consecutive filter slots, and returns their words alone. */
    public byte[] checkFilter(int firstSlot, byte[] slots) {
        byte[] words = new byte[slots.length / FILTER_SLOT_BYTES * Long.BYTES];
        for (int slot = 0; slot < words.length / Long.BYTES; slot++) {
            long word = (long) LONGS.get(slots, slot * FILTER_SLOT_BYTES);
            checkWord(
                    filterOffset(firstSlot + slot), word, (int) INTS.get(slots, slot * FILTER_SLOT_BYTES + Long.BYTES));
            LONGS.set(words, slot * Long.BYTES, word);
        }
        return words;
    }

    /** Whether a hash passes the filter, given some consecutive slots. It checks only the one that it reads. */
    public boolean mayHave(long hash, int firstSlot, byte[] slots) {
        int slot = filterSlot(hash);
        int at = (slot - firstSlot) * FILTER_SLOT_BYTES;
        long word = (long) LONGS.get(slots, at);
        checkWord(filterOffset(slot), word, (int) INTS.get(slots, at + Long.BYTES));
        return passes(filterMask(hash), word) != 0;
    }

    void checkWord(int offset, long word, int check) {
        if (check != wordCheck(offset, word)) {
            throw damage("a filter word");
        }
    }

    int bucketCheck(int entryOffset, byte[] records, int from, int length) {
        return wordCheck(entryOffset, RECORD_HASH.hashBytesToLong(records, from, length));
    }

    int wordCheck(int offset, long word) {
        return identity ^ mix(word, offset);
    }

    public static int mix(long content, int offset) {
        return (int) ((content * CONTENT_FACTOR + offset * OFFSET_FACTOR) >>> 32);
    }

    private static int filterWords(boolean filtered, long rows) {
        return filtered ? (int) (rows >>> 2) + 1 : 0;
    }

    static CorruptFileException damage(String piece) {
        return new CorruptFileException(piece + " of a table's file fails its check");
    }

    private int scale(long hash, int slots) {
        return (int) ((hash << partitionBits >>> 32) * slots >>> 32);
    }
}
