package almanac.format;

import static almanac.format.FileLayout.INT;
import static almanac.format.FileLayout.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads one keyed file, on the heap or mapped. Any thread may use it. See {@link FileLayout} for the bytes. */
public final class KeyedFile {
    /** What a search returns when the key isn't there. Otherwise it returns a span: see {@link #start}. */
    public static final long ABSENT = -1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment bytes;
    private final FileLayout layout;

    /** The caller has verified the checksum. */
    public KeyedFile(MemorySegment bytes) {
        if (byteAt(bytes, 0) != FileLayout.MAGIC || byteAt(bytes, 1) != FileLayout.FORMAT_VERSION) {
            throw new CorruptFileException("not a keyed file of format version " + FileLayout.FORMAT_VERSION);
        }
        this.bytes = bytes;
        this.layout = new FileLayout(byteAt(bytes, 2), byteAt(bytes, 3) != 0, bytes.get(INT, 4));
    }

    public static KeyedFile of(byte[] bytes) {
        return new KeyedFile(MemorySegment.ofArray(bytes));
    }

    /** The offset of a span's first byte. */
    public static int start(long span) {
        return (int) (span >>> 32);
    }

    public static int length(long span) {
        return (int) span;
    }

    /** Searches the records between two offsets, and returns the span of the key's value or {@link #ABSENT}. */
    public static long search(MemorySegment records, int from, int to, byte[] key, int keyOffset, int keyLength) {
        int position = from;
        while (position < to) {
            long first = varint(records, position);
            long second = varint(records, start(first));
            int keyStart = start(second);
            int valueStart = keyStart + length(first);
            if (length(first) == keyLength && matches(records, keyStart, key, keyOffset, keyLength)) {
                return span(valueStart, length(second));
            }
            position = valueStart + length(second);
        }
        return ABSENT;
    }

    public MemorySegment bytes() {
        return bytes;
    }

    public FileLayout layout() {
        return layout;
    }

    /** It has all of {@link FileLayout#filterMask} set if the file holds the key. Only for filtered files. */
    long filterWord(long hash) {
        return bytes.get(LONG, layout.filterOffset(hash));
    }

    /** The span of the key's value, or {@link #ABSENT}. */
    public long find(long hash, byte[] key, int keyOffset, int keyLength) {
        long bucket = bucketBounds(hash);
        return search(bytes, (int) bucket, (int) (bucket >>> 32), key, keyOffset, keyLength);
    }

    public byte @Nullable [] get(long hash, byte[] key) {
        long span = find(hash, key, 0, key.length);
        return span == ABSENT ? null : copy(span);
    }

    /** The offsets of the hash's bucket: its start in the low half, its end in the high half. */
    long bucketBounds(long hash) {
        return bytes.get(LONG, layout.indexOffset(layout.bucket(hash)));
    }

    byte[] copy(long span) {
        byte[] copy = new byte[length(span)];
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, start(span), copy, 0, copy.length);
        return copy;
    }

    static long span(int start, int length) {
        return (long) start << 32 | length;
    }

    /** Reads a length, and returns it as the span that starts right after it. */
    static long varint(MemorySegment source, int position) {
        int next = byteAt(source, position++);
        int value = next & 0x7f;
        for (int shift = 7; next < 0; shift += 7) {
            next = byteAt(source, position++);
            value |= (next & 0x7f) << shift;
        }
        return span(position, value);
    }

    static byte byteAt(MemorySegment source, int position) {
        return source.get(ValueLayout.JAVA_BYTE, position);
    }

    private static boolean matches(MemorySegment records, int position, byte[] key, int offset, int length) {
        if (length < Long.BYTES) {
            for (int index = 0; index < length; index++) {
                if (byteAt(records, position + index) != key[offset + index]) {
                    return false;
                }
            }
            return true;
        }
        int last = length - Long.BYTES;
        for (int index = 0; index < last; index += Long.BYTES) {
            if (records.get(LONG, position + index) != (long) LONGS.get(key, offset + index)) {
                return false;
            }
        }
        return records.get(LONG, position + last) == (long) LONGS.get(key, offset + last);
    }
}
