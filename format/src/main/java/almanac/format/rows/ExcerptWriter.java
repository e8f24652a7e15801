package almanac.format.rows;

import almanac.format.bytes.Output;
import almanac.format.keyed.FileRef;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fetches an {@link Excerpt} of a row file in three rounds of ranged reads: the catalog, where each frame's stripes start, and
 * their rows. One thread at a time.
 */
public final class ExcerptWriter {
    private static final int STEP_BYTES = 512 * Blocks.BYTES;

    /** The bytes of a file from {@code start} up to {@code end}. */
    public record Stretch(int start, int end) {
        public int length() {
            return end - start;
        }
    }

    public interface Store {
        /** Waits for all of these. */
        List<byte[]> read(List<Stretch> stretches);
    }

    /** Whole blocks of one frame. */
    private record Piece(OpenFrame in, Stretch stretch) {}

    private final Store store;
    private final int gapBytes;
    private final FetchedRanges fetched;
    private final List<Piece> pieces = new ArrayList<>();
    private final Stretch catalog;

    /**
     * Returns once it has all the bytes. The file needs no {@link RowFile#upgrade}.
     *
     * @param gapBytes so many bytes cost less than a request, so a gap of that size is fetched too
     */
    public ExcerptWriter(FileRef file, StripeSet stripes, Store store, int gapBytes) {
        this.store = store;
        this.gapBytes = gapBytes;
        fetched = new FetchedRanges(
                file,
                (offset, length) -> store.read(List.of(new Stretch(offset, offset + length)))
                        .getFirst());
        List<OpenFrame> frames = new Catalog().read(file, fetched);
        catalog = new Stretch(
                RowFile.HEADER_BYTES
                        + frames.stream()
                                .mapToInt(in -> in.frame().blockBytes())
                                .sum(),
                file.length());
        fetched.expect(catalog.start(), catalog.length());
        if (!stripes.isEmpty()) {
            fetch(frames.stream()
                    .map(in -> blocksOf(in, in.frame().stripesAt(), in.frame().orderAt()))
                    .toList());
            frames.forEach(in -> neededOf(in, stripes).forEach(stretch -> pieces.add(new Piece(in, stretch))));
            fetch(pieces.stream().map(Piece::stretch).toList());
        }
    }

    public long bytes() {
        return stretches().stream()
                        .mapToLong(stretch -> stretch.length() + Excerpt.ENTRY_BYTES)
                        .sum()
                + Integer.BYTES;
    }

    /** It waits for nothing, and checks every block, since no checksum of the whole file vouches for them. */
    public void write(Output output) {
        Checks checks = new Checks();
        byte[] step = new byte[Math.max(STEP_BYTES, catalog.length())];
        for (Piece piece : pieces) {
            for (int from = piece.stretch().start(); from < piece.stretch().end(); from += STEP_BYTES) {
                int length = Math.min(STEP_BYTES, piece.stretch().end() - from);
                fetched.copy(from, step, 0, length);
                int block = (from - piece.in().origin()) / Blocks.BYTES;
                for (int at = 0; at < length; at += Blocks.BYTES) {
                    checks.verify(
                            step, at, Blocks.PAYLOAD_BYTES, piece.in().frame().salt(), block++);
                }
                output.write(step, length);
            }
        }
        fetched.copy(catalog.start(), step, 0, catalog.length());
        output.write(step, catalog.length());
        List<Stretch> all = stretches();
        ByteBuffer table = ByteBuffer.allocate(all.size() * Excerpt.ENTRY_BYTES + Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        all.forEach(stretch -> table.putInt(stretch.start()).putInt(stretch.length()));
        output.write(table.putInt(all.size()).array(), table.capacity());
    }

    private List<Stretch> stretches() {
        return joined(
                Stream.concat(pieces.stream().map(Piece::stretch), Stream.of(catalog))
                        .toList(),
                0);
    }

    /**
     * The stripes' rows, the marks and the stripes' ends. Where rows vary in length, a row's number is counted from the mark
     * before it, and the read of its length may reach beyond it.
     */
    private static List<Stretch> neededOf(OpenFrame in, StripeSet stripes) {
        Frame frame = in.frame();
        FrameReader reader = new FrameReader(0);
        List<Stretch> needed = new ArrayList<>();
        for (StripeSet.Range range : stripes.ranges()) {
            int from = reader.startOfStripe(in, range.first());
            int to = reader.startOfStripe(in, range.end());
            if (!frame.isEven()) {
                needed.add(blocksOf(
                        in,
                        from - from % Frame.SPAN_BYTES,
                        Math.min(frame.rowBytes(), to + frame.codec().bytesThatTellLength())));
            } else if (from < to) {
                needed.add(blocksOf(in, from, to));
            }
        }
        needed.add(blocksOf(in, frame.markAt(0), frame.orderAt()));
        return joined(needed, 0);
    }

    private static Stretch blocksOf(OpenFrame in, int from, int to) {
        return new Stretch(in.offsetOf(Blocks.of(from)), in.offsetOf(Blocks.upTo(to)));
    }

    private void fetch(List<Stretch> wanted) {
        List<Stretch> lacking = joined(
                wanted.stream()
                        .filter(stretch -> !fetched.has(stretch.start(), stretch.length()))
                        .toList(),
                gapBytes);
        List<byte[]> read = store.read(lacking);
        for (int index = 0; index < lacking.size(); index++) {
            fetched.add(lacking.get(index).start(), read.get(index));
        }
    }

    /** They come in the order of their starts. */
    private static List<Stretch> joined(List<Stretch> stretches, int gapBytes) {
        List<Stretch> joined = new ArrayList<>();
        for (Stretch next : stretches) {
            if (joined.isEmpty() || next.start() - joined.getLast().end() > gapBytes) {
                joined.add(next);
            } else {
                Stretch last = joined.removeLast();
                joined.add(new Stretch(last.start(), Math.max(last.end(), next.end())));
            }
        }
        return joined;
    }
}
