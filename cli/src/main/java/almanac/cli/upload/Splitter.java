package almanac.cli.upload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElseGet;

import almanac.engine.core.Encoding;
import almanac.engine.core.Limits;
import almanac.engine.port.RowParser.Dialect;
import almanac.engine.port.SkippedLines;
import almanac.format.bytes.Encoder;
import almanac.readers.csv.Header;
import almanac.readers.csv.HeaderSearch;
import almanac.readers.csv.RecordCutter;
import almanac.readers.csv.Slice;
import almanac.readers.csv.TextInput;
import almanac.readers.gzip.Inflaters;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a CSV stream into parts, each a whole UTF-8 file with a header. It reads with the server's own code, so the two
 * agree on where a row ends. The cuts depend only on the content and the build, which lets a later run skip parts. For one thread.
 */
final class Splitter implements AutoCloseable {
    private static final int LARGEST_READ_BYTES = 256 << 10;
    private static final int LARGEST_ZIPPED_BYTES = 4 << 20;

    private static final int MOST_READS_BEYOND = 8;

    /** More would outrun the thread that cuts. */
    private static final ForkJoinPool INFLATING =
            new ForkJoinPool(Math.min(12, ForkJoinPool.getCommonPoolParallelism()));

    private final InputStream source;
    private final TextInput text;
    private final int partBytes;
    private final int readBytes;
    private final Header header;
    private final RecordCutter cutter;
    private final boolean isZipped;
    private final boolean isVerbatim;

    /** Buffers for unzipped text. A part outlives collections, each of which would copy new ones. */
    private final Queue<Encoder> spares = new ConcurrentLinkedQueue<>();

    private final List<Encoder> lent = new ArrayList<>();

    /** Whether the text that is read is needed only for the next part. */
    private boolean isLending;

    private long offset;
    private int parts;
    private boolean finished;

    private long sourceBytes;
    private long textBytes;
    private volatile double expansion = 1;

    /** Reads as far as the header. A flaw that is found here is an {@code AlmanacException} or a {@code CsvFault}. */
    Splitter(InputStream source, Dialect dialect, int partBytes, Supplier<List<String>> tableColumns)
            throws IOException {
        this.source = source;
        this.partBytes = partBytes;
        this.readBytes = Math.min(partBytes, LARGEST_READ_BYTES);
        this.isZipped = dialect.encoding().compression() != Encoding.Compression.NONE;
        Inflaters inflaters = new Inflaters(
                INFLATING, INFLATING.getParallelism(), Runtime.getRuntime().maxMemory() / 12);
        this.text = new TextInput(dialect, Limits.UPLOAD_BYTES, inflaters, _ -> {});
        HeaderSearch search = new HeaderSearch(dialect, 1);
        Header found = null;
        while (found == null) {
            found = search.add(read(null), text.ended());
        }
        // The parts state their layout, so the server will have no doubt about them.
        var _ = found.namesFor(tableColumns);
        this.header = found;
        this.cutter = new RecordCutter(found);
        this.isVerbatim = text.isVerbatim() && dialect.layout().hasStandardRows();
        this.offset = text.bytes() - search.rest().length();
        cutter.add(search.rest(), text.ended());
        isLending = dialect.layout().hasStandardRows();
    }

    /**
     * The next part, or null after the last. A file with no rows still has one.
     *
     * @param canReadAgain then rows that the source has as they are aren't kept. Each collection would copy them
     */
    @Nullable
    Part next(boolean canReadAgain) throws IOException {
        if (finished) {
            return null;
        }
        // Of rows that aren't kept only the length counts, so they may be overwritten.
        byte[] scratch = canReadAgain && isVerbatim ? new byte[readBytes] : null;
        long skipped = 0;
        while (!text.ended() && !cutter.overflowed() && !isFull(skipped + cutter.readyBytes())) {
            skipped += scratch != null ? cutter.skipReady() : 0;
            cutter.add(read(scratch), text.ended());
        }
        // An endless row goes to the server, to be refused there with its line. It ends in a byte that the source
        // lacks.
        boolean isEndless = cutter.overflowed();
        if (isEndless && skipped > 0) {
            return part(null, skipped);
        }
        finished = text.ended() || isEndless;
        List<Slice> rows = finished ? cutter.takeAll() : cutter.take();
        long bytes = skipped + rows.stream().mapToLong(Slice::length).sum();
        return bytes == 0 && parts > 0 ? null : part(scratch != null && !isEndless ? null : rows, bytes);
    }

    /** A part is read as a whole file, so it goes on past a row that would pass for a report's last line. */
    private boolean isFull(long bytes) {
        return bytes >= partBytes && (bytes >= partBytes + (long) MOST_READS_BEYOND * readBytes || cutter.mayEndHere());
    }

    /** Whether the text has been read to its end, and its last line has no line break. */
    boolean endsInsideLine() {
        return text.ended() && cutter.endsInsideLine();
    }

    /** Whether the parts' rows are the source's own bytes. */
    boolean isVerbatim() {
        return isVerbatim;
    }

    LineMap lineMap() {
        return new LineMap(header, Part.countLines(List.of(Slice.of(top(SkippedLines.NONE)))));
    }

    /** Bytes of text for each byte of the source so far, which gzip and UTF-16 change. Any thread may ask. */
    double expansion() {
        return expansion;
    }

    private Part part(@Nullable List<Slice> rows, long bytes) {
        offset += bytes;
        List<Encoder> buffers = List.copyOf(lent);
        lent.clear();
        return new Part(++parts, top(cutter.takeComments()), rows, offset - bytes, bytes, () -> spares.addAll(buffers));
    }

    private byte[] top(SkippedLines comments) {
        return header.topOfPart(parts == 1 ? header.above().plus(comments) : comments)
                .getBytes(UTF_8);
    }

    /** Cuts fall where reads end. How much unzipping gives at a time depends on its threads, so that is evened out. */
    private Slice read(byte @Nullable [] scratch) throws IOException {
        long end = text.bytes() + readBytes;
        Slice next = poll(readBytes, scratch);
        if (!isZipped) {
            return next;
        }
        Encoder joined = requireNonNullElseGet(spares.poll(), () -> new Encoder(readBytes));
        joined.clear();
        joined.raw(next.array(), next.from(), next.length());
        if (isLending) {
            lent.add(joined);
        }
        while (text.bytes() < end && !text.ended()) {
            next = poll((int) (end - text.bytes()), null);
            joined.raw(next.array(), next.from(), next.length());
        }
        return new Slice(joined.array(), 0, joined.size());
    }

    private Slice poll(int mostBytes, byte @Nullable [] scratch) throws IOException {
        Slice next;
        while (text.hasRoom() || (next = text.poll(mostBytes)) == null) {
            byte[] piece = scratch != null ? scratch : new byte[isZipped ? zippedBytes() : readBytes];
            int length = source.readNBytes(piece, 0, piece.length);
            sourceBytes += length;
            text.feed(length == piece.length ? piece : Arrays.copyOf(piece, length));
        }
        text.requireWhole(1);
        textBytes += next.length();
        expansion = (double) textBytes / Math.max(1, sourceBytes);
        return next;
    }

    /** This thread alone inflates the block that straddles two pieces, so they should be few. */
    private int zippedBytes() {
        return Math.clamp(sourceBytes / 4, readBytes, LARGEST_ZIPPED_BYTES);
    }

    @Override
    public void close() {
        text.close();
    }
}
