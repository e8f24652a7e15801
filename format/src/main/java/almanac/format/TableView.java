package almanac.format;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table at one version, merged on read. It is immutable, so any thread reads it without a lock. */
public final class TableView {
    private static final byte[] NO_BYTES = {};

    private final long version;
    private final Schema schema;
    private final KeyHash hash;
    private final OpenLayer[] edits;
    private final @Nullable OpenLayer base;

    /** The layers come newest first. */
    public TableView(long version, Schema schema, KeyHash hash, List<OpenLayer> layers) {
        this.version = version;
        this.schema = schema;
        this.hash = hash;
        base = !layers.isEmpty() && layers.getLast().kind() == Layer.Kind.BASE ? layers.getLast() : null;
        edits = layers.subList(0, layers.size() - (base == null ? 0 : 1)).toArray(new OpenLayer[0]);
    }

    public long version() {
        return version;
    }

    public Schema schema() {
        return schema;
    }

    public KeyHash hash() {
        return hash;
    }

    public List<OpenLayer> layers() {
        List<OpenLayer> layers = new ArrayList<>(Arrays.asList(edits));
        if (base != null) {
            layers.add(base);
        }
        return layers;
    }

    /**
     * Finds the rows, or returns null if they hold more than {@code maxBytes}. It goes over the keys in passes, so that
     * the cache misses of different keys overlap.
     */
    public @Nullable Rows lookup(Keys keys, int maxBytes) {
        int count = keys.count();
        long[] hashes = new long[count];
        long[] spans = new long[count];
        @Nullable KeyedFile[] files = new KeyedFile[count];
        for (int index = 0; index < count; index++) {
            hashes[index] = hash.of(keys.bytes(), keys.start(index), keys.length(index));
            spans[index] = KeyedFile.ABSENT;
        }
        if (edits.length > 0) {
            probeEdits(keys, hashes, files, spans);
        }
        if (base != null) {
            probeBase(base, keys, hashes, files, spans);
        }
        return copyOut(files, spans, maxBytes);
    }

    /** A key is decided once {@code files} names the file that holds it. */
    private void probeEdits(Keys keys, long[] hashes, @Nullable KeyedFile[] files, long[] spans) {
        long[] masks = new long[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            masks[index] = FileLayout.filterMask(hashes[index]);
        }
        int[] candidates = new int[hashes.length];
        for (OpenLayer layer : edits) {
            int count = layer.sift(hashes, masks, candidates);
            for (int candidate = 0; candidate < count; candidate++) {
                int index = candidates[candidate];
                if (files[index] != null) {
                    continue;
                }
                KeyedFile file = layer.fileFor(hashes[index]);
                long entry = file.find(hashes[index], keys.bytes(), keys.start(index), keys.length(index));
                if (entry != KeyedFile.ABSENT) {
                    files[index] = file;
                    spans[index] = layer.kind() == Layer.Kind.DELETES ? KeyedFile.ABSENT : cellsOf(file, entry);
                }
            }
        }
    }

    private static long cellsOf(KeyedFile file, long entry) {
        long versions = KeyedFile.varint(file.bytes(), KeyedFile.start(entry));
        int start = KeyedFile.start(versions) + KeyedFile.length(versions);
        return KeyedFile.span(start, KeyedFile.start(entry) + KeyedFile.length(entry) - start);
    }

    private static void probeBase(OpenLayer base, Keys keys, long[] hashes, @Nullable KeyedFile[] files, long[] spans) {
        int count = hashes.length;
        long[] buckets = new long[count + 1];
        for (int index = 0; index < count; index++) {
            buckets[index] = base.fileFor(hashes[index]).bucketBounds(hashes[index]);
        }
        // Touches both ends of every bucket. The sum is stored only so that the compiler keeps the loads.
        long touched = 0;
        for (int index = 0; index < count; index++) {
            MemorySegment bytes = base.fileFor(hashes[index]).bytes();
            touched += KeyedFile.byteAt(bytes, (int) buckets[index])
                    + KeyedFile.byteAt(bytes, (int) (buckets[index] >>> 32));
        }
        buckets[count] = touched;
        for (int index = 0; index < count; index++) {
            if (files[index] == null) {
                KeyedFile file = base.fileFor(hashes[index]);
                int from = (int) buckets[index];
                int to = (int) (buckets[index] >>> 32);
                files[index] = file;
                spans[index] =
                        KeyedFile.search(file.bytes(), from, to, keys.bytes(), keys.start(index), keys.length(index));
            }
        }
    }

    private static @Nullable Rows copyOut(@Nullable KeyedFile[] files, long[] spans, int maxBytes) {
        long total = 0;
        for (long span : spans) {
            total += Math.max(0, KeyedFile.length(span));
        }
        if (total > maxBytes) {
            return null;
        }
        byte[] bytes = total == 0 ? NO_BYTES : new byte[(int) total];
        int position = 0;
        for (int index = 0; index < spans.length; index++) {
            KeyedFile file = files[index];
            if (file != null && spans[index] != KeyedFile.ABSENT) {
                int length = KeyedFile.length(spans[index]);
                MemorySegment.copy(
                        file.bytes(), ValueLayout.JAVA_BYTE, KeyedFile.start(spans[index]), bytes, position, length);
                spans[index] = KeyedFile.span(position, length);
                position += length;
            }
        }
        return new Rows(bytes, spans);
    }
}
