package almanac.server.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** Plain files under a prefix of a bucket that no cluster lives in. Calls block. Any thread. */
public final class Bucket implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Bucket.class);
    private static final int MOST_DELETED_AT_ONCE = 1000;

    /** The most that one request carries, until a file has over {@link #MOST_PARTS} of them. S3 takes 5 GiB. */
    private static final int PART_BYTES = 16 << 20;

    private static final int MOST_PARTS = 10_000;
    private static final int CONNECTIONS = 64;
    private static final int NOT_IMPLEMENTED = 501;

    /** The answers to a write whose condition doesn't hold. */
    private static final Set<Integer> UNMET = Set.of(404, 409, 412);

    private static final Set<String> OF_KEYS =
            Set.of("InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidToken", "InvalidTokenId");

    /** The server doesn't know the keys, or no longer takes them. */
    public static final class KeysRefused extends IOException {
        private static final long serialVersionUID = 1L;

        private KeysRefused(String message) {
            super(message);
        }
    }

    /** A small file, as it was at one moment. A put that arrives a second time brings the text and the tag back, but not the time. */
    public record Text(
            String text, @Nullable String tag, @Nullable Instant written) {}

    /**
     * A file whose writing in parts has begun. No listing of files shows it.
     *
     * @param note see {@link OpenUploads}. Null if only the server told of it
     */
    public record Upload(String name, String id, @Nullable String note) {}

    /** The file is there, but can't be read until somebody restores it. */
    public static final class Archived extends IOException {
        private static final long serialVersionUID = 1L;

        private Archived(String file) {
            super(file + " has been archived. Restore it in the bucket first");
        }
    }

    private final S3Settings settings;
    private final S3Client client;
    private final OpenUploads uploads = new OpenUploads(this);

    /** As {@link S3Settings#ofAnyBucket}. */
    public Bucket(Map<String, String> settings, Map<String, String> environment) {
        this.settings = S3Settings.ofAnyBucket(settings, environment);
        this.client = this.settings.client(CONNECTIONS, Duration.ofSeconds(30));
    }

    public URI endpoint() {
        return settings.endpoint();
    }

    public String locate(String name) {
        return "s3://" + settings.bucket() + "/" + key(name);
    }

    /** The files right inside a folder, which is empty or ends with a slash, with their {@link #stamp}s. Their names start with it. */
    public SortedMap<String, String> list(String folder) throws IOException {
        return call(folder, () -> {
            SortedMap<String, String> stamps = new TreeMap<>();
            client.listObjectsV2Paginator(list -> list.bucket(settings.bucket())
                            .prefix(key(folder))
                            .delimiter("/")
                            .encodingType(EncodingType.URL))
                    .contents()
                    .forEach(object -> stamps.put(
                            object.key().substring(settings.prefix().length()),
                            stamp(object.size(), object.eTag(), object.storageClassAsString())));
            stamps.remove(folder);
            return stamps;
        });
    }

    /** Changes with the file's bytes, and with its class of storage. */
    public Optional<String> stamp(String name) throws IOException {
        try {
            HeadObjectResponse found = call(
                    name,
                    () -> client.headObject(
                            head -> head.bucket(settings.bucket()).key(key(name))));
            return Optional.of(stamp(found.contentLength(), found.eTag(), found.storageClassAsString()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    private static String stamp(@Nullable Long bytes, @Nullable String tag, @Nullable String storageClass) {
        return bytes + " " + tag + " " + Objects.requireNonNullElse(storageClass, "STANDARD");
    }

    public Optional<Text> readText(String name) throws IOException {
        try {
            ResponseBytes<GetObjectResponse> found = call(
                    name,
                    () -> client.getObjectAsBytes(
                            get -> get.bucket(settings.bucket()).key(key(name))));
            return Optional.of(new Text(
                    new String(found.asByteArrayUnsafe(), UTF_8),
                    found.response().eTag(),
                    found.response().lastModified()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    public InputStream read(String name) throws IOException {
        return call(
                name,
                () -> client.getObject(get -> get.bucket(settings.bucket()).key(key(name))));
    }

    /** A large file goes in parts, and appears all at once. */
    public void write(String name, Path content) throws IOException {
        long bytes = Files.size(content);
        if (bytes <= PART_BYTES) {
            call(name, () -> put(name, RequestBody.fromFile(content), _ -> {}));
            return;
        }
        int partBytes = Math.toIntExact(Math.max(PART_BYTES, Math.ceilDiv(bytes, MOST_PARTS)));
        String id = call(
                        name,
                        () -> client.createMultipartUpload(
                                create -> create.bucket(settings.bucket()).key(key(name))))
                .uploadId();
        String note = OpenUploads.newNote();
        Upload upload = new Upload(name, id, note);
        try (InputStream in = Files.newInputStream(content)) {
            uploads.note(upload, note);
            List<CompletedPart> parts = new ArrayList<>();
            for (int number = 1; number <= Math.ceilDiv(bytes, partBytes); number++) {
                parts.add(putPart(name, id, number, in.readNBytes(partBytes)));
            }
            call(
                    name,
                    () -> client.completeMultipartUpload(complete -> complete.bucket(settings.bucket())
                            .key(key(name))
                            .uploadId(id)
                            .multipartUpload(whole -> whole.parts(parts))));
        } catch (IOException | RuntimeException e) {
            uploads.giveUp(List.of(upload));
            throw e;
        }
        deletePage(List.of(note));
    }

    private CompletedPart putPart(String name, String upload, int number, byte[] content) throws IOException {
        UploadPartResponse part = call(
                name,
                () -> client.uploadPart(
                        put -> put.bucket(settings.bucket())
                                .key(key(name))
                                .uploadId(upload)
                                .partNumber(number),
                        RequestBody.fromBytes(content)));
        return CompletedPart.builder().partNumber(number).eTag(part.eTag()).build();
    }

    /** Those of the files whose writing may have begun and not ended. */
    public List<Upload> openUploads(Predicate<String> which) throws IOException {
        List<Upload> open = new ArrayList<>(uploads.noted());
        try {
            // Releases up to 0.4.0 left no notes. MinIO would take a prefix for a whole key.
            call(
                    "",
                    () -> open.addAll(
                            client
                                    .listMultipartUploadsPaginator(list -> list.bucket(settings.bucket()))
                                    .uploads()
                                    .stream()
                                    .filter(upload -> upload.key().startsWith(settings.prefix()))
                                    .map(upload -> new Upload(
                                            upload.key()
                                                    .substring(settings.prefix().length()),
                                            upload.uploadId(),
                                            null))
                                    .toList()));
        } catch (IOException e) {
            LOG.warn("Any parts that an interrupted backup of an earlier release sent stay: {}", e.getMessage());
        }
        return open.stream().filter(upload -> which.test(upload.name())).toList();
    }

    /** Deletes their parts, now and before each deletion of files that follows. A failure is only logged. */
    public void giveUp(List<Upload> open) {
        uploads.giveUp(open);
    }

    void abort(Upload upload) throws IOException {
        call(upload.name(), () -> {
            try {
                client.abortMultipartUpload(abort ->
                        abort.bucket(settings.bucket()).key(key(upload.name())).uploadId(upload.id()));
            } catch (NoSuchUploadException _) {
                // It was completed or aborted meanwhile.
            }
            return true;
        });
    }

    public void write(String name, byte[] content) throws IOException {
        call(name, () -> put(name, RequestBody.fromBytes(content), _ -> {}));
    }

    /** Writes a file only if it is still as it was found, and returns whether it did. A server without conditions always writes. */
    public boolean replace(String name, Optional<Text> found, byte[] content) throws IOException {
        return call(name, () -> {
            try {
                return put(
                        name,
                        RequestBody.fromBytes(content),
                        put -> found.ifPresentOrElse(was -> put.ifMatch(was.tag()), () -> put.ifNoneMatch("*")));
            } catch (S3Exception e) {
                if (e.statusCode() == NOT_IMPLEMENTED) {
                    return put(name, RequestBody.fromBytes(content), _ -> {});
                }
                if (UNMET.contains(e.statusCode()) && !(e instanceof NoSuchBucketException)) {
                    return false;
                }
                throw e;
            }
        });
    }

    private boolean put(String name, RequestBody body, Consumer<PutObjectRequest.Builder> options) {
        client.putObject(options.andThen(put -> put.bucket(settings.bucket()).key(key(name))), body);
        return true;
    }

    /** A request may take effect at any later time, even if this succeeds, since the SDK repeats one that got no answer. */
    public void delete(List<String> names) throws IOException {
        uploads.abortAgain();
        for (List<String> page : names.stream()
                .gather(Gatherers.windowFixed(MOST_DELETED_AT_ONCE))
                .toList()) {
            deletePage(page);
        }
    }

    void deletePage(List<String> names) throws IOException {
        List<ObjectIdentifier> objects = names.stream()
                .map(name -> ObjectIdentifier.builder().key(key(name)).build())
                .toList();
        List<S3Error> errors = call(
                        "",
                        () -> client.deleteObjects(request -> request.bucket(settings.bucket())
                                .delete(delete -> delete.objects(objects).quiet(true))))
                .errors();
        if (!errors.isEmpty()) {
            throw new IOException("S3 did not delete " + errors.getFirst().key() + ": "
                    + errors.getFirst().code());
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private String key(String name) {
        return settings.prefix() + name;
    }

    /** Without S3's own message, which may quote the request's signature. */
    private <T> T call(String name, Supplier<T> work) throws IOException {
        try {
            return work.get();
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(locate(name));
        } catch (InvalidObjectStateException _) {
            throw new Archived(locate(name));
        } catch (S3Exception e) {
            String code = String.valueOf(e.awsErrorDetails().errorCode());
            String message = "S3 answered %d %s for %s".formatted(e.statusCode(), code, locate(name));
            throw OF_KEYS.contains(code) ? new KeysRefused(message) : new IOException(message);
        } catch (SdkException e) {
            throw new IOException(
                    "no answer from " + settings.endpoint() + " for " + locate(name) + ": " + e.getMessage());
        }
    }
}
