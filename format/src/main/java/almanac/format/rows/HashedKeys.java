package almanac.format.rows;

import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import java.util.List;

/**
 * The hashes of the keys in some of one row file's stripes. They are most of an index's work, and unlike its layout don't
 * depend on the files that are yet to come. Immutable.
 */
public final class HashedKeys {
    private final int firstStripe;
    private final int endStripe;
    private final List<OfFrame> frames;

    public HashedKeys(FileRef file, Source source, KeyHash hash, int firstStripe, int endStripe) {
        this.firstStripe = firstStripe;
        this.endStripe = endStripe;
        StripeKeys keys = new StripeKeys(hash);
        frames = new Catalog()
                .read(file, source).stream().map(in -> new OfFrame(in, keys)).toList();
    }

    public long heapBytes() {
        return frames.stream().mapToLong(OfFrame::heapBytes).sum();
    }

    boolean has(int fromStripe, int toStripe) {
        return firstStripe <= fromStripe && toStripe <= endStripe;
    }

    OfFrame of(int frame) {
        return frames.get(frame);
    }

    final class OfFrame {
        /** For each stripe, and then the end, its first among the hashes. */
        private final int[] starts = new int[endStripe - firstStripe + 1];

        private final int firstRow;
        private final long[] hashes;

        /** Empty if the frame is even, where a row's place is its number. */
        private final int[] places;

        private int filled;

        private OfFrame(OpenFrame in, StripeKeys keys) {
            int from = keys.startOf(in, firstStripe);
            firstRow = rowAt(in, from);
            hashes = new long[rowAt(in, keys.startOf(in, endStripe)) - firstRow];
            places = new int[in.frame().isEven() ? 0 : hashes.length];
            for (int stripe = firstStripe; stripe < endStripe; stripe++) {
                int to = keys.startOf(in, stripe + 1);
                keys.read(in, from, to, this::add);
                starts[stripe + 1 - firstStripe] = filled;
                from = to;
            }
        }

        int startOf(int stripe) {
            return starts[stripe - firstStripe];
        }

        void copy(int from, int count, long[] toHashes, int[] toPlaces) {
            System.arraycopy(hashes, from, toHashes, 0, count);
            if (places.length > 0) {
                System.arraycopy(places, from, toPlaces, 0, count);
            } else {
                for (int row = 0; row < count; row++) {
                    toPlaces[row] = firstRow + from + row;
                }
            }
        }

        private void add(long[] moreHashes, int[] morePlaces, int count) {
            System.arraycopy(moreHashes, 0, hashes, filled, count);
            if (places.length > 0) {
                System.arraycopy(morePlaces, 0, places, filled, count);
            }
            filled += count;
        }

        private long heapBytes() {
            return (long) Long.BYTES * hashes.length + (long) Integer.BYTES * (places.length + starts.length);
        }

        private static int rowAt(OpenFrame in, int offset) {
            return offset == in.frame().rowBytes() ? in.frame().rows() : new FrameReader(0).rowAt(in, offset);
        }
    }
}
