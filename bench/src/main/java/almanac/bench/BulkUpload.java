package almanac.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.cli.cluster.Trust;
import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.ClientOptions;
import almanac.client.Csv;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One upload of a file on disk, in one request or in parts. Without TLS the kernel sends the bytes. */
final class BulkUpload {
    private static final int TIMEOUT_SECONDS = 3600;
    private static final int ATTEMPTS = 5;
    private static final int PACED_SLICES_PER_SECOND = 100;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private static final int ENCRYPTED_SLICE_BYTES = 4 << 20;

    private final CsvFile csv;
    private final Path path;
    private final long fileBytes;
    private final List<HttpNode> senders;
    private final Findings findings;
    private final int paceSeconds;
    private final AtomicLong pacedBytes = new AtomicLong();
    private volatile long startNanos = System.nanoTime();
    private volatile long lastByteNanos;

    /** The senders are threads' connections to one node. With a pace of 0 the file goes at full speed. */
    BulkUpload(CsvFile csv, Path path, List<HttpNode> senders, Findings findings, int paceSeconds) throws IOException {
        this.fileBytes = Files.size(path);
        this.csv = csv;
        this.path = path;
        this.senders = senders;
        this.findings = findings;
        this.paceSeconds = paceSeconds;
    }

    long fileBytes() {
        return fileBytes;
    }

    long startNanos() {
        return startNanos;
    }

    long lastByteNanos() {
        return lastByteNanos;
    }

    Reply inOneRequest(String idempotencyKey) throws InterruptedException {
        return send(
                senders.getFirst(),
                HttpMethod.POST,
                table() + "/replace",
                idempotencyKey,
                csv.header().length,
                fileBytes);
    }

    /** Curl doesn't tell when its last byte left, so that counts as the moment of the reply. */
    Reply withCurl(ClusterConfig cluster, String idempotencyKey) throws IOException, InterruptedException {
        String url = cluster.with(Role.BUILD).getFirst().url() + table() + "/replace";
        Process curl = new ProcessBuilder(
                        "curl",
                        "-sS",
                        "--fail-with-body",
                        "--noproxy",
                        "*",
                        "-X",
                        "POST",
                        "-T",
                        path.toString(),
                        "-H",
                        "@-",
                        url)
                .redirectErrorStream(true)
                .start();
        try (Writer headers = curl.outputWriter(US_ASCII)) {
            headers.write(
                    "Authorization: Bearer " + cluster.adminToken() + "\nIdempotency-Key: " + idempotencyKey + "\n");
        }
        return replyOf(curl);
    }

