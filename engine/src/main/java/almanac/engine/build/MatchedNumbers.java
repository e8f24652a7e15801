package almanac.engine.build;

import almanac.format.view.RowMatcher;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;

/** Gathers what a {@link RowMatcher} finds. One thread at a time. */
final class MatchedNumbers implements RowMatcher.Matches {
    /** Each is its first row above its length. They are quicker to add in order. */
    private final LongStream.Builder stretches = LongStream.builder();

    private final IntStream.Builder strays = IntStream.builder();
    private final IntStream.Builder replaced = IntStream.builder();
    private final IntStream.Builder kept = IntStream.builder();

    private final boolean isAtBase;

    /** A repeated row must have the cells that its key had at the upload's base. In a later file, that is sure only of rows which no difference has. */
    MatchedNumbers(boolean isAtBase) {
        this.isAtBase = isAtBase;
    }

    @Override
    public boolean mayRestOnDifferences() {
        return isAtBase;
    }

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
        Runs runs = new Runs(all.length);
        for (int next = 0; next < all.length; ) {
            long first = all[next] >>> (Integer.SIZE - 1);
            long end = first;
            // They overlap if a row was sent twice.
            for (; next < all.length && all[next] >>> (Integer.SIZE - 1) <= end; next++) {
                end = Math.max(end, (all[next] >>> (Integer.SIZE - 1)) + (all[next] & Integer.MAX_VALUE));
            }
            runs.add(first, end);
        }
        return runs.finish();
    }

    /** Makes a bitmap of stretches that come in order and don't touch. The library would search for the place of each. */
    private static final class Runs {
        private final RoaringBitmap rows = new RoaringBitmap();
        /** Of the last container: each run's start, and its length less one. */
        private final char[] runs;

        private int count;
        private char key;

        Runs(int most) {
            runs = new char[2 * most];
        }

        void add(long first, long end) {
            for (long from = first; from < end; from = (from | Character.MAX_VALUE) + 1) {
                if (from >>> Character.SIZE != key) {
                    endContainer();
                    key = (char) (from >>> Character.SIZE);
                }
                runs[count++] = (char) from;
                runs[count++] = (char) (Math.min(end - 1, from | Character.MAX_VALUE) - from);
            }
        }

        RoaringBitmap finish() {
            endContainer();
            return rows;
        }

        private void endContainer() {
            if (count > 0) {
                rows.append(key, new RunContainer(Arrays.copyOf(runs, count), count / 2));
                count = 0;
            }
        }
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
