package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Stripes;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.keyed.StoredRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A {@link RowSet} with its files at hand. Opening it reads only their catalogs. Immutable.
 *
 * <p>A row has a <em>number</em>, which counts the rows that are stored before it, and a <em>position</em>, which counts their
 * frames' {@link Frame#unit units}.
 */
public final class OpenRows {
    private static final int FRAME_BYTES = 160;

    private final long heapBytes;
    private final RowSet set;
    private final KeyHash hash;
    private final OpenFrame[] frames;

    /** For each frame, and then the end. */
    private final long[] firstRows;

    private final long[] firstPositions;

    /** For each file, and then the end. */
    private final int[] firstFrames;

    /** For each stretch of positions, the frame in which it starts. */
    private final int[] coarse;

    private final int coarseShift;

    /** Each of the set's files has its source, or else none has, and no row can be read. Throws {@link CorruptFileException} if one has another file. */
    public OpenRows(RowSet set, KeyHash hash, List<? extends Source> sources) {
        this.set = set;
        this.hash = hash;
        Catalog catalog = new Catalog();
        List<OpenFrame> all = new ArrayList<>();
        firstFrames = new int[sources.size() + 1];
        for (int file = 0; file < sources.size(); file++) {
            all.addAll(catalog.read(set.files().get(file), sources.get(file)));
            firstFrames[file + 1] = all.size();
        }
        int hashCheck = Frame.checkOf(hash);
        if (all.stream().anyMatch(in -> in.frame().hashCheck() != hashCheck)) {
            throw new CorruptFileException("a row file was sorted by another table's hash");
        }
        frames = all.toArray(new OpenFrame[0]);
        heapBytes = catalog.codecHeapBytes() + (long) FRAME_BYTES * frames.length;
        firstRows = sums(Frame::rows);
        firstPositions = sums(frame -> frame.rowBytes() / frame.unit());
        coarse = new int[4 * frames.length + 1];
        coarseShift = Slice.bitsToSplit(positions(), coarse.length);
        for (int entry = 1; entry < coarse.length; entry++) {
            coarse[entry] = frameFrom(coarse[entry - 1], Math.min(positions() - 1, (long) entry << coarseShift));
        }
    }

    /** About what its codecs and its frames take. */
    public long heapBytes() {
        return heapBytes;
    }

    public RowSet set() {
        return set;
    }

    /** Those of some numbers, which are in order and of one file, whose rows are in these stripes. */
    public long[] amongStripes(int file, long[] numbers, StripeSet stripes) {
        FrameReader reader = new FrameReader(0);
        LongStream.Builder among = LongStream.builder();
        int next = 0;
        for (int frame = firstFrames[file]; frame < firstFrames[file + 1]; frame++) {
            for (StripeSet.Range range : stripes.ranges()) {
                if (next < numbers.length && numbers[next] < firstRows[frame + 1]) {
                    long first = firstRowOfStripe(frame, range.first(), reader);
                    long end = firstRowOfStripe(frame, range.end(), reader);
                    for (; next < numbers.length && numbers[next] < end; next++) {
                        if (numbers[next] >= first) {
                            among.add(numbers[next]);
                        }
                    }
                }
            }
        }
        return among.build().toArray();
    }

    /** Hands over a file's records in their stored order, in a buffer that is used again. */
    public void forEachBatch(int file, Consumer<Records> each) {
        framesOf(file).forEach(frame -> frame.forEach(each));
    }

    /** The same for some stripes. */
    public void forEachBatch(int file, StripeSet stripes, Consumer<Records> each) {
        for (StripeSet.Range range : stripes.ranges()) {
            Arrays.stream(frames, firstFrames[file], firstFrames[file + 1])
                    .forEach(in -> FrameScan.ofStripes(in, range, each));
        }
    }

    /** All of a file's records, frame by frame. */
    public List<StoredRows.Batches> framesOf(int file) {
        return Arrays.stream(frames, firstFrames[file], firstFrames[file + 1])
                .<StoredRows.Batches>map(
                        in -> each -> new FrameScan(in).asStored(0, in.frame().rows(), each))
                .toList();
    }

    /** The keys of the rows with these numbers. */
    public List<byte[]> keysOf(long[] rows) {
        FrameReader reader = new FrameReader(0);
        UnpackedRow key = new UnpackedRow();
        List<byte[]> keys = new ArrayList<>(rows.length);
        for (long row : rows) {
            int found = Arrays.binarySearch(firstRows, row);
            int frame = found >= 0 ? found : -found - 2;
            reader.read(
                    frames[frame], reader.offsetOfRow(frames[frame], (int) (row - firstRows[frame])), 1, key.cleared());
            keys.add(key.key());
        }
        return keys;
    }

    /** Gives the number of each of a file's rows that is wanted by its place among all the rows as they came. */
    public void renumber(int file, LongPredicate isWanted, LongConsumer numbers) {
        FrameReader reader = new FrameReader(0);
        for (int number = firstFrames[file]; number < firstFrames[file + 1]; number++) {
            Frame frame = frames[number].frame();
            int order = reader.load(frames[number], frame.orderAt(), frame.streamBytes());
            IntUnaryOperator stripeOf = row -> frame.hasOrder() ? reader.bytes()[order + row] & 0xff : 0;
            int[] next = new int[Stripes.COUNT + 1];
            IntStream.range(0, frame.rows()).map(stripeOf).forEach(stripe -> next[stripe + 1]++);
            for (int stripe = 1; stripe < Stripes.COUNT; stripe++) {
                next[stripe] += next[stripe - 1];
            }
            for (int row = 0; row < frame.rows(); row++) {
                int stored = next[stripeOf.applyAsInt(row)]++;
                if (isWanted.test(firstRows[number] + row)) {
                    numbers.accept(firstRows[number] + stored);
                }
            }
        }
    }

    KeyHash hash() {
        return hash;
    }

    int frames() {
        return frames.length;
    }

    /** The file after the last starts at the end. */
    int firstFrame(int file) {
        return firstFrames[file];
    }

    OpenFrame frame(int number) {
        return frames[number];
    }

    long firstRowOfFrame(int frame) {
        return firstRows[frame];
    }

    long firstPosition(int frame) {
        return firstPositions[frame];
    }

    long positions() {
        return firstPositions[frames.length];
    }

    int frameOf(long position) {
        return frameFrom(coarse[(int) (position >>> coarseShift)], position);
    }

    /** In the stream of the position's frame. */
    int offsetOf(long position, int frame) {
        return (int) (position - firstPositions[frame]) * frames[frame].frame().unit();
    }

    void read(long position, FrameReader reader, UnpackedRow out) {
        int frame = frameOf(position);
        reader.read(
                frames[frame],
                offsetOf(position, frame),
                frames[frame].frame().codec().fields(),
                out.cleared());
    }

    private long firstRowOfStripe(int frame, int stripe, FrameReader reader) {
        int offset = reader.startOfStripe(frames[frame], stripe);
        return offset == frames[frame].frame().rowBytes()
                ? firstRows[frame + 1]
                : firstRows[frame] + reader.rowAt(frames[frame], offset);
    }

    private int frameFrom(int frame, long position) {
        while (firstPositions[frame + 1] <= position) {
            frame++;
        }
        return frame;
    }

    private long[] sums(ToIntFunction<Frame> each) {
        long[] sums = new long[frames.length + 1];
        for (int frame = 0; frame < frames.length; frame++) {
            sums[frame + 1] = sums[frame] + each.applyAsInt(frames[frame].frame());
        }
        return sums;
    }
}
