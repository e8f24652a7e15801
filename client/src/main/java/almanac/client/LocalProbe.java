package almanac.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds many keys in their tables' images. A key takes several loads from memory, each of which needs the last. So all keys take each
 * step together, and their cache misses overlap.
 */
final class LocalProbe {
    /** Enough for the misses to overlap, and so few that what is loaded ahead stays in the cache. */
    static final int WINDOW = 128;

    private final @Nullable LocalImage[] images;
    private final @Nullable String[] asked;
    private final byte[][] segments;

    /** First each key's entry in its segment's index, and then its record. */
    private final int[] places;

    private final byte[][] keys;
    private final long[] hashes;

    /** Means nothing, but keeps the compiler from dropping loads. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    /** For each index with an image, it leaves the key's record, or {@link Rows#ABSENT}, and that record's segment. */
    LocalProbe(@Nullable LocalImage[] images, @Nullable String[] asked, byte[][] segments, int[] records) {
        this.images = images;
        this.asked = asked;
        this.segments = segments;
        this.places = records;
        keys = new byte[Math.min(WINDOW, asked.length)][];
        hashes = new long[keys.length];
    }

    /** Answers each query that has an image. */
    static void answer(Query[] queries, @Nullable LocalImage[] images, long nowMillis, @Nullable Rows[] answers) {
        int count = 0;
        for (int index = 0; index < queries.length; index++) {
            count += images[index] == null ? 0 : queries[index].keys().size();
        }
        LocalProbe probe = new LocalProbe(new LocalImage[count], new String[count], new byte[count][], new int[count]);
        for (int index = 0, slot = 0; index < queries.length; index++) {
            List<String> keys = queries[index].keys();
            for (int key = 0; images[index] != null && key < keys.size(); key++, slot++) {
                probe.images[slot] = images[index];
                probe.asked[slot] = keys.get(key);
            }
        }
        for (int from = 0; from < count; from += WINDOW) {
            probe.find(from, Math.min(count, from + WINDOW));
        }
        for (int index = 0, slot = 0; index < queries.length; index++) {
            LocalImage image = images[index];
            if (image != null) {
                answers[index] = probe.rows(queries[index], image, slot, nowMillis > image.freshUntilMillis);
                slot += queries[index].keys().size();
            }
        }
    }

    /** At most a {@link #WINDOW}. */
    void find(int from, int to) {
        int sum = 0;
        for (int slot = from; slot < to; slot++) {
            String key = asked[slot];
            sum += key == null ? 0 : key.length();
        }
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            if (image != null) {
                keys[slot - from] = image.shape.firstKey(Objects.requireNonNull(asked[slot]));
                hashes[slot - from] = image.hash(keys[slot - from]);
            }
        }
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            segments[slot] = image == null ? Segment.EMPTY : image.segmentOf(hashes[slot - from]);
        }
        for (int slot = from; slot < to; slot++) {
            places[slot] = Segment.entryOf(segments[slot], hashes[slot - from]);
        }
        for (int slot = from; slot < to; slot++) {
            hashes[slot - from] = Segment.bucketAt(segments[slot], places[slot]);
        }
        for (int slot = from; slot < to; slot++) {
            byte[] segment = segments[slot];
            int end = Segment.bucketAt(segment, places[slot] + Integer.BYTES);
            sum += segment[Math.min((int) hashes[slot - from], end - 1)] + segment[end - 1];
        }
        loaded += sum;
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            if (image != null) {
                search(image, keys[slot - from], slot);
            }
        }
    }

    private void search(LocalImage image, byte[] firstKey, int slot) {
        byte[] key = firstKey;
        int record = Segment.find(segments[slot], places[slot], key, 0, key.length);
        while (record == Rows.ABSENT && (key = image.shape.nextKey(Objects.requireNonNull(asked[slot]), key)) != null) {
            long hash = image.hash(key);
            segments[slot] = image.segmentOf(hash);
            record = Segment.find(segments[slot], Segment.entryOf(segments[slot], hash), key, 0, key.length);
        }
        places[slot] = record;
    }

    @SuppressWarnings("ReferenceEquality") // Rows of one segment need no copy.
    private Rows rows(Query query, LocalImage image, int first, boolean isStale) {
        int[] rowAt = new int[query.keys().size()];
        byte[] shared = Rows.NO_CELLS;
        int bytes = 0;
        boolean areApart = false;
        for (int index = 0; index < rowAt.length; index++) {
            int record = places[first + index];
            byte[] segment = segments[first + index];
            rowAt[index] = record == Rows.ABSENT ? Rows.ABSENT : Segment.cellsAt(segment, record);
            if (record != Rows.ABSENT) {
                areApart |= shared.length > 0 && shared != segment;
                shared = segment;
                bytes += Segment.endOf(segment, record) - rowAt[index];
            }
        }
        byte[] cells = areApart ? gathered(first, rowAt, bytes) : shared;
        return Rows.ofLocal(query, image.version, isStale, image.shape.columns(), cells, rowAt);
    }

    private byte[] gathered(int first, int[] rowAt, int bytes) {
        byte[] cells = new byte[bytes];
        for (int index = 0, free = 0; index < rowAt.length; index++) {
            if (rowAt[index] != Rows.ABSENT) {
                byte[] segment = segments[first + index];
                int length = Segment.endOf(segment, places[first + index]) - rowAt[index];
                System.arraycopy(segment, rowAt[index], cells, free, length);
                rowAt[index] = free;
                free += length;
            }
        }
        return cells;
    }
}
