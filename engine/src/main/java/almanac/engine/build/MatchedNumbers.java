package almanac.engine.build;

import almanac.format.view.RowMatcher;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Gathers what a {@link RowMatcher} finds. One thread at a time. */
final class MatchedNumbers implements RowMatcher.Matches {
    /** Each is its first row above its length. They are quicker to add in order. */
    private final LongStream.Builder stretches = LongStream.builder();

    private final IntStream.Builder strays = IntStream.builder();
    private final IntStream.Builder replaced = IntStream.builder();
    private final IntStream.Builder kept = IntStream.builder();

    @Override
    public void add(long first, long end) {
        stretches.add(first << (Integer.SIZE - 1) | (end - first));
    }

    @Override
    public void addStray(long row) {
        strays.add((int) row);
    }

    @Override
    public void replace(long row) {
        replaced.add((int) row);
    }

    @Override
    public void keep(int offset) {
        kept.add(offset);
    }

    RoaringBitmap repeated() {
        long[] all = stretches.build().toArray();
        Arrays.sort(all);
        RoaringBitmap rows = new RoaringBitmap();
        for (int next = 0; next < all.length; ) {
            long first = all[next] >>> (Integer.SIZE - 1);
            long end = first;
            while (next < all.length && all[next] >>> (Integer.SIZE - 1) == end) {
                end += all[next++] & Integer.MAX_VALUE;
            }
            if (end == first + 1) {
                rows.add((int) first);
            } else {
                rows.add(first, end);
            }
        }
        return rows;
    }

    int[] strays() {
        return strays.build().toArray();
    }

    int[] replaced() {
        return replaced.build().toArray();
    }

    int[] kept() {
        return kept.build().toArray();
    }
}
