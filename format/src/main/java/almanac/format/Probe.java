package almanac.format;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of some keys, going down a table's layers. It goes over the keys in passes, so that the cache misses of
 * different keys overlap. Each bucket is copied behind the cells found so far, and is checked and searched there.
 */
final class Probe {
    private static final long UNDECIDED = -2;
    private static final int FIRST_BUCKET_BYTES = 192;
    private static final int FIRST_ROW_BYTES = 24;

    private final Keys keys;
    private final int maxBytes;
    private final long[] hashes;
    private final long[] spans;

    /** For each key whose entry needs the file's row, the span of that entry. Null until there is one. */
    private long @Nullable [] partial;

    private byte[] cells;
    private int size;

    Probe(Keys keys, KeyHash hash, int maxBytes) {
        this.keys = keys;
        this.maxBytes = maxBytes;
        hashes = new long[keys.count()];
        spans = new long[keys.count()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = hash.of(keys.bytes(), keys.start(index), keys.length(index));
            spans[index] = UNDECIDED;
        }
        cells = new byte[FIRST_BUCKET_BYTES + FIRST_ROW_BYTES * hashes.length];
    }

    /** The layers come newest first. */
    void edits(OpenLayer[] layers) {
        long[] masks = new long[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            masks[index] = FileLayout.filterMask(hashes[index]);
        }
        int[] candidates = new int[hashes.length];
        for (OpenLayer layer : layers) {
            int count = layer.sift(hashes, masks, candidates);
            for (int candidate = 0; candidate < count && size <= maxBytes; candidate++) {
                int index = candidates[candidate];
                if (spans[index] == UNDECIDED && (partial == null || partial[index] == 0)) {
                    KeyedFile file = layer.fileFor(hashes[index]);
                    long entry = find(file, file.bucketSpan(hashes[index]), index);
                    if (entry != KeyedFile.ABSENT) {
                        takeEntry(index, layer.kind(), entry);
                    }
                }
            }
        }
    }

    void base(OpenLayer base) {
        int count = hashes.length;
        MemorySegment[] files = new MemorySegment[count];
        long[] buckets = new long[count + 1];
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
        for (int index = 0; index < count && size <= maxBytes; index++) {
            if (spans[index] == UNDECIDED) {
                long value = find(base.fileFor(hashes[index]), buckets[index], index);
                takeFileRow(index, value);
            }
        }
    }

    /** Null if the rows hold too many bytes. */
    @Nullable
    Rows rows() {
        if (size > maxBytes) {
            return null;
        }
        for (int index = 0; index < spans.length; index++) {
            spans[index] = Math.max(spans[index], KeyedFile.ABSENT);
        }
        return new Rows(Arrays.copyOf(cells, size), spans);
    }

    /** Loads the byte that lies so many halves into each span. The shorter this loop, the more misses are under way. */
    private static void touch(MemorySegment[] files, long[] spans, int halves) {
        int sum = 0;
        for (int index = 0; index < files.length; index++) {
            long span = spans[index];
            sum += KeyedFile.byteAt(files[index], KeyedFile.start(span) + (KeyedFile.length(span) >> 1) * halves);
        }
        // Stored only so that the compiler keeps the loads.
        spans[files.length] += sum;
    }

    private void takeEntry(int index, Layer.Kind kind, long entry) {
        int start = KeyedFile.start(entry);
        if (kind == Layer.Kind.DELETES) {
            spans[index] = KeyedFile.ABSENT;
        } else if (EntryBytes.isWhole(cells, start)) {
            int cellsStart = EntryBytes.cellsAt(cells, start);
            spans[index] = keep(KeyedFile.span(cellsStart, start + KeyedFile.length(entry) - cellsStart));
        } else {
            partial = partial != null ? partial : new long[hashes.length];
            partial[index] = keep(entry);
        }
    }

    private void takeFileRow(int index, long row) {
        if (row == KeyedFile.ABSENT || partial == null || partial[index] == 0) {
            spans[index] = row == KeyedFile.ABSENT ? row : keep(row);
            return;
        }
        int rowEnd = KeyedFile.start(row) + KeyedFile.length(row);
        reserve(rowEnd + KeyedFile.length(row) + KeyedFile.length(partial[index]));
        int end = EntryBytes.overlay(
                cells, KeyedFile.start(partial[index]), cells, KeyedFile.start(row), rowEnd, cells, rowEnd);
        spans[index] = keep(KeyedFile.span(rowEnd, end - rowEnd));
    }

    private void reserve(int end) {
        if (end > cells.length) {
            cells = Arrays.copyOf(cells, Math.max(end, 2 * size + FIRST_BUCKET_BYTES));
        }
    }

    private long find(KeyedFile file, long bucket, int index) {
        int end = Math.addExact(size, KeyedFile.length(bucket));
        reserve(end);
        file.copyBucket(hashes[index], bucket, cells, size);
        return KeyedFile.search(cells, size, end, keys.bytes(), keys.start(index), keys.length(index));
    }

    private long keep(long found) {
        int length = KeyedFile.length(found);
        System.arraycopy(cells, KeyedFile.start(found), cells, size, length);
        size += length;
        return KeyedFile.span(size - length, length);
    }
}
