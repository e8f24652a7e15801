package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.RowParser;
import almanac.format.codec.Chunk;
import almanac.format.codec.ChunkBuffer;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import almanac.format.view.TableView;
import java.util.List;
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
    static Matched again(PackedFrame frame, TableView previous, Packing packing) {
        Handler handler = new Handler(packing, previous);
        ChunkBuffer rows = new ChunkBuffer();
        frame.read(records -> {
            rows.clear();
            rows.addAll(records);
            handler.accept(rows.chunk());
        });
        return handler.finish();
    }

    /** Of pieces that were all compared. */
    static Matched joined(List<Matched> pieces) {
        return new Matched(
                RowFile.Frames.joined(pieces.stream().map(Matched::fresh).toList()),
                RoaringBitmap.or(pieces.stream()
                        .map(piece -> requireNonNull(piece.repeated()))
                        .iterator()),
                RoaringBitmap.or(pieces.stream().map(Matched::replaced).iterator()));
    }

    /** Packs a chunk's rows, after comparing them if it is given a view of the previous file. */
    public static final class Handler implements RowParser.Handler<Matched> {
        private final RowPacker packer;
        private final @Nullable MatchedNumbers numbers;

        public Handler(Packing packing, @Nullable TableView previous) {
            packer = packing.packer();
            numbers = previous == null ? null : new MatchedNumbers(previous, packer::add);
        }

        @Override
        public void accept(Chunk rows) {
            if (numbers == null) {
                packer.add(rows);
            } else {
                numbers.match(rows);
            }
        }

        @Override
        public Matched finish() {
            if (numbers == null) {
                return new Matched(packer.take(), null, new RoaringBitmap());
            }
            numbers.finish();
            return new Matched(packer.take(), numbers.repeated, numbers.replaced);
        }
    }
}
