package almanac.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.server.backup.Target;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** As much of S3 as a backup uses, in memory, with a way to hold each request up before it takes effect. */
final class FakeBucket implements AutoCloseable {
    private static final Pattern KEY = Pattern.compile("<Key>([^<]*)</Key>");
    private static final String BUCKET = "/backups";

    /** @param caller the id of its key */
    record Call(String caller, String method, String key, String query, String body) {
        /** The keys that it deletes. */
        List<String> deleted() {
            return method.equals("POST") && key.isEmpty()
                    ? KEY.matcher(body).results().map(found -> found.group(1)).toList()
                    : List.of();
        }
    }

    /** The content is text of one byte a character. */
    record File(String content, String tag, String storageClass) {
        File(String content) {
            this(content, '"' + UUID.randomUUID().toString() + '"', "STANDARD");
        }
    }

    private record Reply(int status, String body) {
        static Reply error(int status, String code) {
            return new Reply(status, "<Error><Code>" + code + "</Code></Error>");
        }
    }

    private final NavigableMap<String, File> files = new TreeMap<>();

    /** The parts of each open upload, by its id, which is its key. */
    private final NavigableMap<String, NavigableMap<Integer, String>> uploads = new TreeMap<>();

    private final Set<String> unlisted = new HashSet<>();
    private final Set<String> revoked = ConcurrentHashMap.newKeySet();
    private final HttpServer server;
    private final boolean heedsConditions;
    private volatile Consumer<Call> gate = _ -> {};

    FakeBucket(boolean heedsConditions) throws IOException {
        this.heedsConditions = heedsConditions;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext(BUCKET, this::answer);
        server.start();
    }

    Target target(String path, String caller) {
        return Target.of("s3:/" + BUCKET + "/" + path, Map.of(), environment(caller));
    }

    Map<String, String> environment(String caller) {
        return Map.of(
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "AWS_ACCESS_KEY_ID",
                caller,
                "AWS_SECRET_ACCESS_KEY",
                "not-a-secret");
    }

    void revoke(String caller) {
        revoked.add(caller);
    }

    void beforeEachCall(Consumer<Call> action) {
        gate = action;
    }

    synchronized List<String> keys(String prefix) {
        return List.copyOf(files.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
    }

    synchronized List<String> keysHolding(String prefix, String text) {
        return keys(prefix).stream()
                .filter(key -> files.get(key).content().contains(text))
                .toList();
    }

    synchronized void beginUpload(String key) {
        uploads.put(key, new TreeMap<>());
    }

    /** MinIO then lists the uploads that are open only by their whole keys. */
    synchronized void restart() {
        unlisted.addAll(uploads.keySet());
    }

    /** Spares the next writer the wait for a dead one. */
    synchronized void unlock(String prefix) {
        keys(prefix + "/lock").forEach(files::remove);
    }

    synchronized List<String> openUploads() {
        return List.copyOf(uploads.keySet());
    }

    /** Null deletes it. */
    synchronized void change(String key, UnaryOperator<File> change) {
        files.compute(key, (_, file) -> change.apply(file));
    }

    synchronized void copy(String fromPrefix, String toPrefix) {
        keys(fromPrefix).forEach(key -> files.put(toPrefix + key.substring(fromPrefix.length()), files.get(key)));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            Headers headers = exchange.getRequestHeaders();
            String body = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
            Call call = new Call(
                    headers.getFirst("Authorization").split("Credential=|/", -1)[1],
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().getPath().replaceFirst(BUCKET + "/?", ""),
                    String.valueOf(exchange.getRequestURI().getQuery()),
                    "aws-chunked".equals(headers.getFirst("Content-Encoding")) ? unframed(body) : body);
            gate.accept(call);
            Reply reply = revoked.contains(call.caller()) ? Reply.error(400, "ExpiredToken") : apply(call, exchange);
            byte[] bytes = reply.body().getBytes(ISO_8859_1);
            if (call.method().equals("HEAD") || bytes.length == 0) {
                exchange.getResponseHeaders().set("Content-Length", Integer.toString(bytes.length));
                exchange.sendResponseHeaders(reply.status(), -1);
            } else {
                exchange.sendResponseHeaders(reply.status(), bytes.length);
                exchange.getResponseBody().write(bytes);
            }
        }
    }

