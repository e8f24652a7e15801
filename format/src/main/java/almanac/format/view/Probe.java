package almanac.format.view;

import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.Found;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Outline;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSearch;
import almanac.format.rows.StripeSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of some keys, going down a table's layers. Each layer gets only the keys that are still undecided, and goes
 * over them in passes, so that the cache misses of different keys overlap.
 */
final class Probe {
    private static final long UNDECIDED = -2;
    private static final int FIRST_ROW_BYTES = 24;
    /** The most room that is made before the rows are found. */
    private static final int MOST_AHEAD_BYTES = 128 << 10;

    /** What is loaded ahead for more keys than this has left the cache by their turn. */
    private static final int KEYS_PER_PASS = 128;

    private final Keys keys;
    private int maxBytes;
    private final long[] spans;
    private final Found found;

    /** The undecided keys come first in these: their places among all, and their hashes. */
    private final int[] open;

    private final long[] hashes;
    private int openCount;

    /** For each key whose entry needs the file's row, the span of that entry. Null until there is one. */
    private long @Nullable [] partial;

    /** For how many keys the layers were loaded ahead. */
    private int aheadKeys;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    Probe(Keys keys, KeyHash hash, int maxBytes, int usualRowBytes) {
        this.keys = keys;
        this.maxBytes = maxBytes;
        openCount = keys.count();
        open = new int[openCount];
        hashes = new long[openCount];
        spans = new long[openCount];
        for (int index = 0; index < openCount; index++) {
            open[index] = index;
            hashes[index] = hash.of(keys.bytes(), keys.start(index), keys.length(index));
            spans[index] = UNDECIDED;
        }
        found = new Found(
                (int) Math.min((long) Math.max(FIRST_ROW_BYTES, usualRowBytes) * openCount, MOST_AHEAD_BYTES));
    }

    /** The layers of edits, then those of differences, each newest first. The filter has the keys of the first so many. */
    void runs(OpenLayer[] layers, @Nullable EditFilter filter, int filtered) {
        if (filter != null) {
            int all = openCount;
            int passed = moveForward(filter);
            openCount = passed;
            runs(layers, 0, filtered);
            System.arraycopy(open, passed, open, openCount, all - passed);
            System.arraycopy(hashes, passed, hashes, openCount, all - passed);
            openCount += all - passed;
        }
        runs(layers, filtered, layers.length);
    }

    /** Puts the undecided keys that pass a filter before the others, and returns how many they are. */
    private int moveForward(EditFilter filter) {
        int sum = 0;
        for (int at = 0; at < openCount; at++) {
            sum += (int) filter.word(hashes[at]);
        }
        loaded += sum;
        int passed = 0;
        for (int at = 0; at < openCount; at++) {
            long hash = hashes[at];
            if (filter.mayHave(hash)) {
                int index = open[at];
                hashes[at] = hashes[passed];
                open[at] = open[passed];
                hashes[passed] = hash;
                open[passed++] = index;
            }
        }
        return passed;
    }

    private void runs(OpenLayer[] layers, int from, int to) {
        if (from == to || openCount == 0) {
            return;
        }
        long[] masks = FileLayout.filterMasks(Arrays.copyOf(hashes, openCount));
        int[] candidates = new int[openCount];
        long[] buckets = new long[Math.min(openCount, KEYS_PER_PASS)];
        loadAhead(layers, from, to);
        for (int next = from; next < to && openCount > 0; next++) {
            OpenLayer layer = layers[next];
            layer.fetch(hashes, openCount);
            int count = layer.sift(hashes, masks, openCount, candidates);
            if (count > 0 && search(layer, candidates, count, buckets)) {
                dropDecided(candidates[0], masks);
            }
        }
    }

    /** A busy table has a dozen small layers, whose cache misses would otherwise come one after another. */
    private void loadAhead(OpenLayer[] layers, int from, int to) {
        aheadKeys = openCount;
        int sum = 0;
        for (int next = from; next < to; next++) {
            KeyedFile file = layers[next].onHeap();
            sum += file == null ? 0 : file.loadFields();
        }
        for (int next = from; next < to; next++) {
            KeyedFile file = layers[next].onHeap();
            sum += file == null ? 0 : file.loadAhead(aheadKeys);
        }
        loaded += sum;
    }

    void base(OpenLayer base, KeyHash hash) {
        if (base.fetch(hashes, openCount)) {
            for (int at = 0; at < openCount && found.size() <= maxBytes; at++) {
                takeFileRow(open[at], findFetched(base.fileFor(hashes[at]), hash, at));
            }
            return;
        }
        int[] all = new int[openCount];
        for (int at = 0; at < openCount; at++) {
            all[at] = at;
        }
        search(base, all, openCount, new long[Math.min(openCount, KEYS_PER_PASS)]);
    }

    void base(IndexedRows rows) {
        RowSearch search = rows.search(Math.min(openCount, KEYS_PER_PASS));
        for (int from = 0; from < openCount && found.size() <= maxBytes; from += KEYS_PER_PASS) {
            int to = Math.min(openCount, from + KEYS_PER_PASS);
            search.expect(hashes, from, to);
            for (int at = from; at < to && found.size() <= maxBytes; at++) {
                int index = open[at];
                takeFileRow(
                        index,
                        search.cellsOfExpected(
                                at - from, hashes[at], keys.bytes(), keys.start(index), keys.ends()[index], found));
            }
        }
    }

