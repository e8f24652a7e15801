package almanac.readers.parse;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.port.RowParser;
import almanac.readers.csv.ColumnNames;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Places;
import almanac.readers.csv.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts JSON Lines into chunks as they arrive. Exports leave out null fields, so the columns come from many lines. */
final class JsonLinesReader implements ThreadedSource.Reader {
    /** The lines that start within this much name the columns. */
    private static final int SAMPLE_BYTES = 1 << 20;

    /** Escapes and the fields' names make a line longer than its row. */
    private static final int LINE_BYTES = 8 * Limits.ROW_BYTES;

    private final ThreadedSource source;
    private final int mostColumns;
    private final @Nullable List<String> givenNames;
    private final List<Slice> wholeLines = new ArrayList<>();
    private final List<Slice> lastLine = new ArrayList<>();
    private int wholeBytes;
    private int lastBytes;

    JsonLinesReader(ThreadedSource source, @Nullable String columns, int mostColumns) {
        this.mostColumns = mostColumns;
        this.source = source;
        this.givenNames = columns == null ? null : ColumnNames.ofOption(columns, mostColumns);
    }

    @Override
    public List<String> readHeader() {
        if (givenNames != null) {
            return givenNames;
        }
        while (wholeBytes < SAMPLE_BYTES && gather()) {}
        byte[] top = new byte[wholeBytes];
        ChunkParser.join(wholeLines, top);
        int end = Math.min(SAMPLE_BYTES, top.length);
        while (end < top.length && top[end - 1] != '\n') {
            end++;
        }
        List<String> names = JsonRows.fieldsOf(top, end, mostColumns);
        if (names.isEmpty()) {
            checkLastLine();
            throw ErrorCode.EMPTY_UPLOAD.because(
                    "The file has no row with a field, and so no columns. If it is meant to be empty, name them with columns=.");
        }
        return ColumnNames.checked(names, mostColumns, message -> new CsvFault(0, message));
    }

    @Override
    public <T> void readRows(Places places, Supplier<RowParser.Handler<T>> handlers, ChunkQueue<T> queue) {
        for (boolean more = true; more; ) {
            while (wholeBytes < source.memory.gatherBytes() && (more = gather())) {}
            boolean isSmall = source.input.bytes() <= TextMemory.SMALL_UPLOAD_BYTES;
            Executor lane = isSmall ? source.lanes.quick : source.bulk;
            source.memory.countGathered(-wholeBytes);
            queue.add(List.copyOf(wholeLines), (text, length) -> new JsonRows(places, text, length), handlers, lane);
            wholeLines.clear();
            wholeBytes = 0;
            if (!isSmall) {
                source.awaitRoom(queue);
            }
        }
        checkLastLine();
    }

    @Override
    public void close() {
        source.memory.countGathered(-wholeBytes - lastBytes);
    }

    /** Takes in some more text, or returns false at the end or at a line that is too long. */
    private boolean gather() {
        if (source.input.ended() || lastBytes > LINE_BYTES) {
            return false;
        }
        Slice text = source.nextText();
        source.memory.countGathered(text.length());
        int cut = text.to();
        while (cut > text.from() && !source.input.ended() && text.array()[cut - 1] != '\n') {
            cut--;
        }
        if (cut > text.from() || source.input.ended()) {
            wholeLines.addAll(lastLine);
            wholeLines.add(new Slice(text.array(), text.from(), cut));
            wholeBytes += lastBytes + cut - text.from();
            lastLine.clear();
            lastBytes = 0;
        }
        if (cut < text.to()) {
            lastLine.add(new Slice(text.array(), cut, text.to()));
            lastBytes += text.to() - cut;
        }
        return true;
    }

    private void checkLastLine() {
        if (lastBytes > LINE_BYTES) {
            throw new CsvFault(
                    0,
                    "the line is over the limit of " + LINE_BYTES
                            + " bytes. Write one JSON object on each line, as jq -c does.");
        }
    }
}
