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
import almanac.engine.port.RowSorter.Dialect;
import almanac.server.csv.CsvFault;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Takes one source to its outcome: a small file in one request, and anything else in parts. */
final class Transfer {
    record Pace(int partBytes, int parallel, boolean compress) {}

    private final Table table;
    private final Source source;
    private final Map<String, String> query;
    private final Pace pace;
    private final Progress progress;
    private final Meter meter = new Meter();
    private @Nullable LineMap lines;

    Transfer(Table table, Source source, Map<String, String> query, Pace pace, Progress progress) {
        this.table = table;
        this.source = source;
        this.query = query;
        this.pace = pace;
        this.progress = progress;
    }

    UploadResult inOneRequest(String idempotencyKey) throws IOException {
        boolean gzip = source.isGzip();
        byte[] bytes = source.stream().readAllBytes();
        source.requireUnchanged();
        progress.show(() -> meter.line(bytes.length));
        Csv body = meter.body(Part.inSteps(bytes), bytes.length);
        return table.replace(gzip ? body.gzipped() : body, BaseOptions.toClient(query, idempotencyKey));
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
        Dialect dialect = new Dialect(source.isGzip(), query.get("delimiter"), query.get("charset"));
        try (Splitter splitter = new Splitter(source.stream(), dialect, pace.partBytes())) {
            lines = splitter.lineMap();
            progress.show(() -> meter.line(sizeBytes * splitter.expansion()));
            int parts = new PartSender(upload, meter, pace.parallel(), pace.compress()).send(splitter, lines, needed);
            source.requireUnchanged();
            return parts;
        } catch (CsvFault brokenGzip) {
            throw refusal("invalid_csv", "the gzip data is damaged or cut short. Zip the file again.");
        } catch (AlmanacException flaw) {
            Problem problem = flaw.problem();
            ObjectNode error = JsonMapper.shared().valueToTree(problem.details());
            throw new Failure(
                    Exit.REFUSED, error.put("code", problem.code().code()).put("message", problem.message()));
        } catch (RefusedException refused) {
            throw located(refused);
        }
    }

    UploadResult commit(Upload upload, int parts) throws InterruptedException {
        try {
            progress.show(() -> "Building");
            upload.startCommit(parts);
            return upload.await(status -> progress.show(() -> describe(status)));
        } catch (RefusedException refused) {
            throw located(refused);
        }
    }

    private Failure located(RefusedException refused) {
        ObjectNode error = Failure.errorOf(refused);
        return new Failure(Exit.of(refused), lines == null ? error : lines.relocate(error));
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
