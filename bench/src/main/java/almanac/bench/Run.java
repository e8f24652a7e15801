package almanac.bench;

import almanac.client.Lookups;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A cluster, its model, and the steps that benchmarks are made of: set up, upload, verify. The steps block. */
final class Run {
    static final String WRITTEN = "almanac_disk_written_bytes_total";

    private static final int MOST_ROWS_IN_MEMORY = 1_000_000;
    private static final int CONCURRENCY = 256;
    private static final int VERIFIED_KEYS_PER_LOOKUP = 500;
    private static final int SAMPLE_OF_OTHER_TABLES = 5;
    private static final int SMALL_UPLOAD_TIMEOUT_SECONDS = 120;

    /**
     * One upload's timeline in seconds from its first byte, and its reply.
     *
     * @param written the most bytes that a store node sent to its disk meanwhile, or NaN if that is not known
     */
    record Replace(
            double sent, double acknowledged, double live, long bytes, double written, JsonNode reply, Usage.Cpu cpu) {
        double lastByteToLive() {
            return live - sent;
        }
    }

    final ClusterConfig cluster;
    final Dataset dataset;
    final Model model;
    final Placement placement;
    final EventLoops loops;
    final Usage usage;
    final Metrics metrics;
    final DataOptions data;

    final Credentials credentials;
    private final HttpNodes committers;
    private final HttpNodes builders;
    private final HttpNodes bulkControl;
    private final List<HttpNode> senders;
    private final List<Reader> readers = new ArrayList<>();
    private final Reader verifier;
    private final Path csvFolder;
    private @Nullable Lookups library;

    Run(
            ClusterConfig cluster,
            Dataset.Shape shape,
            DataOptions data,
            EventLoops loops,
            Findings findings,
            Path csvFolder) {
        this.cluster = cluster;
        this.data = data;
        this.loops = loops;
        this.csvFolder = csvFolder;
        String prefix = data.elsewhere != null
                ? data.elsewhere
                : "bench" + UUID.randomUUID().toString().substring(0, 6);
        dataset = new Dataset(data.seed, prefix, shape);
        model = new Model(dataset, Placement.servingIds(cluster), findings);
        usage = new Usage(cluster);
        credentials = Credentials.of(cluster);
        EventLoop control = loops.create("control");
        metrics = new Metrics(control, cluster, credentials);
        committers = nodes(control, Role.COMMIT, "control");
        builders = nodes(control, Role.BUILD, "upload");
        var builder = cluster.with(Role.BUILD).getFirst();
        bulkControl = new HttpNodes(control, List.of(builder), credentials, model.findings, "upload");
        senders = IntStream.range(0, Math.clamp(data.parts, 1, data.uploadConnections))
                .mapToObj(_ -> new HttpNode(loops.create("upload"), builder.url(), credentials, data.uploadConnections))
                .toList();
        placement = new Placement(dataset, cluster, committers);
        verifier = reader(loops.create("verify"), Reader.Protocol.RESP, 8);
    }

    HttpNodes nodes(EventLoop loop, Role role, String purpose) {
        return new HttpNodes(loop, cluster.with(role), credentials, model.findings, purpose);
    }

    Reader reader(EventLoop loop, Reader.Protocol protocol, int connections) {
        Reader reader =
                new Reader(loop, cluster.with(Role.SERVE), credentials, model, protocol, connections, this::library);
        readers.add(reader);
        return reader;
    }

    synchronized Lookups library() {
        if (library == null) {
            library = LibraryLink.open(cluster);
        }
        return library;
    }

    void createTenants() throws InterruptedException {
        Parallel.forEach(
                dataset.tenantCount(),
                CONCURRENCY,
                tenant -> committers.call(
                        Request.json(HttpMethod.PUT, "/v1/tenants/" + dataset.tenantName(tenant), null, "")));
    }

    /** Makes all tables from their first files, and waits until they are live. With 0 copies the cluster chooses. */
    void createTables(int copies) throws IOException, InterruptedException {
        int large = dataset.shape().replacedRows() > MOST_ROWS_IN_MEMORY
                ? dataset.shape().replacedTables()
                : 1;
        Parallel.forEach(dataset.tableCount() - large, data.setUpUploads, number -> {
            int table = dataset.tableCount() - 1 - number;
            upload(table, new CsvFile(dataset, table, 0).bytes());
        });
        for (int table = 1; table < large; table++) {
            writeFile(table, 0, Runtime.getRuntime().availableProcessors());
            uploadFile(table, 0);
            Files.delete(fileOf(table, 0));
        }
        if (data.shards > 0) {
            shardHotTable(copies);
        }
        writeHotFile(0);
        uploadFile(Dataset.HOT, 0);
        if (copies > 0) {
            String setting = "{\"copies\":" + copies + "}";
            Parallel.forEach(
                    dataset.tableCount(),
                    CONCURRENCY,
                    table -> committers.call(Request.json(HttpMethod.PATCH, dataset.path(table), null, setting)));
        }
        placement.refresh(copies);
        awaitAllLive();
    }

