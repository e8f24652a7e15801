package almanac.format.rows;

import almanac.format.cells.KeyHash;
import almanac.format.codec.PackedKeys;

/** Hashes the keys of a frame's stripes, and checks their blocks. One thread at a time. */
final class StripeKeys {
    /** Each but the last has {@link PackedKeys#MAX_ROWS} rows. An index's bytes depend on that. */
    interface Batches {
        /** @param places where the rows start in their frame, in its {@link Frame#unit units} */
        void accept(long[] hashes, int[] places, int count);
    }

    private final FrameReader reader = new FrameReader(0);
    private final PackedKeys keys;
    private final int[] places = new int[PackedKeys.MAX_ROWS];

    StripeKeys(KeyHash hash) {
        keys = new PackedKeys(hash);
    }

    int startOf(OpenFrame in, int stripe) {
        return reader.startOfStripe(in, stripe);
    }

    /** The rows between two offsets. */
    void read(OpenFrame in, int from, int to, Batches batches) {
        Frame frame = in.frame();
        boolean isEven = frame.isEven();
        int start = from == to ? 0 : reader.load(in, from, to);
        int[] heads = keys.heads();
        int[] places = this.places;
        for (int at = start, end = start + to - from; at < end; ) {
            int first = (from + at - start) / frame.unit();
            at = keys.read(frame.codec(), isEven, reader.bytes(), at, end);
            for (int row = 0, count = keys.count(); row < count; row++) {
                places[row] = first + (isEven ? row : heads[row] - heads[0]);
            }
            batches.accept(keys.hashes(), places, keys.count());
        }
    }

    /** The same from rows that were hashed earlier, between two stripes. */
    void replay(HashedKeys.OfFrame hashed, int firstStripe, int endStripe, Batches batches) {
        int[] places = this.places;
        for (int at = hashed.startOf(firstStripe), end = hashed.startOf(endStripe); at < end; at += places.length) {
            int count = Math.min(places.length, end - at);
            hashed.copy(at, count, keys.hashes(), places);
            batches.accept(keys.hashes(), places, count);
        }
    }
}
