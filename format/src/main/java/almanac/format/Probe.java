package almanac.format;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of some keys, going down a table's layers. It goes over the keys in passes, so that the cache misses of
 * different keys overlap.
 */
final class Probe {
    private static final long UNDECIDED = -2;
    private static final int FIRST_ROW_BYTES = 24;

    /** What is loaded ahead for more keys than this has left the cache by their turn. */
    private static final int KEYS_PER_PASS = 128;

    private final Keys keys;
    private final int maxBytes;
    private final long[] hashes;
    private final long[] spans;
    private final Found found;

    /** For each key whose entry needs the file's row, the span of that entry. Null until there is one. */
    private long @Nullable [] partial;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    Probe(Keys keys, KeyHash hash, int maxBytes) {
        this.keys = keys;
        this.maxBytes = maxBytes;
        hashes = new long[keys.count()];
        spans = new long[keys.count()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = hash.of(keys.bytes(), keys.start(index), keys.length(index));
            spans[index] = UNDECIDED;
        }
        found = new Found(FIRST_ROW_BYTES * hashes.length);
    }

    /** The layers of edits, then those of differences, each newest first. */
    void runs(OpenLayer[] layers) {
        long[] masks = FileLayout.filterMasks(hashes);
        int[] candidates = new int[hashes.length];
        for (OpenLayer layer : layers) {
            int count = layer.sift(hashes, masks, candidates);
            for (int candidate = 0; candidate < count && found.size() <= maxBytes; candidate++) {
                int index = candidates[candidate];
                if (spans[index] == UNDECIDED && (layer.kind().isOfFile() || !hasEntry(index))) {
                    KeyedFile file = layer.fileFor(hashes[index]);
                    long value = find(file, file.bucketSpan(hashes[index]), index);
                    if (value != KeyedFile.ABSENT) {
                        take(index, layer.kind(), value);
                    }
                }
            }
        }
    }

    void base(OpenLayer base) {
        int count = hashes.length;
        MemorySegment[] files = new MemorySegment[count];
        long[] buckets = new long[count];
        for (int index = 0; index < count; index++) {
            KeyedFile file = base.fileFor(hashes[index]);
            files[index] = file.bytes();
            buckets[index] = file.layout().indexSpan(hashes[index], hashes[index]);
        }
        touch(files, buckets, 1);
        for (int index = 0; index < count; index++) {
            buckets[index] = base.fileFor(hashes[index]).bucketSpan(hashes[index]);
        }
        touch(files, buckets, 0);
        touch(files, buckets, 2);
        touch(files, buckets, 1);
        for (int index = 0; index < count && found.size() <= maxBytes; index++) {
            if (spans[index] == UNDECIDED) {
                takeFileRow(index, find(base.fileFor(hashes[index]), buckets[index], index));
            }
        }
    }

    void base(IndexedRows rows) {
        IndexedRows.Search search = rows.new Search();
        for (int index = 0; index < hashes.length && found.size() <= maxBytes; index++) {
            if (index % KEYS_PER_PASS == 0) {
                loaded += rows.prefetch(hashes, index, Math.min(hashes.length, index + KEYS_PER_PASS));
            }
            if (spans[index] == UNDECIDED) {
                takeFileRow(
                        index, search.find(hashes[index], keys.bytes(), keys.start(index), keys.length(index), found));
            }
        }
    }

    /** Null if the rows hold too many bytes. */
    @Nullable
    Rows rows() {
        if (found.size() > maxBytes) {
            return null;
        }
        for (int index = 0; index < spans.length; index++) {
            spans[index] = Math.max(spans[index], KeyedFile.ABSENT);
        }
        return new Rows(Arrays.copyOf(found.array(), found.size()), spans);
    }

    /** Loads the byte that lies so many halves into each span. The shorter this loop, the more misses are under way. */
    private void touch(MemorySegment[] files, long[] buckets, int halves) {
        int sum = 0;
        for (int index = 0; index < files.length; index++) {
            long span = buckets[index];
            sum += KeyedFile.byteAt(files[index], KeyedFile.start(span) + (KeyedFile.length(span) >> 1) * halves);
        }
        loaded += sum;
    }

    private boolean hasEntry(int index) {
        return partial != null && partial[index] != 0;
    }

    private void take(int index, Layer.Kind kind, long value) {
        int start = KeyedFile.start(value);
        if (kind.deletes()) {
            spans[index] = KeyedFile.ABSENT;
        } else if (kind.isOfFile()) {
            takeFileRow(index, value);
        } else if (EntryBytes.isWhole(found.array(), start)) {
            int cellsStart = EntryBytes.cellsAt(found.array(), start);
            spans[index] = found.keep(KeyedFile.span(cellsStart, start + KeyedFile.length(value) - cellsStart));
        } else {
            partial = partial != null ? partial : new long[hashes.length];
            partial[index] = found.keep(value);
        }
    }

    private void takeFileRow(int index, long row) {
        if (row == KeyedFile.ABSENT || partial == null || partial[index] == 0) {
            spans[index] = row == KeyedFile.ABSENT ? row : found.keep(row);
            return;
        }
        int rowEnd = KeyedFile.start(row) + KeyedFile.length(row);
        byte[] bytes = found.reserve(rowEnd + KeyedFile.length(row) + KeyedFile.length(partial[index]));
        int end = EntryBytes.overlay(
                bytes, KeyedFile.start(partial[index]), bytes, KeyedFile.start(row), rowEnd, bytes, rowEnd);
        spans[index] = found.keep(KeyedFile.span(rowEnd, end - rowEnd));
    }

    private long find(KeyedFile file, long bucket, int index) {
        int start = found.size();
        int end = Math.addExact(start, KeyedFile.length(bucket));
        byte[] bytes = found.reserve(end);
        file.copyBucket(hashes[index], bucket, bytes, start);
        return KeyedFile.search(bytes, start, end, keys.bytes(), keys.start(index), keys.length(index));
    }
}