    private void awaitAllLive() throws InterruptedException {
        Parallel.forEach(
                dataset.tableCount(),
                CONCURRENCY,
                table -> awaitLive(table, model.table(table).latest()));
    }

    /** A setting needs a table, so it is first made empty. */
    private void shardHotTable(int copies) {
        String path = dataset.path(Dataset.HOT);
        builders.call(new Request(
                HttpMethod.POST,
                path + "/replace?allow_empty=true",
                UUID.randomUUID().toString(),
                Request.CSV,
                new CsvFile(dataset, Dataset.HOT, 0).header(),
                SMALL_UPLOAD_TIMEOUT_SECONDS));
        String settings = "{\"shards\":" + data.shards + (copies > 0 ? ",\"copies\":" + copies : "") + "}";
        committers.call(Request.json(HttpMethod.PATCH, path, null, settings));
    }

    /** Gives the hot table so many standing edits, and waits until they are live. Call it before any traffic. */
    void age(int edits) throws InterruptedException {
        new Aging(dataset, edits).carryOut(committers, model.table(Dataset.HOT));
        awaitLive(Dataset.HOT, model.table(Dataset.HOT).latest());
    }

    /** Gives every table a few edits, and waits until they are live. Call it before any traffic. */
    void holdEdits() throws InterruptedException {
        new HeldEdits(model, committers, data.seed).make();
        awaitAllLive();
    }

    void configureHotTable(String settings) {
        committers.call(Request.json(HttpMethod.PATCH, dataset.path(Dataset.HOT), null, settings));
    }

    /** Gives the hot table so many merges of new rows, and waits until they are live. */
    void merge(int merges, int rows) throws InterruptedException {
        IntStream.range(0, merges).forEach(new MergeFeed(model, builders, rows)::merge);
        awaitLive(Dataset.HOT, model.table(Dataset.HOT).latest());
    }

    MergeFeed startMerges(int rows) {
        MergeFeed feed = new MergeFeed(model, builders, rows);
        feed.start();
        return feed;
    }

    void writeHotFile(int file) throws IOException, InterruptedException {
        writeHotFile(file, Runtime.getRuntime().availableProcessors());
    }

    void writeHotFile(int file, int threads) throws IOException, InterruptedException {
        writeFile(Dataset.HOT, file, threads);
    }

    void writeFile(int table, int file, int threads) throws IOException, InterruptedException {
        CsvFile csv = new CsvFile(dataset, table, file);
        if (data.elsewhere != null) {
            Files.write(fileOf(table, file), new byte[0]);
        } else if (data.format == FileFormat.CSV) {
            csv.write(fileOf(table, file), threads);
        } else {
            Conversions.write(csv, data.format, fileOf(table, file), threads);
        }
    }

    void deleteHotFile(int file) throws IOException {
        Files.delete(fileOf(Dataset.HOT, file));
    }

    /** Uploads the hot table's next file, which must have been written, and waits until every copy answers from it. */
    Replace replaceHotTable() throws IOException, InterruptedException {
        boolean isNew = model.table(Dataset.HOT).latest() == 0;
        Metrics.Sample stores = metrics.of(Role.STORE);
        Usage.Cpu before = usage.cpu();
        Uploaded uploaded = uploadFile(Dataset.HOT, data.paceSeconds);
        long acknowledgedNanos = System.nanoTime();
        if (isNew) {
            placement.refresh(1);
        }
        awaitLive(Dataset.HOT, uploaded.reply().path("version").asLong());
        long liveNanos = System.nanoTime();
        Usage.Cpu cpu = usage.cpu().since(before);
        long startNanos = uploaded.upload().startNanos();
        return new Replace(
                (uploaded.upload().lastByteNanos() - startNanos) / 1e9,
                (acknowledgedNanos - startNanos) / 1e9,
                (liveNanos - startNanos) / 1e9,
                uploaded.upload().fileBytes(),
                metrics.of(Role.STORE).mostSince(stores, WRITTEN),
                uploaded.reply(),
                cpu);
    }

    private record Uploaded(BulkUpload upload, JsonNode reply) {}

    /** The same for any of the replaced tables, without the figures. */
    void replace(int table) throws IOException, InterruptedException {
        awaitLive(
                table,
                uploadFile(table, data.paceSeconds).reply().path("version").asLong());
    }

