package almanac.format.keyed;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each key of a {@link KeyBatch}, a {@link Value} or none, in a few arrays. The first value that a key gets stays, so
 * layers are searched newest first. One thread at a time.
 */
public final class Values {
    private static final Layer.Kind[] KINDS = Layer.Kind.values();

    private final Encoder bytes;

    /** One more than the kind's number, or 0. Like the spans, it grows only as far as there are values. */
    private byte[] kinds;

    private long[] spans;

    public Values() {
        this(0, 0);
    }

    /** With room for values of the first so many keys, and so many bytes of them. */
    public Values(int expectedKeys, int expectedBytes) {
        bytes = new Encoder(expectedBytes);
        kinds = new byte[expectedKeys];
        spans = new long[expectedKeys];
    }

    public long heapBytes() {
        return bytes.array().length + (1L + Long.BYTES) * spans.length;
    }

    public boolean has(int index) {
        return index < kinds.length && kinds[index] != 0;
    }

    /** Of all its values. */
    public int bytes() {
        return bytes.size();
    }

    public @Nullable Value get(int index) {
        ValueAt at = new ValueAt();
        show(index, at);
        return at.exists() ? at.toValue() : null;
    }

    public void show(int index, ValueAt at) {
        if (has(index)) {
            int start = Span.start(spans[index]);
            at.moveTo(KINDS[kinds[index] - 1], bytes.array(), start, start + Span.length(spans[index]));
        } else if (at.exists()) {
            at.moveTo(null, at.bytes, 0, 0);
        }
    }

    public void set(int index, ValueAt value) {
        set(index, value.kind(), value.bytes, value.from, value.length());
    }

    /** Takes the values of an older layer. */
    public void addAll(Values older) {
        ValueAt value = new ValueAt();
        reach(older.kinds.length);
        bytes.reserve(older.bytes());
        for (int index = 0; index < older.kinds.length; index++) {
            if (older.has(index)) {
                older.show(index, value);
                set(index, value);
            }
        }
    }

    /** Looks up some of the keys in one file of a layer. */
    public void findIn(KeyedFile file, Layer.Kind kind, KeyBatch keys, int from, int to) {
        byte[] bucket = new byte[256];
        for (int index = from; index < to; index++) {
            long hash = keys.hash(index);
            long mask = FileLayout.filterMask(hash);
            if (!has(index) && (!kind.filtered() || (file.filterWord(hash) & mask) == mask)) {
                long span = file.bucketSpan(hash);
                int length = Span.length(span);
                bucket = bucket.length >= length ? bucket : new byte[length];
                file.copyBucket(hash, span, bucket, 0);
                findIn(bucket, length, kind, keys, index);
            }
        }
    }

    /** Looks up one key among checked records. */
    public void findIn(byte[] records, int length, Layer.Kind kind, KeyBatch keys, int index) {
        long span = KeyedFile.search(records, 0, length, keys.array(), keys.start(index), keys.length(index));
        if (span != Span.ABSENT) {
            set(index, kind, records, Span.start(span), Span.length(span));
        }
    }

    /** Goes through some of the keys and a cursor side by side. */
    public void findIn(MergeCursor at, KeyBatch keys, int from, int to) {
        reach(to);
        for (int index = from; index < to && at.next(); ) {
            while (index < to && at.compareTo(keys, index) > 0) {
                index++;
            }
            if (index < to && at.compareTo(keys, index) == 0) {
                at.copyValue(this, index++);
            }
        }
    }

    void set(int index, Layer.Kind kind, byte[] source, int offset, int length) {
        if (has(index)) {
            return;
        }
        if (index >= kinds.length) {
            reach(2 * index + 16);
        }
        kinds[index] = (byte) (kind.ordinal() + 1);
        spans[index] = Span.of(bytes.size(), length);
        bytes.raw(source, offset, length);
    }

    private void reach(int keys) {
        if (keys > kinds.length) {
            kinds = Arrays.copyOf(kinds, Math.max(keys, 2 * kinds.length));
            spans = Arrays.copyOf(spans, kinds.length);
        }
    }
}
