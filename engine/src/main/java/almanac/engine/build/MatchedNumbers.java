package almanac.engine.build;

import almanac.format.codec.Chunk;
import almanac.format.view.RowMatcher;
import almanac.format.view.TableView;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Gathers the numbers of the previous file's rows that some chunks repeat, and of those that they replace. One thread at a time. */
final class MatchedNumbers implements RowMatcher.Matches {
    /** Both are complete after {@link #finish}. */
    final RoaringBitmap repeated = new RoaringBitmap();

    final RoaringBitmap replaced = new RoaringBitmap();

    private final RowMatcher matcher;
    private final ObjIntConsumer<Chunk> others;

    /** Rows that follow no other, which are quicker to add all together. */
    private final IntStream.Builder loose = IntStream.builder();

    private final IntStream.Builder looseReplaced = IntStream.builder();

    /** {@code others} takes each row that is no repeat. */
    MatchedNumbers(TableView previous, ObjIntConsumer<Chunk> others) {
        this.matcher = new RowMatcher(previous);
        this.others = others;
    }

    void match(Chunk rows) {
        matcher.match(rows, this, others);
    }

    void finish() {
        matcher.finish(this);
        repeated.or(RoaringBitmap.bitmapOfUnordered(loose.build().toArray()));
        replaced.or(RoaringBitmap.bitmapOfUnordered(looseReplaced.build().toArray()));
    }

    @Override
    public void replace(long row) {
        looseReplaced.add((int) row);
    }

    @Override
    public void add(long first, long end) {
        if (end - first == 1) {
            loose.add((int) first);
        } else {
            repeated.add(first, end);
        }
    }
}
