package almanac.format.rows;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Output;
import almanac.format.keyed.FileRef;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches an {@link Excerpt} of a row file in three rounds of ranged reads: the catalog, where each frame's stripes start, and
 * their rows. A node that has other stripes of the file fetches only what those leave out. One thread at a time.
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
    private final @Nullable Source held;

    /**
     * Finds out which bytes it needs. The file needs no {@link RowFile#upgrade}.
     *
     * @param gapBytes so many bytes cost less than a request, so a gap of that size is fetched too
     * @param held the file, or an excerpt with some stripe, which stays open until this one is written. With it, this reads only that
     */
    public ExcerptWriter(FileRef file, StripeSet stripes, Store store, int gapBytes, @Nullable Source held) {
        this.store = store;
        this.gapBytes = gapBytes;
        this.held = held;
        fetched = new FetchedRanges(
                file,
                (offset, length) -> store.read(List.of(new Stretch(offset, offset + length)))
                        .getFirst());
        Source source = held != null ? held : fetched;
        List<OpenFrame> frames = new Catalog().read(file, source);
        catalog = new Stretch(
                RowFile.HEADER_BYTES
                        + frames.stream()
                                .mapToInt(in -> in.frame().blockBytes())
                                .sum(),
                file.length());
        source.expect(catalog.start(), catalog.length());
        if (!stripes.isEmpty()) {
            if (held == null) {
                fetch(frames.stream()
                        .map(in ->
                                blocksOf(in, in.frame().stripesAt(), in.frame().orderAt()))
                        .toList());
            }
            frames.forEach(in -> neededOf(in, stripes).forEach(stretch -> pieces.add(new Piece(in, stretch))));
        }
    }

    /** Returns once it has all the bytes. */
    public ExcerptWriter fetchRows() {
        fetch(pieces.stream()
                .flatMap(piece -> lackingOf(piece.stretch()).stream())
                .toList());
        return this;
    }

    public long bytes() {
        return stretches().stream()
                        .mapToLong(stretch -> stretch.length() + Excerpt.ENTRY_BYTES)
                        .sum()
                + Integer.BYTES;
    }

    /** After {@link #fetchRows}. It checks every block, since no checksum of the whole file vouches for them. */
    public void write(Output output) {
        Checks checks = new Checks();
        byte[] step = new byte[Math.max(STEP_BYTES, catalog.length())];
        for (Piece piece : pieces) {
            for (int from = piece.stretch().start(); from < piece.stretch().end(); from += STEP_BYTES) {
                int length = Math.min(STEP_BYTES, piece.stretch().end() - from);
                copy(new Stretch(from, from + length), step);
                int block = (from - piece.in().origin()) / Blocks.BYTES;
                for (int at = 0; at < length; at += Blocks.BYTES) {
                    checks.verify(
                            step, at, Blocks.PAYLOAD_BYTES, piece.in().frame().salt(), block++);
                }
                output.write(step, length);
            }
        }
        copy(catalog, step);
        output.write(step, catalog.length());
        List<Stretch> all = stretches();
        ByteBuffer table = ByteBuffer.allocate(all.size() * Excerpt.ENTRY_BYTES + Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        all.forEach(stretch -> table.putInt(stretch.start()).putInt(stretch.length()));
        output.write(table.putInt(all.size()).array(), table.capacity());
    }

    private void copy(Stretch stretch, byte[] target) {
        int from = stretch.start();
        for (Stretch lacking : lackingOf(stretch)) {
            copyHeld(from, lacking.start(), target, from - stretch.start());
            fetched.copy(lacking.start(), target, lacking.start() - stretch.start(), lacking.length());
            from = lacking.end();
        }
        copyHeld(from, stretch.end(), target, from - stretch.start());
    }

    private void copyHeld(int from, int to, byte[] target, int at) {
        if (from < to) {
            requireNonNull(held).copy(from, target, at, to - from);
        }
    }

    /** The parts of it that must come from the store. */
    private List<Stretch> lackingOf(Stretch stretch) {
        if (held == null) {
            return List.of(stretch);
        }
        List<Stretch> lacking = new ArrayList<>();
        for (long from = stretch.start(); from < stretch.end(); ) {
            long to = held.heldUntil(from);
            if (to <= from) {
                // A damaged table may say anything.
                to = Math.clamp(held.lackingUntil(from), Math.min(from + Blocks.BYTES, stretch.end()), stretch.end());
                lacking.add(new Stretch((int) from, (int) to));
            }
            from = to;
        }
        return lacking;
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
