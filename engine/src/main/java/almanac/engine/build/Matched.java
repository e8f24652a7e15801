package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.RowParser;
import almanac.format.keyed.Records;
import almanac.format.rows.RowFile;
import almanac.format.view.RowMatcher;
import almanac.format.view.TableView;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One chunk of a file: the rows that are new, packed, and the numbers of the previous file's rows that the others repeat.
 *
 * @param repeated null if it was not compared with the previous file
 * @param replaced the previous rows whose keys are among the new ones
 */
public record Matched(RowFile.Frames fresh, @Nullable RoaringBitmap repeated, RoaringBitmap replaced) {
    /** Compares a frame that was packed before the previous file was at hand. */
    static Matched again(byte[] frame, TableView previous) {
        Handler handler = new Handler(previous);
        RowFile.readFrames(frame, 0, frame.length, records -> handler.accept(records.array(), records.limit(), 0));
        return handler.finish();
    }

    /** Of pieces that were all compared. */
    static Matched joined(List<Matched> pieces) {
        RowFile.Frames fresh = new RowFile.Frames(
                pieces.stream()
                        .flatMap(piece -> piece.fresh().frames().stream())
                        .toList(),
                pieces.stream().mapToInt(piece -> piece.fresh().rows()).sum(),
                pieces.stream().mapToInt(piece -> piece.fresh().recordBytes()).sum());
        return new Matched(
                fresh,
                RoaringBitmap.or(pieces.stream()
                        .map(piece -> requireNonNull(piece.repeated()))
                        .iterator()),
                RoaringBitmap.or(pieces.stream().map(Matched::replaced).iterator()));
    }

    /** Packs a chunk's rows, after comparing them if it is given a view of the previous file. */
    public static final class Handler implements RowParser.Handler<Matched>, RowMatcher.Matches {
        private final RowFile.Packer packer = new RowFile.Packer();
        private final @Nullable RowMatcher matcher;
        private final RoaringBitmap repeated = new RoaringBitmap();

        /** Rows that follow no other, which are quicker to add all together. */
        private final IntStream.Builder loose = IntStream.builder();

        private final IntStream.Builder replaced = IntStream.builder();
        private long first;
        private long end;

        public Handler(@Nullable TableView previous) {
            matcher = previous == null ? null : new RowMatcher(previous);
        }

        @Override
        public void accept(byte[] records, int length, int rows) {
            if (matcher == null) {
                packer.addFrame(records, length, rows);
            } else {
                matcher.match(new Records(records, 0, length), this, packer);
            }
        }

        @Override
        public Matched finish() {
            endRun();
            repeated.or(RoaringBitmap.bitmapOfUnordered(loose.build().toArray()));
            return new Matched(
                    packer.take(),
                    matcher == null ? null : repeated,
                    RoaringBitmap.bitmapOfUnordered(replaced.build().toArray()));
        }

        @Override
        public boolean compares() {
            return matcher != null;
        }

        @Override
        public void replace(long row) {
            replaced.add((int) row);
        }

        @Override
        public void add(long row) {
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
