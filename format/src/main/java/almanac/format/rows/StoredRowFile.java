package almanac.format.rows;

import almanac.format.keyed.FileRef;
import almanac.format.keyed.StoredRows;
import java.util.List;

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
        frames = new Catalog().read(file, new FetchedRanges(file, ranges));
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
        FetchedRanges fetched = new FetchedRanges(file, ranges);
        int from = some.getFirst().origin();
        fetched.expect(from, some.getLast().origin() + some.getLast().frame().blockBytes() - from);
        return endingAt(
                place + some.stream().mapToInt(in -> in.frame().rows()).sum(),
                each -> some.forEach(in ->
                        new FrameScan(fetched.open(in)).asStored(0, in.frame().rows(), each)));
    }

    private Window partOf(OpenFrame stored, int place, int from, int recordBytes) {
        OpenFrame in = new FetchedRanges(file, ranges).open(stored);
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
}