    private synchronized Reply apply(Call call, HttpExchange exchange) {
        Map<String, String> query = Stream.ofNullable(exchange.getRequestURI().getRawQuery())
                .flatMap(pairs -> Arrays.stream(pairs.split("&")))
                .map(pair -> (pair + "=").split("=", -1))
                .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
        if (query.containsKey("uploads") || query.containsKey("uploadId")) {
            return applyToUpload(call, query);
        }
        File file = files.get(call.key());
        if (call.method().equals("PUT")) {
            String match = exchange.getRequestHeaders().getFirst("If-Match");
            boolean isUnmet = file == null
                    ? match != null
                    : exchange.getRequestHeaders().containsKey("If-None-Match")
                            || (match != null && !match.equals(file.tag()));
            if (heedsConditions && isUnmet) {
                return Reply.error(412, "PreconditionFailed");
            }
            files.put(call.key(), new File(call.body()));
            return new Reply(200, "");
        }
        if (call.method().equals("POST")) {
            call.deleted().forEach(files::remove);
            return new Reply(200, "<DeleteResult/>");
        }
        if (call.key().isEmpty()) {
            return list(query.get("prefix"));
        }
        if (file == null) {
            return Reply.error(404, "NoSuchKey");
        }
        if (call.method().equals("GET") && file.storageClass().equals("GLACIER")) {
            return Reply.error(403, "InvalidObjectState");
        }
        exchange.getResponseHeaders().set("ETag", file.tag());
        exchange.getResponseHeaders().set("x-amz-storage-class", file.storageClass());
        return new Reply(200, file.content());
    }

    private Reply applyToUpload(Call call, Map<String, String> query) {
        if (call.method().equals("GET")) {
            return new Reply(
                    200,
                    uploads.keySet().stream()
                            // As on MinIO.
                            .filter(key -> query.getOrDefault("prefix", "").isEmpty()
                                    ? !unlisted.contains(key)
                                    : key.equals(query.get("prefix")))
                            .map(key -> "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>".formatted(key, key))
                            .collect(Collectors.joining(
                                    "", "<ListMultipartUploadsResult>", "</ListMultipartUploadsResult>")));
        }
        if (query.containsKey("uploads")) {
            beginUpload(call.key());
            return new Reply(200, "<Result><UploadId>" + call.key() + "</UploadId></Result>");
        }
        if (call.method().equals("PUT")) {
            uploads.get(call.key()).put(Integer.valueOf(query.get("partNumber")), call.body());
            return new Reply(200, "");
        }
        NavigableMap<Integer, String> parts = uploads.remove(call.key());
        if (call.method().equals("POST")) {
            files.put(call.key(), new File(String.join("", parts.values())));
        }
        return new Reply(200, "<Result/>");
    }

    private Reply list(String prefix) {
        return new Reply(
                200,
                keys(prefix).stream()
                        .filter(key -> key.indexOf('/', prefix.length()) < 0)
                        .map(key ->
                                "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><StorageClass>%s</StorageClass></Contents>"
                                        .formatted(
                                                key,
                                                files.get(key).content().length(),
                                                files.get(key).tag(),
                                                files.get(key).storageClass()))
                        .collect(Collectors.joining(
                                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>")));
    }

    private static String unframed(String framed) {
        StringBuilder content = new StringBuilder();
        for (int at = 0; ; ) {
            int end = framed.indexOf("\r\n", at);
            int size = Integer.parseInt(framed.substring(at, end).split(";", -1)[0], 16);
            if (size == 0) {
                return content.toString();
            }
            content.append(framed, end + 2, end + 2 + size);
            at = end + size + 4;
        }
    }
}
