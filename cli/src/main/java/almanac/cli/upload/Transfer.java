package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Progress;
import almanac.client.Csv;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadResult;
import almanac.client.UploadStatus;
import almanac.engine.AlmanacException;
import almanac.engine.Problem;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.Encoding;
import almanac.engine.port.RowSorter.Dialect;
import almanac.server.csv.CsvFault;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Takes one source to its outcome: in one request, or in parts. */
final class Transfer {
    record Pace(int partBytes, int parallel, boolean compress) {}

    private final Table table;
    private final Source source;
    private final Map<String, String> query;
    private final Pace pace;
    private final Progress progress;
    private final Meter meter = new Meter();
    private @Nullable LineMap lineMap;

    Transfer(Table table, Source source, Map<String, String> query, Pace pace, Progress progress) {
        this.table = table;
        this.source = source;
        this.query = query;
        this.pace = pace;
        this.progress = progress;
    }

    UploadResult inOneRequest(String idempotencyKey) throws IOException {
        try (Source file = source.rereadable()) {
            double sizeBytes = file.sizeBytes();
            progress.show(() -> meter.line(sizeBytes));
            Csv body = meter.body(file::reopen, 1);
            return table.replace(file.isGzip() ? body.gzipped() : body, BaseOptions.toClient(query, idempotencyKey));
        }
    }

    /** Comes before any reading, so that edits made while a slow pipe fills count as newer than the file. */
    Upload open(String idempotencyKey) {
        Map<String, String> ofParts = new TreeMap<>(query);
        ofParts.remove("charset");
        return table.openUpload(BaseOptions.toClient(ofParts, idempotencyKey));
    }

    /** Sends the parts that are needed, and returns how many there are in all. */
    int sendParts(Upload upload, IntPredicate needed) throws IOException, InterruptedException {
        double sizeBytes = source.sizeBytes();
        try (Splitter splitter = split()) {
            LineMap lines = splitter.lineMap();
            lineMap = lines;
            progress.show(() -> meter.line(sizeBytes * splitter.expansion()));
            try {
                int parts =
                        new PartSender(upload, meter, pace.parallel(), pace.compress()).send(splitter, lines, needed);
                source.requireUnchanged();
                return parts;
            } catch (RefusedException refused) {
                throw new Failure(Exit.of(refused), lines.relocate(Failure.errorOf(refused)));
            }
        } catch (CsvFault brokenGzip) {
            throw refusal("invalid_csv", "the gzip data is damaged or cut short. Zip the file again.");
        } catch (AlmanacException flaw) {
            Problem problem = flaw.problem();
            ObjectNode error = JsonMapper.shared().valueToTree(problem.details());
            throw new Failure(
                    Exit.REFUSED, error.put("code", problem.code().code()).put("message", problem.message()));
        }
    }

    UploadResult commit(Upload upload, int parts) throws IOException, InterruptedException {
        upload.startCommit(parts);
        return await(upload);
    }

    UploadResult await(Upload upload) throws IOException, InterruptedException {
        try {
            return upload.await(status -> progress.show(() -> describe(status)));
        } catch (RefusedException refused) {
            ObjectNode error = Failure.errorOf(refused);
            throw error.has("line") ? new Failure(Exit.of(refused), lines().relocate(error)) : refused;
        }
    }

    /** A resumed upload that had all its parts has not read the file. */
    private LineMap lines() throws IOException {
        if (lineMap == null) {
            try (Splitter splitter = split()) {
                lineMap = splitter.lineMap();
            }
        }
        return lineMap;
    }

    private Splitter split() throws IOException {
        Dialect dialect = new Dialect(
                new Encoding(
                        source.isGzip() ? Encoding.Compression.GZIP : Encoding.Compression.NONE, query.get("charset")),
                query.get("delimiter"),
                CsvLayout.UNSTATED,
                false);
        return new Splitter(source.stream(), dialect, pace.partBytes());
    }

    private static Failure refusal(String code, String message) {
        return new Failure(
                Exit.REFUSED,
                JsonMapper.shared().createObjectNode().put("code", code).put("message", message));
    }

    private static String describe(UploadStatus status) {
        if (status.state().equals("staging")) {
            return "Loading into the copies";
        }
        return "Building"
                + (status.files() == 0 ? "" : " " + Progress.bar((double) status.filesDone() / status.files()));
    }
}
