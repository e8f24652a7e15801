package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Progress;
import almanac.client.Csv;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import almanac.client.Uploader;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Problem;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser.Dialect;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Slice;
import almanac.readers.options.CsvOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sends one source: in one request, or cut into parts. */
final class Transfer implements InParts {
    /**
     * @param partSize in bytes. It may change when the content turns out to be an earlier run's
     * @param parallel null leaves it to the cluster's size
     */
    record Pace(IntSupplier partSize, @Nullable Integer parallel) {
        int partBytes() {
            return partSize.getAsInt();
        }

        /** For the parts that are held in memory. */
        static long roomBytes() {
            return Math.min(Runtime.getRuntime().maxMemory() / 2, Integer.MAX_VALUE);
        }

        int atOnce(Upload upload, boolean areHeld) {
            long fitting = areHeld ? Math.max(1, roomBytes() / partBytes() - 1) : Integer.MAX_VALUE;
            return parallel != null ? parallel : (int) Math.min(upload.plainPartsAtOnce(), fitting);
        }
    }

    private final Table table;
    private final Source source;
    private final FileOptions options;
    private final Map<String, String> query;
    private final Pace pace;
    private final Progress progress;
    private final Meter meter = new Meter();
    private final Map<String, UploadOptions> begun = new HashMap<>();
    private @Nullable LineMap lineMap;
    private boolean needsWholeLines;

    Transfer(Table table, Source source, FileOptions options, Pace pace, Progress progress) {
        this.table = table;
        this.source = source;
        this.options = options;
        this.query = options.query();
        this.pace = pace;
        this.progress = progress;
    }

    /** For a later {@link #inOneRequest}. */
    UploadOptions fixBase(String idempotencyKey) {
        return begun.computeIfAbsent(idempotencyKey, key -> {
            UploadOptions given = options.toClient(query, key);
            return options.merge ? table.beginMerge(given) : table.beginReplace(given);
        });
    }

    boolean fillsSeveralParts() throws IOException {
        return source.sizeBytes() > pace.partBytes();
    }

    @Override
    public boolean isSlowToRead() throws IOException {
        return source.sizeBytes() > Fingerprints.RANGE_BYTES;
    }

    boolean isCsv() throws IOException {
        return source.format() == FileFormat.CSV;
    }

    void spool() throws IOException {
        source.spool();
    }

    /** For a pipe whose writer may have died inside a cell. */
    void demandWholeLines() {
        needsWholeLines = true;
    }

    /** For a pipe that was spooled. */
    void checkLastLine() throws IOException {
        if (needsWholeLines && isCsv()) {
            try (Source again = source.again();
                    Splitter splitter = split(again)) {
                while (splitter.next(/* canReadAgain= */ true) != null) {
                    checkLastLine(splitter);
                }
            } catch (CsvFault | AlmanacException _) {
                // Sending it tells where the flaw is.
            }
        }
    }

    private void checkLastLine(Splitter splitter) {
        if (needsWholeLines && splitter.endsInsideLine()) {
            throw refusal(
                    "invalid_csv",
                    source.name()
                            + " stops inside a line, as if its writer had died. End its last line, or pass --whole to trust the pipe");
        }
    }

    /** Whether a pipe must be spooled for {@link #checkApostrophes}. Ask before reading. */
    boolean mayBeForSpreadsheet() throws IOException {
        return Apostrophes.mayBeIn(source, options);
    }

    /** For a pipe that was spooled. */
    void checkApostrophes() throws IOException {
        Apostrophes.refuse(source, options);
    }

    /** Whether an upload in one request has ended under that key. */
    boolean hasOutcome(String idempotencyKey) {
        return table.hasOutcome(UploadOptions.DEFAULT.idempotencyKey(idempotencyKey));
    }

    @Override
    public long fingerprint() throws IOException {
        return source.fingerprint();
    }

    @Override
    public void startCommit(Upload upload, int parts) {
        upload.startCommit(parts);
    }

    @Override
    public boolean isCutHere() {
        return true;
    }

    /** A pipe must have been spooled. */
    UploadResult inOneRequest(String idempotencyKey) throws IOException {
        double sizeBytes = source.sizeBytes();
        progress.show(() -> meter.line(sizeBytes));
        Csv labelled = source.labelled(meter.counting(Csv.of(source.path()), 1));
        UploadOptions given = fixBase(idempotencyKey);
        return options.merge ? table.merge(labelled, given) : table.replace(labelled, given);
    }

    /** Comes before any reading, so that edits made while a slow pipe fills count as newer than the file. */
    @Override
    public Upload open(String idempotencyKey) {
        UploadOptions given = optionsOfParts(idempotencyKey);
        return options.merge ? table.openMerge(given) : table.openUpload(given);
    }

