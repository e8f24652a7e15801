package almanac.format.block;

import almanac.format.Encoder;
import almanac.format.Keys;
import almanac.format.Rows;
import java.util.Arrays;
import java.util.List;

/**
 * Looks keys up in a shard, whether that is in memory or on a disk. It goes over them in passes, so that the waits of
 * different keys overlap. Every byte on which an answer rests is copied and checked first, and damage throws {@link
 * almanac.format.CorruptFileException}. One thread at a time.
 */
public final class Finder {
    private static final int KEYS_PER_PASS = 128;
    private static final long ABSENT = -1;

    private final Shard shard;
    private final Source[] indexes;
    private final Checks checks = new Checks();
    private final RowReader reader = new RowReader();
    private final Buffer found = new Buffer(256);
    private final byte[] line = new byte[SliceLayout.LINE_BYTES + Long.BYTES];
    private final long[] hashes = new long[KEYS_PER_PASS];
    private final long[] positions = new long[KEYS_PER_PASS];
    private final Place[] places = new Place[KEYS_PER_PASS];

    /** The keys of the pass that are undecided. */
    private final int[] open = new int[KEYS_PER_PASS];

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    /** Each of the shard's slices has its index. */
    public Finder(Shard shard, List<? extends Source> indexes) {
        this.shard = shard;
        this.indexes = indexes.toArray(new Source[0]);
        Arrays.setAll(places, _ -> new Place());
    }

    /** All the keys are of this shard. */
    public Rows find(Keys keys) {
        long[] spans = new long[keys.count()];
        Arrays.fill(spans, ABSENT);
        found.size = 0;
        for (int first = 0; first < spans.length; first += KEYS_PER_PASS) {
            int count = Math.min(KEYS_PER_PASS, spans.length - first);
            for (int key = 0; key < count; key++) {
                hashes[key] = shard.hash().of(keys.bytes(), keys.start(first + key), keys.length(first + key));
                open[key] = key;
            }
            expectLines(count);
            for (int misled = 0; count > 0; misled++) {
                count = locate(count, misled);
                expectRows(count);
                count = readRows(keys, first, count, spans);
            }
        }
        return new Rows(Arrays.copyOf(found.bytes, found.size), spans);
    }

    /** Each key's line, and the next, in which a full one goes on. */
    private void expectLines(int count) {
        for (int key = 0; key < count; key++) {
            SliceLayout layout = shard.layout(Slices.of(hashes[key]));
            positions[key] = (long) Math.min(layout.line(hashes[key]), layout.lines - 2) * SliceLayout.LINE_BYTES;
        }
        int sum = 0;
        for (int key = 0; key < count; key++) {
            sum += indexOf(Slices.of(hashes[key])).expect(positions[key], 2 * SliceLayout.LINE_BYTES);
        }
        loaded += sum;
    }

    /** Leaves open the keys for which the index has another row, after so many of other keys. Returns their number. */
    private int locate(int count, int misled) {
        int left = 0;
        for (int at = 0; at < count; at++) {
            long position = candidate(hashes[open[at]], misled);
            open[left] = open[at];
            positions[left] = position;
            left += (int) (~position >>> 63);
        }
        return left;
    }

    private long candidate(long hash, int skipped) {
        SliceLayout layout = shard.layout(Slices.of(hash));
        Source index = indexOf(Slices.of(hash));
        for (int number = layout.line(hash); ; number = layout.after(number)) {
            index.copy((long) number * SliceLayout.LINE_BYTES, line, 0, SliceLayout.LINE_BYTES);
            checks.verify(line, 0, SliceLayout.CHECKED_BYTES, layout.salt, number);
            for (int same = layout.matches(line, 0, hash); same != 0; same &= same - 1) {
                long position = layout.positionIn(line, 0, Integer.numberOfTrailingZeros(same), hash);
                if (position >= 0 && skipped-- == 0) {
                    return position;
                }
            }
            if (!layout.isFull(line, 0)) {
                return ABSENT;
            }
        }
    }

    private void expectRows(int count) {
        for (int at = 0; at < count; at++) {
            places[at].set(shard, Slices.of(hashes[open[at]]), positions[at]);
        }
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += places[at].expect();
        }
        loaded += sum;
    }

    /** Leaves open the keys whose row was another key's, and returns their number. */
    private int readRows(Keys keys, int first, int count, long[] spans) {
        int left = 0;
        for (int at = 0; at < count; at++) {
            int key = first + open[at];
            int start = found.size;
            places[at].readRow(reader, found);
            int length = Words.number(found.bytes, start);
            int cells = start + Encoder.numberBytes(length) + length;
            if (Arrays.equals(found.bytes, cells - length, cells, keys.bytes(), keys.start(key), keys.ends()[key])) {
                spans[key] = (long) cells << 32 | (found.size - cells);
            } else {
                found.size = start;
                open[left++] = open[at];
            }
        }
        return left;
    }

    private Source indexOf(int slice) {
        return indexes[slice - shard.slices().first()];
    }
}
