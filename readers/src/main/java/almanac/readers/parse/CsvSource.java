package almanac.readers.parse;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Limits;
import almanac.engine.port.Body;
import almanac.engine.port.RowBytes;
import almanac.engine.port.RowParser;
import almanac.engine.port.SkippedLines;
import almanac.engine.port.Survey;
import almanac.format.cells.Schema;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Header;
import almanac.readers.csv.HeaderSearch;
import almanac.readers.csv.Places;
import almanac.readers.csv.RecordCutter;
import almanac.readers.csv.RowReader;
import almanac.readers.csv.Slice;
import almanac.readers.csv.TextInput;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file in short steps, and holds no thread between them. The steps run under this object's lock; the methods
 * that the engine calls never take it.
 */
final class CsvSource implements RowParser.Source {
    /** After this long without a piece, the rows gathered so far are parsed, so that they take less memory. */
    private static final long PATIENCE_MILLIS = 500;

    /** Then other files get the thread. */
    private static final int STEPS_IN_A_ROW = 16;

    /** What becomes of the text. */
    private interface Phase {
        /** Returns whether more is wanted. */
        boolean accept(Slice text, boolean last);

        void fail(Throwable failure);

        /** Lets go of as much text as it can. */
        default void flush() {}
    }

    private final Body body;
    private final int part;
    private final Lanes lanes;
    private final TextMemory memory;
    private final HeaderPhase opening;
    private final TextInput input;
    private final Digester digester;
    /** Fails when the source is closed. */
    private final CompletableFuture<Void> open = new CompletableFuture<>();

    private volatile @Nullable Header header;
    private volatile boolean small = true;

    /** Asked for ahead, so that a large file's reader needn't wait for the event loop between two pieces. */
    private @Nullable CompletableFuture<byte[]> nextPiece;

    private Slice afterHeader = Slice.of(new byte[0]);

    /** The piece that the input has, unless it came in the search for the header, which keeps some of its text. */
    private byte @Nullable [] pieceOfRows;

    CsvSource(Body body, RowParser.Dialect dialect, int part, Digester digester, Lanes lanes, TextMemory memory) {
        this.digester = digester;
        this.body = body;
        this.part = part;
        this.lanes = lanes;
        this.memory = memory;

        opening = new HeaderPhase(new HeaderSearch(dialect, part));
        input = new TextInput(dialect, Limits.UPLOAD_BYTES, lanes.inflaters, digester::add);
    }

    CompletableFuture<RowParser.Source> readHeader() {
        CompletableFuture<RowParser.Source> result = opening.result;
        run(opening, () -> step(opening));
        return result;
    }

    @Override
    public List<String> header() {
        return headerFor(List::of);
    }

    @Override
    public List<String> headerFor(Supplier<List<String>> tableColumns) {
        return requireNonNull(header).namesFor(tableColumns);
    }

    @Override
    public <T> RowParser.Reading<T> read(Schema schema, Supplier<RowParser.Handler<T>> handlers) {
        // Otherwise the start of each part of a large upload would be parsed among the small ones.
        small &= part == 1;
        Header top = requireNonNull(header);
        RowReader.Columns columns = new RowReader.Columns(top, Places.of(top.names(), schema));
        ChunkQueue<T> pipeline = new ChunkQueue<>(
                memory, body::rank, FileFormat.CSV, part, columns.header().firstRowLine());
        ChunkParser.TextRows reader = (text, length) -> new RowReader(columns, text, length);
        RowsPhase rows = new RowsPhase(
                new RecordCutter(columns.header()),
                pipeline,
                chunk -> pipeline.add(chunk, reader, handlers, small ? Runnable::run : lanes.bulk.at(body::rank)));
        failOnClose(pipeline.end());
        pipeline.end().whenComplete((_, failure) -> {
            if (failure != null) {
                close();
            }
        });
        open.whenComplete((_, _) -> {
            pipeline.discardRest();
            lane().execute(rows::release);
        });
        run(rows, () -> resume(rows));
        return pipeline;
    }

