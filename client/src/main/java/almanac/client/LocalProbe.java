package almanac.client;

import java.util.Arrays;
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
            } else {
                places[slot] = Rows.ABSENT;
            }
        }
    }

    /**
     * After {@link #find}, copies the rows' cells into one array, which takes the place of their segments. Each record becomes the place of
     * its first cell there.
     */
    void gather(int from, int to) {
        int bytes = 0;
        for (int slot = from; slot < to; slot++) {
            int record = places[slot];
            if (record != Rows.ABSENT) {
                bytes += Segment.endOf(segments[slot], record) - Segment.cellsAt(segments[slot], record);
            }
        }
        byte[] cells = new byte[bytes];
        for (int slot = from, free = 0; slot < to; slot++) {
            int record = places[slot];
            if (record != Rows.ABSENT) {
                int at = Segment.cellsAt(segments[slot], record);
                int length = Segment.endOf(segments[slot], record) - at;
                System.arraycopy(segments[slot], at, cells, free, length);
                places[slot] = free;
                free += length;
            }
            segments[slot] = cells;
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

    private Rows rows(Query query, LocalImage image, int first, boolean isStale) {
        int end = first + query.keys().size();
        gather(first, end);
        byte[] cells = end == first ? Rows.NO_CELLS : segments[first];
        return Rows.ofLocal(
                query, image.version, isStale, image.shape.columns(), cells, Arrays.copyOfRange(places, first, end));
    }
}
