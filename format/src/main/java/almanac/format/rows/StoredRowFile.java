package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.StoredRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link RowFile} that is read by ranges. A place is a row's number. */
final class StoredRowFile implements StoredRows {
    /** Less isn't worth a request. */
    private static final int LEAST_RECORD_BYTES = 128 << 10;

    private final FileRef file;
    private final Ranges ranges;
    private final List<OpenFrame> frames;

    StoredRowFile(FileRef file, Ranges ranges) {
        this.file = file;
        this.ranges = ranges;
        frames = new Catalog().read(file, new Fetched());
    }

    @Override
    public int endPlace() {
        return file.rows();
    }

    @Override
    public Window window(int place, int recordBytes) {
        int wanted = Math.max(recordBytes, LEAST_RECORD_BYTES);
        int first = 0;
        int row = place;
        for (; row >= frames.get(first).frame().rows(); first++) {
            row -= frames.get(first).frame().rows();
        }
        if (row > 0 || frames.get(first).frame().recordBytes() > wanted) {
            return partOf(frames.get(first), place, row, wanted);
        }
        int end = first + 1;
        for (long held = frames.get(first).frame().recordBytes(); end < frames.size(); end++) {
            held += frames.get(end).frame().recordBytes();
            if (held > recordBytes) {
                break;
            }
        }
        return allOf(frames.subList(first, end), place);
    }

    private Window allOf(List<OpenFrame> some, int place) {
        Fetched fetched = new Fetched();
        int from = some.getFirst().origin();
        fetched.expect(from, some.getLast().origin() + some.getLast().frame().blockBytes() - from);
        return endingAt(
                place + some.stream().mapToInt(in -> in.frame().rows()).sum(),
                each -> some.forEach(in ->
                        new FrameScan(fetched.open(in)).asStored(0, in.frame().rows(), each)));
    }

    private Window partOf(OpenFrame stored, int place, int from, int recordBytes) {
        OpenFrame in = new Fetched().open(stored);
        Frame frame = in.frame();
        int to = Math.min(
                frame.rows(), from + Math.ceilDiv(frame.rows(), Math.ceilDiv(frame.recordBytes(), recordBytes)));
        if (!frame.isEven()) {
            expect(in, frame.markAt(0), frame.stripesAt());
        }
        FrameReader marks = new FrameReader(0);
        expect(
                in,
                marks.spanOfRow(in, from) * Frame.SPAN_BYTES,
                (marks.spanOfRow(in, to) + 1) * Frame.SPAN_BYTES + frame.codec().bytesThatTellLength());
        return endingAt(place + to - from, each -> new FrameScan(in).asStored(from, to, each));
    }

    private static void expect(OpenFrame in, int from, int to) {
        in.expect(from, Math.min(in.frame().streamBytes(), to + FrameScan.AHEAD_BYTES));
    }

    private Window endingAt(int row, Batches rows) {
        return new Window(rows, row == file.rows() ? 0 : row);
    }

    /** Fetches what is expected, and has nothing else. */
    private final class Fetched implements Source {
        private record Range(long offset, byte[] bytes) {}

        private final List<Range> held = new ArrayList<>();

        OpenFrame open(OpenFrame stored) {
            return new OpenFrame(stored.frame(), this, stored.origin());
        }

        @Override
        public long size() {
            return file.length();
        }

        @Override
        public int expect(long offset, int length) {
            if (holding(offset, length) == null) {
                held.add(new Range(offset, ranges.read((int) offset, length)));
            }
            return 0;
        }

        @Override
        public void copy(long offset, byte[] target, int at, int length) {
            Range range = holding(offset, length);
            if (range == null) {
                throw new CorruptFileException("a row file has been cut short");
            }
            System.arraycopy(range.bytes(), (int) (offset - range.offset()), target, at, length);
        }

        private @Nullable Range holding(long offset, int length) {
            for (Range range : held) {
                if (range.offset() <= offset && offset + length <= range.offset() + range.bytes().length) {
                    return range;
                }
            }
            return null;
        }
    }
}