    private Uploaded uploadFile(int number, int paceSeconds) throws IOException, InterruptedException {
        TableModel table = model.table(number);
        CsvFile csv = new CsvFile(dataset, number, table.nextFile());
        String key = UUID.randomUUID().toString();
        table.uploadOpened();
        BulkUpload upload = new BulkUpload(csv, fileOf(number, csv.file()), senders, model.findings, paceSeconds);
        Reply reply;
        if (data.elsewhere != null) {
            reply = upload.fromElsewhere(committers);
        } else if (data.curl) {
            reply = upload.withCurl(cluster, key);
        } else if (data.cli) {
            reply = upload.withCommandLine(cluster);
        } else if (data.client) {
            reply = upload.withClient(cluster, key, data.format);
        } else {
            reply = data.parts == 0 ? upload.inOneRequest(key) : upload.inParts(key, data.parts, bulkControl);
        }
        return new Uploaded(upload, committed(number, reply));
    }

    /** Uploads the table's next file from memory, and returns its version. */
    long upload(int table, byte[] csv) {
        model.table(table).uploadOpened();
        return committed(
                        table,
                        builders.call(new Request(
                                HttpMethod.POST,
                                dataset.path(table) + "/replace",
                                UUID.randomUUID().toString(),
                                Request.CSV,
                                csv,
                                SMALL_UPLOAD_TIMEOUT_SECONDS)))
                .path("version")
                .asLong();
    }

    private JsonNode committed(int table, Reply reply) {
        JsonNode result = reply.json();
        if (result.path("rows").asLong(-1) != dataset.rows(table)
                || result.path("overwritten_edits").asLong(-1) != 0) {
            model.findings.violation(
                    () -> "an upload of %d rows to %s, which may overwrite no edit, was answered with %s"
                            .formatted(dataset.rows(table), dataset.name(table), reply.text()));
        }
        model.table(table)
                .uploadCommitted(
                        result.path("base").asLong(-1), result.path("version").asLong(-1));
        return result;
    }

    /** Waits until every copy answers at that version or a later one. */
    void awaitLive(int table, long version) {
        check(table, new int[] {0}, version);
    }

    /**
     * Checks every edited key, a few more of each table, and {@code sample} of the replaced ones, on every copy. Call it
     * once all writes have ended. Returns how many answers it checked.
     */
    long verify(int sample) throws InterruptedException {
        long before = model.findings.checkedKeys();
        placement.refresh(1);
        int replacedSample = Math.ceilDiv(sample, dataset.shape().replacedTables());
        Parallel.forEach(dataset.tableCount(), CONCURRENCY, table -> {
            TableModel expected = model.table(table);
            IntStream random = new SplittableRandom(data.seed + table)
                    .ints(
                            dataset.isReplaced(table) ? replacedSample : SAMPLE_OF_OTHER_TABLES,
                            0,
                            dataset.keyLimit(table) + 1);
            int[] keys = IntStream.concat(Arrays.stream(expected.editedKeys()), random)
                    .toArray();
            for (int from = 0; from < keys.length; from += VERIFIED_KEYS_PER_LOOKUP) {
                int to = Math.min(keys.length, from + VERIFIED_KEYS_PER_LOOKUP);
                check(table, Arrays.copyOfRange(keys, from, to), expected.latest());
            }
            model.checkVersions(table);
        });
        judgeWaitingAnswers();
        if (library != null) {
            library.close();
            library = null;
        }
        return model.findings.checkedKeys() - before;
    }

    /** Those that ran ahead of an acknowledgement. One that still lacks it counts as unchecked. */
    void judgeWaitingAnswers() {
        readers.forEach(Reader::finish);
    }

    /** The runs that lie over the hot table's file. */
    int differences() {
        return builders.call(Request.json(HttpMethod.GET, dataset.path(Dataset.HOT) + "/last-file", null, ""))
                .json()
                .path("differences")
                .asInt();
    }

    void dropHotTable() {
        committers.call(Request.json(
                HttpMethod.DELETE, dataset.path(Dataset.HOT), UUID.randomUUID().toString(), ""));
    }

    /** Checks those keys on every copy, at that version or a later one. */
    void check(int table, int[] keys, long version) {
        CompletableFuture<Optional<String>> failure = new CompletableFuture<>();
        verifier.loop.execute(() -> verifier.sendToAll(
                table,
                placement.copiesOf(table),
                keys,
                version,
                error -> failure.complete(Optional.ofNullable(error))));
        failure.join().ifPresent(error -> {
            throw new BenchException("version " + version + " can't be read: " + error);
        });
    }

    private Path fileOf(int table, int file) {
        return csvFolder.resolve(table + "-" + file + ".csv");
    }
}