    @Override
    public CompletableFuture<String> skip() {
        SkipPhase skipping = new SkipPhase();
        failOnClose(skipping.result);
        skipping.result.whenComplete((_, _) -> close());
        run(skipping, () -> {
            input.skipText();
            resume(skipping);
        });
        return skipping.result;
    }

    @Override
    public void close() {
        if (open.completeExceptionally(stopped())) {
            lane().execute(this::closeInput);
        }
    }

    static AlmanacException stopped() {
        return ErrorCode.UNAVAILABLE.because("Reading the file was stopped. Send it again.");
    }

    private synchronized void closeInput() {
        input.close();
        pieceOfRows = null;
        afterHeader = Slice.of(new byte[0]);
    }

    private void failOnClose(CompletableFuture<?> result) {
        open.whenComplete((_, stopped) -> result.completeExceptionally(stopped));
    }

    private void resume(Phase phase) {
        Slice text = afterHeader;
        afterHeader = Slice.of(new byte[0]);
        if (phase.accept(text, input.ended())) {
            run(phase, () -> step(phase));
        }
    }

    /** A change of thread takes about as long as a step, so a large file goes on for as long as it needn't wait. */
    private void step(Phase phase) {
        for (int steps = small ? 1 : STEPS_IN_A_ROW; steps > 0 && !open.isDone(); steps--) {
            if (!tryStep(phase)) {
                return;
            }
        }
        run(phase, () -> step(phase));
    }

    /** Returns whether another step may follow at once. */
    private boolean tryStep(Phase phase) {
        CompletableFuture<Void> room = phase instanceof RowsPhase rows && !small ? rows.pipeline.awaitRoom() : null;
        if (room != null) {
            await(phase, room, _ -> step(phase));
            return false;
        }
        while (nextPiece != null && nextPiece.state() == Future.State.SUCCESS && input.hasRoom()) {
            feed(nextPiece.resultNow());
        }
        // The header is looked for in a little text, so that an open source holds no copy of a whole piece.
        Slice text = input.poll(phase instanceof HeaderPhase ? 16 << 10 : memory.chunkBytes());
        if (text != null) {
            body.unzipped(text.length());
            small &= input.bytes() <= TextMemory.SMALL_UPLOAD_BYTES;
            return phase.accept(text, input.ended());
        }
        CompletableFuture<byte[]> piece = nextPiece == null ? body.next() : nextPiece;
        if (!small && piece.state() == Future.State.SUCCESS) {
            feed(piece.resultNow());
            return true;
        }
        await(phase, piece, arrived -> {
            feed(arrived);
            step(phase);
        });
        return false;
    }

    private void feed(byte[] piece) {
        small &= piece.length <= TextMemory.SMALL_UPLOAD_BYTES;
        nextPiece = small || piece.length == 0 ? null : body.next();
        pieceOfRows = header == null ? null : piece;
        input.feed(piece);
    }