    @Override
    public Optional<UploadResult> commitIfSame(Upload upload, Step beforeCommit) throws IOException {
        if (options.merge || options.asEdits) {
            return Optional.empty();
        }
        progress.show(() -> "Comparing with the table's last file");
        try (Source again = source.again();
                Splitter splitter = split(again)) {
            Iterator<Csv> parts = Stream.generate(() -> nextPart(splitter, beforeCommit))
                    .takeWhile(Optional::isPresent)
                    .map(Optional::get)
                    .iterator();
            return upload.commitIfSame(parts);
        } catch (CsvFault | AlmanacException | UncheckedIOException flaw) {
            // Sending it tells where the flaw is.
            return Optional.empty();
        }
    }

    private Optional<Csv> nextPart(Splitter splitter, Step atEnd) {
        try {
            Part part = splitter.next(source.stamp().isPresent());
            source.requireUnchanged();
            if (part == null) {
                atEnd.run();
            }
            return part == null ? Optional.empty() : Optional.of(body(part, 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private UploadOptions optionsOfParts(String idempotencyKey) {
        Map<String, String> ofParts = new TreeMap<>(query);
        // The splitter applies these. Each part is then RFC 4180 in UTF-8, with lines of its own above its header.
        ofParts.keySet().removeAll(List.of("charset", "columns", "comment", "trailing_comments", "escape", "quote"));
        ofParts.put("skip_lines", Integer.toString(CsvLayout.LINES_ABOVE_IN_PART));
        return options.toClient(ofParts, idempotencyKey);
    }

    /** Sends the parts that are needed, and returns how many there are in all. */
    @Override
    public int sendParts(Upload upload, List<Integer> saved) throws IOException, InterruptedException {
        double sizeBytes = source.sizeBytes();
        try (Splitter splitter = split(source)) {
            LineMap lines = splitter.lineMap();
            lineMap = lines;
            progress.show(() -> meter.line(sizeBytes * splitter.expansion()));
            try {
                boolean isFile = source.stamp().isPresent();
                Uploader uploader = upload.uploader()
                        .ofOneFile()
                        .atOnce(pace.atOnce(upload, !(isFile && splitter.isVerbatim())))
                        .resuming(saved);
                return uploader.send(() -> {
                    Part part = splitter.next(isFile);
                    checkLastLine(splitter);
                    upload.expectBytes(isFile ? (long) (sizeBytes * splitter.expansion()) : 0);
                    Uploader.Part sending = part == null ? null : sending(part, lines);
                    // A later run skips a saved part, so each must be of the content that was fingerprinted.
                    source.requireUnchanged();
                    return sending;
                });
            } catch (RefusedException refused) {
                source.requireUnchanged();
                throw new Failure(Exit.of(refused), lines.relocate(Failure.errorOf(refused)));
            }
        } catch (CsvFault flaw) {
            throw refusal("invalid_csv", String.valueOf(flaw.getMessage()));
        } catch (AlmanacException flaw) {
            Problem problem = flaw.problem();
            ObjectNode error = JsonMapper.shared().valueToTree(problem.details());
            throw new Failure(
                    Exit.REFUSED, error.put("code", problem.code().code()).put("message", problem.message()));
        }
    }

    @Override
    public Failure explain(RefusedException refused) throws IOException {
        ObjectNode error = Failure.errorOf(refused);
        return new Failure(Exit.of(refused), error.has("line") ? lines().relocate(error) : error);
    }

    /** A resumed upload that had all its parts has not read the file. */
    private LineMap lines() throws IOException {
        if (lineMap == null) {
            try (Splitter splitter = split(source)) {
                lineMap = splitter.lineMap();
            }
        }
        return lineMap;
    }

    private Uploader.Part sending(Part part, LineMap lines) throws IOException {
        int number = part.number();
        long rowBytes = part.rowBytes();
        List<Slice> rows = part.rows();
        // This thread unzips and cuts, which sets the pace.
        CompletableFuture<Long> counted =
                rows == null ? null : CompletableFuture.supplyAsync(() -> Part.countLines(rows));
        lines.note(
                number,
                counted != null ? counted::join : () -> Part.countLines(source.path(), part.offset(), rowBytes));
        Csv body = body(part, rowBytes);
        return new Uploader.Part() {
            @Override
            public Csv open() {
                return body;
            }

            @Override
            public void saved(boolean wasSent) {
                meter.skip(wasSent ? 0 : rowBytes);
                if (counted != null) {
                    var _ = counted.thenRun(part.release());
                }
            }
        };
    }

    private Csv body(Part part, long weightBytes) throws IOException {
        return part.rows() != null
                ? meter.body(part.text(), weightBytes)
                : meter.counting(
                        Csv.ofRange(part.top(), source.path(), part.offset(), part.offset() + part.rowBytes()),
                        (double) weightBytes / (part.top().length + part.rowBytes()));
    }

    private Splitter split(Source source) throws IOException {
        Dialect dialect = CsvOptions.dialect(query, source.compression());
        return new Splitter(source.stream(), dialect, pace.partBytes(), this::tableColumns);
    }

    private List<String> tableColumns() {
        try {
            return table.info().columns();
        } catch (RefusedException _) {
            // A new table, or a token that may not read it.
            return List.of();
        }
    }

    static Failure refusal(String code, String message) {
        return new Failure(
                Exit.REFUSED,
                JsonMapper.shared().createObjectNode().put("code", code).put("message", message));
    }
}