    /** Sets the undecided keys of all other stripes aside, and returns their places among all. */
    int[] keepOnly(StripeSet stripes) {
        int[] others = new int[openCount];
        int kept = 0;
        for (int at = 0; at < openCount; at++) {
            others[at - kept] = open[at];
            open[kept] = open[at];
            hashes[kept] = hashes[at];
            kept += stripes.holds(hashes[at]) ? 1 : 0;
        }
        others = Arrays.copyOf(others, openCount - kept);
        openCount = kept;
        return others;
    }

    /** Takes what the row files have for the keys at those places. */
    void takeFileRows(int[] places, Rows rows) {
        for (int at = 0; at < places.length && found.size() <= maxBytes; at++) {
            long row = rows.spans()[at];
            if (row != Span.ABSENT) {
                int start = found.size();
                System.arraycopy(
                        rows.bytes(),
                        Span.start(row),
                        found.reserve(start + Span.length(row)),
                        start,
                        Span.length(row));
                takeFileRow(places[at], Span.of(start, Span.length(row)));
            }
        }
    }

    /** As if the rows held too many bytes. */
    void giveUp() {
        maxBytes = -1;
    }

    /** Null if the rows hold too many bytes. */
    @Nullable
    Rows rows() {
        if (found.size() > maxBytes) {
            return null;
        }
        for (int index = 0; index < spans.length; index++) {
            spans[index] = Math.max(spans[index], Span.ABSENT);
        }
        return new Rows(Arrays.copyOf(found.array(), found.size()), spans);
    }

    /** Looks for some of the undecided keys in a layer. Returns whether it had any. */
    private boolean search(OpenLayer layer, int[] candidates, int count, long[] buckets) {
        boolean any = false;
        for (int from = 0; from < count && found.size() <= maxBytes; from += buckets.length) {
            int some = Math.min(count - from, buckets.length);
            loadBuckets(layer, candidates, from, some, buckets);
            for (int one = 0; one < some && found.size() <= maxBytes; one++) {
                int at = candidates[from + one];
                if (layer.kind().isOfFile() || !hasEntry(open[at])) {
                    long value = find(layer.fileFor(hashes[at]), buckets[one], at);
                    if (value != Span.ABSENT) {
                        take(open[at], layer.kind(), value);
                        any = true;
                    }
                }
            }
        }
        return any;
    }

    /** Finds the spans of some candidates' buckets, and loads them. */
    private void loadBuckets(OpenLayer layer, int[] candidates, int from, int count, long[] buckets) {
        if (count == 1
                || (layer.kind() != Layer.Kind.BASE
                        && layer.onHeap() != null
                        && layer.onHeap().isLoadedAhead(aheadKeys))) {
            for (int one = 0; one < count; one++) {
                long hash = hashes[candidates[from + one]];
                buckets[one] = layer.fileFor(hash).bucketSpan(hash);
            }
            return;
        }
        KeyedFile[] files = new KeyedFile[count];
        for (int one = 0; one < count; one++) {
            long hash = hashes[candidates[from + one]];
            files[one] = layer.fileFor(hash);
            buckets[one] = files[one].layout().indexSpan(hash, hash);
        }
        touch(files, buckets, 1);
        for (int one = 0; one < count; one++) {
            buckets[one] = files[one].bucketSpan(hashes[candidates[from + one]]);
        }
        touch(files, buckets, 0);
        touch(files, buckets, 2);
        touch(files, buckets, 1);
    }

    /** Loads the byte that lies so many halves into each span. The shorter this loop, the more misses are under way. */
    private void touch(KeyedFile[] files, long[] buckets, int halves) {
        int sum = 0;
        for (int index = 0; index < files.length; index++) {
            long span = buckets[index];
            sum += files[index].byteAt(Span.start(span) + (Span.length(span) >> 1) * halves);
        }
        loaded += sum;
    }

    /** None before {@code from} has been decided. */
    private void dropDecided(int from, long[] masks) {
        int kept = from;
        for (int at = from; at < openCount; at++) {
            open[kept] = open[at];
            hashes[kept] = hashes[at];
            masks[kept] = masks[at];
            kept += spans[open[at]] == UNDECIDED ? 1 : 0;
        }
        openCount = kept;
    }

    private boolean hasEntry(int index) {
        return partial != null && partial[index] != 0;
    }

    private void take(int index, Layer.Kind kind, long value) {
        if (kind.deletes()) {
            spans[index] = Span.ABSENT;
        } else if (kind.isOfFile()) {
            takeFileRow(index, value);
        } else if (EntryBytes.isWhole(found.array(), Span.start(value))) {
            spans[index] = found.keepCellsOf(value);
        } else {
            partial = partial != null ? partial : new long[hashes.length];
            partial[index] = found.keep(value);
        }
    }

    private void takeFileRow(int index, long row) {
        spans[index] = found.keepUnder(partial == null || partial[index] == 0 ? Span.ABSENT : partial[index], row);
    }

    private long findFetched(KeyedFile file, KeyHash hash, int at) {
        Outline outline = file.outline();
        if (outline == null) {
            return find(file, file.bucketSpan(hashes[at]), at);
        }
        long group = outline.groupSpan(hashes[at]);
        int end = Math.addExact(found.size(), Span.length(group));
        outline.copyGroup(hash, hashes[at], group, found.reserve(end), found.size());
        return KeyedFile.search(
                found.array(), found.size(), end, keys.bytes(), keys.start(open[at]), keys.length(open[at]));
    }

    private long find(KeyedFile file, long bucket, int at) {
        return file.findAt(
                file.entryOf(hashes[at]), bucket, keys.bytes(), keys.start(open[at]), keys.length(open[at]), found);
    }
}