    /** As with curl, the last byte counts as leaving at the reply. */
    Reply withCommandLine(ClusterConfig cluster) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("almanac.home", "."), "bin", "almanac")
                                .toString(),
                        "upload",
                        csv.dataset().name(csv.table()),
                        path.toString(),
                        "--json",
                        "--quiet",
                        "--dir=" + cluster.folder(),
                        "--url=" + entries(cluster).stream().map(URI::toString).collect(Collectors.joining(",")))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        command.environment().remove("ALMANAC_CLI_JAVA_OPTIONS");
        command.environment().put("ALMANAC_TOKEN", cluster.adminToken());
        return replyOf(command.start());
    }

    /** Another machine sends the file. The clock starts when its upload is seen to be open, which misses the sender's start. */
    Reply fromElsewhere(HttpNodes control) throws InterruptedException {
        Optional<JsonNode> open = Optional.empty();
        while (open.isEmpty()) {
            Thread.sleep(POLL_INTERVAL);
            open = control.replyTo(Request.get(table() + "/uploads"))
                    .json()
                    .path("uploads")
                    .valueStream()
                    .filter(upload -> upload.path("state").asString().equals("open"))
                    .findFirst();
        }
        startNanos = System.nanoTime();
        Request status =
                Request.get(table() + "/uploads/" + open.get().path("upload").asString());
        for (; ; Thread.sleep(POLL_INTERVAL)) {
            JsonNode upload = control.call(status).json();
            if (upload.has("error")) {
                throw new BenchException("the upload failed: " + upload);
            } else if (upload.path("state").asString().equals("open") || lastByteNanos == 0) {
                lastByteNanos = System.nanoTime();
            }
            if (upload.has("result")) {
                return new Reply(200, upload.path("result").toString().getBytes(UTF_8));
            }
        }
    }

    Reply withClient(ClusterConfig cluster, String idempotencyKey, FileFormat format) throws IOException {
        Almanac client =
                Almanac.connect(entries(cluster), cluster.adminToken(), Trust.in(cluster, ClientOptions.DEFAULT));
        Csv file = Csv.of(path).reportingTo(_ -> lastByteNanos = System.nanoTime());
        try {
            UploadResult result = client.table(csv.dataset().name(csv.table()))
                    .replace(
                            format == FileFormat.CSV
                                    ? file
                                    : format == FileFormat.PARQUET ? file.parquet() : file.jsonLines(),
                            UploadOptions.DEFAULT.idempotencyKey(idempotencyKey));
            return new Reply(200, result.json().toString().getBytes(UTF_8));
        } catch (AlmanacClientException e) {
            throw new BenchException("the upload failed: " + e.getMessage(), e);
        }
    }

    private static List<URI> entries(ClusterConfig cluster) {
        return cluster.with(Role.BUILD).stream().map(NodeConfig::url).toList();
    }

    private Reply replyOf(Process sender) throws IOException, InterruptedException {
        Reply reply = new Reply(200, sender.getInputStream().readAllBytes());
        lastByteNanos = System.nanoTime();
        if (sender.waitFor() != 0) {
            throw new BenchException("the upload failed: " + reply.text());
        }
        return reply;
    }

    Reply inParts(String idempotencyKey, int wantedParts, HttpNodes control) throws InterruptedException {
        int parts = Math.min(wantedParts, csv.rows());
        Reply opened = control.call(Request.json(HttpMethod.POST, table() + "/uploads", idempotencyKey, ""));
        String upload = table() + "/uploads/" + opened.json().path("upload").asString();
        Parallel.forEach(
                parts,
                senders.size(),
                part -> send(
                        senders.get(part % senders.size()),
                        HttpMethod.PUT,
                        upload + "/parts/" + (part + 1),
                        null,
                        startOf(part, parts),
                        startOf(part + 1, parts)));
        return control.call(Request.json(HttpMethod.POST, upload + "/commit", null, "{\"parts\":" + parts + "}")
                .within(TIMEOUT_SECONDS));
    }

    /** The start of the first line at or after that share of the rows' bytes. */
    private long startOf(int part, int parts) {
        int header = csv.header().length;
        long before = header + (fileBytes - header) * part / parts - 1;
        int bytes = (int) Math.min(csv.dataset().text(csv.table()).mostLineBytes(), fileBytes - before);
        return before + read(before, bytes).toString(US_ASCII).indexOf('\n') + 1;
    }

    private String table() {
        return csv.dataset().path(csv.table());
    }

    private Reply send(
            HttpNode sender, HttpMethod method, String target, @Nullable String idempotencyKey, long from, long to)
            throws InterruptedException {
        Request head =
                new Request(method, target, idempotencyKey, Request.CSV, csv.header(), TIMEOUT_SECONDS + paceSeconds);
        for (int attempt = 1; ; attempt++) {
            Reply reply = attempt(sender, head, from, to);
            if (!reply.isOpen() || attempt == ATTEMPTS) {
                return reply.requireSuccess(head);
            }
            findings.error("upload " + reply.errorCode());
            Thread.sleep(Duration.ofMillis(200L * attempt));
        }
    }

    /** Sends the head's body, which is the CSV header, and then a range of the file. */
    private Reply attempt(HttpNode sender, Request head, long from, long to) throws InterruptedException {
        CompletableFuture<Channel> lent = new CompletableFuture<>();
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        sender.exchange(head.timeoutSeconds(), lent::complete, reply::complete);
        CompletableFuture.anyOf(lent, reply).join();
        if (reply.isDone()) {
            return reply.join();
        }
        Channel channel = lent.join();
        channel.write(sender.withHeaders(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, head.method(), head.path()),
                head,
                head.body().length + to - from));
        channel.write(Unpooled.wrappedBuffer(head.body()));
        for (long at = from; at < to; ) {
            if (reply.isDone()) {
                channel.close();
                return reply.join();
            }
            boolean encrypted = channel.pipeline().get(SslHandler.class) != null;
            long bytes = awaitSlice(encrypted ? Math.min(to - at, ENCRYPTED_SLICE_BYTES) : to - at);
            CompletableFuture<Boolean> written = new CompletableFuture<>();
            channel.write(encrypted ? read(at, (int) bytes) : new DefaultFileRegion(path.toFile(), at, bytes))
                    .addListener(write -> written.complete(write.isSuccess()));
            at += bytes;
            channel.writeAndFlush(at == to ? LastHttpContent.EMPTY_LAST_CONTENT : Unpooled.EMPTY_BUFFER);
            CompletableFuture.anyOf(written, reply).join();
            if (!written.getNow(false)) {
                channel.close();
            }
        }
        lastByteNanos = System.nanoTime();
        return reply.join();
    }

    private ByteBuf read(long position, int bytes) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] slice = new byte[bytes];
            file.seek(position);
            file.readFully(slice);
            return Unpooled.wrappedBuffer(slice);
        } catch (IOException e) {
            throw new BenchException(path + " can't be read", e);
        }
    }

    /** Waits until more bytes are due, and returns how many. */
    private long awaitSlice(long remainingBytes) throws InterruptedException {
        if (paceSeconds == 0) {
            return remainingBytes;
        }
        double bytesPerSecond = (double) fileBytes / paceSeconds;
        long bytes = Math.clamp((long) bytesPerSecond / PACED_SLICES_PER_SECOND, 1, remainingBytes);
        long dueNanos = startNanos + (long) (pacedBytes.addAndGet(bytes) / bytesPerSecond * 1e9);
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        return bytes;
    }
}
