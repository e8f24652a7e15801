package almanac.engine.upload;

import almanac.engine.port.RowParser;
import almanac.format.Records;
import almanac.format.RowFile;
import almanac.format.RowMatcher;
import almanac.format.TableView;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One chunk of a file: the rows that are new, packed, and the numbers of the previous file's rows that the others repeat.
 *
 * @param repeated null if it was not compared with the previous file
 */
record Matched(RowFile.Frames fresh, @Nullable RoaringBitmap repeated) {
    /** Packs a chunk's rows, after comparing them if it is given a view of the previous file. */
    static final class Handler implements RowParser.Handler<Matched> {
        private final RowFile.Packer packer = new RowFile.Packer();
        private final @Nullable RowMatcher matcher;
        private final RoaringBitmap repeated = new RoaringBitmap();

        /** Rows that follow no other, which are quicker to add all together. */
        private final IntStream.Builder loose = IntStream.builder();

        private long first;
        private long end;

        Handler(@Nullable TableView previous) {
            matcher = previous == null ? null : new RowMatcher(previous);
        }

        @Override
        public void accept(byte[] records, int length, int rows) {
            if (matcher == null) {
                packer.addFrame(records, length, rows);
            } else {
                matcher.match(new Records(records, 0, length), this::add, packer);
            }
        }

        @Override
        public Matched finish() {
            endRun();
            repeated.or(RoaringBitmap.bitmapOfUnordered(loose.build().toArray()));
            return new Matched(packer.take(), matcher == null ? null : repeated);
        }

        private void add(long row) {
            if (row != end) {
                endRun();
                first = row;
            }
            end = row + 1;
        }

        private void endRun() {
            if (end - first == 1) {
                loose.add((int) first);
            } else if (end > first) {
                repeated.add(first, end);
            }
        }
    }
}
