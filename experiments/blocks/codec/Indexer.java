package almanac.format.block;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Makes the indexes of slices. The builder has already sorted the rows by slice, so nothing is sorted or spilled here, and
 * the only memory is one slice's index. One thread at a time; several may share a shard's slices.
 */
public final class Indexer {
    /** Until a line is sealed, the place of its check counts its filled slots. */
    private static final int FILLED = SliceLayout.CHECKED_BYTES;

    public interface Duplicates {
        /** A row has the key of an earlier one. Only a key's first row is indexed. Calls come in the order of the file. */
        void add(long firstPosition, long position);
    }

    private final Shard shard;
    private final Checks checks = new Checks();
    private final StripeKeys keys;
    private final RowReader reader = new RowReader();
    private final Place place = new Place();
    private final Buffer lines = new Buffer(0);
    private final Buffer otherKey = new Buffer(0);

    /** The rows in hand that have no slot yet. */
    private final int[] waiting = new int[StripeKeys.MAX_ROWS];

    /** Of each row's own line. */
    private final int[] offsets = new int[StripeKeys.MAX_ROWS];

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    public Indexer(Shard shard) {
        this.shard = shard;
        keys = new StripeKeys(shard.hash());
    }

    /** The result is this indexer's own again at its next call. It has checked every block of the slice. */
    public ByteBuffer index(int slice, Duplicates duplicates) {
        SliceLayout layout = shard.layout(slice);
        Arrays.fill(lines.reach(layout.indexBytes()), 0, layout.indexBytes(), (byte) 0);
        for (int frame = 0; frame < shard.frames(); frame++) {
            long first = layout.position(frame, 0);
            keys.forEach(shard.frame(frame), slice, () -> {
                findLines(layout);
                loadLines();
                for (int at = 0, count = insertPlain(layout, first); at < count; at++) {
                    insert(layout, slice, waiting[at], first + keys.places[waiting[at]], duplicates);
                }
            });
        }
        for (int line = 0; line < layout.lines; line++) {
            checks.seal(lines.bytes, line * SliceLayout.LINE_BYTES, SliceLayout.CHECKED_BYTES, layout.salt, line);
        }
        return ByteBuffer.wrap(lines.bytes, 0, layout.indexBytes());
    }

    private void findLines(SliceLayout layout) {
        for (int row = 0; row < keys.count; row++) {
            offsets[row] = layout.line(keys.hashes[row]) * SliceLayout.LINE_BYTES;
        }
    }

    /** The shorter this loop, the more cache misses are under way. */
    private void loadLines() {
        byte[] bytes = lines.bytes;
        int sum = 0;
        for (int row = 0; row < keys.count; row++) {
            sum += bytes[offsets[row]] + bytes[offsets[row] + FILLED];
        }
        loaded += sum;
    }

    /**
     * Inserts the rows whose line has room and lacks their tag, and returns how many are left waiting. Once a row waits, so
     * does every later one with its key, which keeps them in order.
     */
    private int insertPlain(SliceLayout layout, long first) {
        byte[] bytes = lines.bytes;
        long[] hashes = keys.hashes;
        int[] places = keys.places;
        int[] offsets = this.offsets;
        int left = 0;
        for (int row = 0, count = keys.count; row < count; row++) {
            int at = offsets[row];
            int slot = bytes[at + FILLED];
            if (slot == layout.slots || layout.matches(bytes, at, hashes[row]) != 0) {
                waiting[left++] = row;
            } else {
                bytes[at + FILLED] = (byte) (slot + 1);
                layout.put(bytes, at, slot, hashes[row], first + places[row]);
            }
        }
        return left;
    }

    private void insert(SliceLayout layout, int slice, int row, long position, Duplicates duplicates) {
        byte[] bytes = lines.bytes;
        long hash = keys.hashes[row];
        for (int line = layout.line(hash); ; line = layout.after(line)) {
            int at = line * SliceLayout.LINE_BYTES;
            for (int same = layout.matches(bytes, at, hash); same != 0; same &= same - 1) {
                long earlier = layout.positionIn(bytes, at, Integer.numberOfTrailingZeros(same), hash);
                if (earlier >= 0 && hasKey(slice, earlier, row)) {
                    duplicates.add(earlier, position);
                    return;
                }
            }
            if (bytes[at + FILLED] < layout.slots) {
                layout.put(bytes, at, bytes[at + FILLED]++, hash, position);
                return;
            }
        }
    }

    private boolean hasKey(int slice, long position, int row) {
        otherKey.size = 0;
        place.set(shard, slice, position);
        place.readKey(reader, otherKey);
        return keys.hasKey(row, otherKey.bytes, otherKey.size - Words.number(otherKey.bytes, 0), otherKey.size);
    }
}
