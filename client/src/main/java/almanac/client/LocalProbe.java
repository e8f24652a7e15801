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

    private static final int USUAL_KEY_BYTES = 16;

    private final @Nullable LocalImage[] images;
    private final @Nullable String[] asked;
    private final byte[][] segments;

    /** First each key's entry in its segment's index, and then the place of its cells. */
    private final int[] places;

    /** The stored forms of a window's keys, end to end. The arrays below are a window's too. */
    private final BinaryWriter keys;

    private final int[] keyEnds;
    private final long[] hashes;

    /** For each key, the bytes of its cells. */
    private final int[] lengths;

    /** Means nothing, but keeps the compiler from dropping loads. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    /** For each index with an image, it leaves the place of the key's cells, or {@link Rows#ABSENT}, and their segment. */
    LocalProbe(@Nullable LocalImage[] images, @Nullable String[] asked, byte[][] segments, int[] places) {
        this.images = images;
        this.asked = asked;
        this.segments = segments;
        this.places = places;
        lengths = new int[asked.length];
        hashes = new long[Math.min(WINDOW, asked.length)];
        keyEnds = new int[hashes.length + 1];
        keys = new BinaryWriter(USUAL_KEY_BYTES * hashes.length);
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
        encode(from, to);
        findSegments(from, to);
        loadBuckets(from, to);
        for (int slot = from; slot < to; slot++) {
            int keyAt = keyEnds[slot - from];
            int keyLength = keyEnds[slot - from + 1] - keyAt;
            long cells = Segment.find(segments[slot], places[slot], keys.array(), keyAt, keyLength);
            LocalImage image = images[slot];
            if (cells == Segment.NO_CELLS && image != null && image.shape.match() == Match.CIDR) {
                cells = findWider(image, Arrays.copyOfRange(keys.array(), keyAt, keyAt + keyLength), slot);
            }
            places[slot] = (int) (cells >> Integer.SIZE);
            lengths[slot] = (int) cells;
        }
    }

    private void encode(int from, int to) {
        int sum = 0;
        for (int slot = from; slot < to; slot++) {
            String key = asked[slot];
            sum += key == null ? 0 : key.length();
        }
        loaded += sum;
        keys.cutTo(0);
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            if (image != null) {
                image.shape.writeFirstKey(Objects.requireNonNull(asked[slot]), keys);
            }
            keyEnds[slot - from + 1] = keys.length();
        }
    }

    private void findSegments(int from, int to) {
        byte[] text = keys.array();
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            int keyAt = keyEnds[slot - from];
            hashes[slot - from] =
                    image == null ? 0 : Segment.hash(image.seed, text, keyAt, keyEnds[slot - from + 1] - keyAt);
        }
        for (int slot = from; slot < to; slot++) {
            LocalImage image = images[slot];
            segments[slot] = image == null ? Segment.EMPTY : image.segmentOf(hashes[slot - from]);
        }
    }

    private void loadBuckets(int from, int to) {
        for (int slot = from; slot < to; slot++) {
            places[slot] = Segment.entryOf(segments[slot], hashes[slot - from]);
        }
        for (int slot = from; slot < to; slot++) {
            lengths[slot] = Segment.bucketAt(segments[slot], places[slot]);
        }
        int sum = 0;
        for (int slot = from; slot < to; slot++) {
            byte[] segment = segments[slot];
            int end = Segment.bucketAt(segment, places[slot] + Integer.BYTES);
            sum += segment[Math.min(lengths[slot], end - 1)] + segment[end - 1];
        }
        loaded += sum;
    }

    /** After {@link #find}, copies the rows' cells into one array, which takes the place of their segments. */
    void gather(int from, int to) {
        int bytes = 0;
        for (int slot = from; slot < to; slot++) {
            bytes = Math.addExact(bytes, lengths[slot]);
        }
        byte[] cells = new byte[bytes];
        for (int slot = from, free = 0; slot < to; slot++) {
            if (places[slot] != Rows.ABSENT) {
                copy(segments[slot], places[slot], cells, free, lengths[slot]);
                places[slot] = free;
                free += lengths[slot];
            }
            segments[slot] = cells;
        }
    }

    /** Quicker than the library's call for a few bytes. It may write over those that follow. */
    private static void copy(byte[] source, int from, byte[] target, int to, int length) {
        int words = 3 * Long.BYTES;
        if (length <= words && from <= source.length - words && to <= target.length - words) {
            BinaryReader.LONGS.set(target, to, (long) BinaryReader.LONGS.get(source, from));
            BinaryReader.LONGS.set(target, to + 8, (long) BinaryReader.LONGS.get(source, from + 8));
            BinaryReader.LONGS.set(target, to + 16, (long) BinaryReader.LONGS.get(source, from + 16));
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }

    /** Tries the wider ranges that may hold an address. */
    private long findWider(LocalImage image, byte[] missed, int slot) {
        byte[] key = missed;
        long cells = Segment.NO_CELLS;
        while (cells == Segment.NO_CELLS
                && (key = image.shape.nextKey(Objects.requireNonNull(asked[slot]), key)) != null) {
            long hash = image.hash(key);
            segments[slot] = image.segmentOf(hash);
            cells = Segment.find(segments[slot], Segment.entryOf(segments[slot], hash), key, 0, key.length);
        }
        return cells;
    }

    private Rows rows(Query query, LocalImage image, int first, boolean isStale) {
        int end = first + query.keys().size();
        gather(first, end);
        byte[] cells = end == first ? Rows.NO_CELLS : segments[first];
        return Rows.ofLocal(
                query, image.version, isStale, image.shape.columns(), cells, Arrays.copyOfRange(places, first, end));
    }
}