    private <T> void await(Phase phase, CompletableFuture<T> event, Consumer<T> then) {
        if (!event.isDone() && input.bytes() > TextMemory.IDLE_TEXT_BYTES) {
            Future<?> impatience =
                    lanes.timer.schedule(() -> run(phase, phase::flush), PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
            event.whenComplete((_, _) -> impatience.cancel(false));
        }
        event.whenComplete((value, failure) -> {
            run(phase, failure == null ? () -> then.accept(value) : () -> phase.fail(AlmanacException.unwrap(failure)));
        });
    }

    private void run(Phase phase, Runnable action) {
        lane().execute(() -> {
            synchronized (this) {
                try {
                    if (!open.isDone()) {
                        action.run();
                    }
                } catch (RuntimeException | Error e) {
                    phase.fail(e);
                }
            }
        });
    }

    private Executor lane() {
        return small ? lanes.quick : lanes.reading.at(body::rank);
    }

    private Throwable locate(Throwable failure) {
        return failure instanceof CsvFault fault ? fault.locate(part, 1) : failure;
    }

    private final class HeaderPhase implements Phase {
        final CompletableFuture<RowParser.Source> result = new CompletableFuture<>();
        private final HeaderSearch search;

        HeaderPhase(HeaderSearch search) {
            this.search = search;
        }

        @Override
        public boolean accept(Slice text, boolean last) {
            try {
                header = search.add(text, last);
            } catch (AlmanacException refusal) {
                if (refusal.code() == ErrorCode.EMPTY_UPLOAD) {
                    input.requireWhole(part);
                }
                throw refusal;
            }
            if (header == null) {
                return true;
            }
            afterHeader = search.rest();
            result.complete(CsvSource.this);
            return false;
        }

        @Override
        public void fail(Throwable failure) {
            result.completeExceptionally(locate(failure));
            close();
        }
    }

    private final class SkipPhase implements Phase {
        final CompletableFuture<String> result = new CompletableFuture<>();

        @Override
        public boolean accept(Slice text, boolean last) {
            if (last) {
                result.complete(digester.digest());
            }
            return !last;
        }

        @Override
        public void fail(Throwable failure) {
            result.completeExceptionally(locate(failure));
        }
    }

    private final class RowsPhase implements Phase {
        private final RecordCutter cutter;
        private final ChunkQueue<?> pipeline;
        private final Consumer<List<Slice>> chunks;
        private final RowBytes.@Nullable Sum sum = requireNonNull(header).cut() == null ? null : new RowBytes.Sum();
        private int countedBytes;

        /** The last piece that has gone to the cutter in full, until it is released. */
        private byte @Nullable [] cutPiece;

        RowsPhase(RecordCutter cutter, ChunkQueue<?> pipeline, Consumer<List<Slice>> chunks) {
            this.chunks = chunks;
            this.cutter = cutter;
            this.pipeline = pipeline;
        }

        @Override
        public boolean accept(Slice text, boolean last) {
            if (sum != null) {
                sum.add(text.array(), text.from(), text.to());
            }
            Survey survey = body.surveyOf(text.array());
            cutter.add(text, last, survey == null || survey.hasQuote());
            if (input.isVerbatim() && text.isEndOf(pieceOfRows)) {
                cutPiece = pieceOfRows;
                pieceOfRows = null;
            }
            if (last || cutter.overflowed()) {
                parse(cutter.takeAll());
                cutter.checkEnd();
                input.requireWhole(part);
                RowParser.Totals totals =
                        digester.totals(input.endsInsideLine()).withRows(sum == null ? null : sum.soFar());
                SkippedLines comments = cutter.takeComments();
                Header top = requireNonNull(header);
                pipeline.finish((skipped, lines) -> totals.with(top.skipped(comments, skipped, lines)));
                return false;
            }
            if (cutter.readyBytes() >= memory.gatherBytes()) {
                flush();
            } else {
                count();
            }
            return true;
        }

        @Override
        public void flush() {
            parse(cutter.take());
            byte[] piece = cutPiece;
            cutPiece = null;
            if (piece != null) {
                // The cutter keeps only copies now.
                pipeline.caughtUp().runAfterBoth(digester.caughtUp(), () -> body.release(piece));
            }
        }

        @Override
        public void fail(Throwable failure) {
            try {
                flush();
            } finally {
                pipeline.failAfterChunks(failure);
            }
        }

        void release() {
            synchronized (CsvSource.this) {
                cutter.takeAll();
                cutPiece = null;
                count();
            }
        }

        private void parse(List<Slice> chunk) {
            count();
            chunks.accept(chunk);
        }

        private void count() {
            memory.countGathered(cutter.heldBytes() - countedBytes);
            countedBytes = cutter.heldBytes();
        }
    }
}
