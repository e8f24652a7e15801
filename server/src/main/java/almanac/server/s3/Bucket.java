package almanac.server.s3;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Plain files under a prefix of a bucket that no cluster lives in. Calls block. Any thread. */
public final class Bucket implements Closeable {
    private static final int CONNECTIONS = 64;
    private static final int MOST_DELETED_AT_ONCE = 1000;

    private final S3Settings settings;
    private final S3Client client;

    /** As {@link S3Settings#ofAnyBucket}. */
    public Bucket(Map<String, String> settings, Map<String, String> environment) {
        this.settings = S3Settings.ofAnyBucket(settings, environment);
        this.client = this.settings.client(CONNECTIONS, Duration.ofSeconds(30));
    }

    public String locate(String name) {
        return "s3://" + settings.bucket() + "/" + key(name);
    }

    /** The files right inside a folder, which is empty or ends with a slash. Their names start with it. */
    public List<String> list(String folder) throws IOException {
        return call(
                folder,
                () -> client
                        .listObjectsV2Paginator(list -> list.bucket(settings.bucket())
                                .prefix(key(folder))
                                .delimiter("/")
                                .encodingType(EncodingType.URL))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(settings.prefix().length()))
                        .filter(name -> !name.equals(folder))
                        .toList());
    }

    public OptionalLong size(String name) throws IOException {
        try {
            return OptionalLong.of(call(
                            name,
                            () -> client.headObject(
                                    head -> head.bucket(settings.bucket()).key(key(name))))
                    .contentLength());
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        }
    }

    public InputStream read(String name) throws IOException {
        return call(
                name,
                () -> client.getObject(get -> get.bucket(settings.bucket()).key(key(name))));
    }

    public void write(String name, Path content) throws IOException {
        write(name, RequestBody.fromFile(content));
    }

    public void write(String name, byte[] content) throws IOException {
        write(name, RequestBody.fromBytes(content));
    }

    private void write(String name, RequestBody body) throws IOException {
        call(name, () -> client.putObject(put -> put.bucket(settings.bucket()).key(key(name)), body));
    }

    public void delete(List<String> names) throws IOException {
        for (List<ObjectIdentifier> page : names.stream()
                .map(name -> ObjectIdentifier.builder().key(key(name)).build())
                .gather(Gatherers.windowFixed(MOST_DELETED_AT_ONCE))
                .toList()) {
            List<S3Error> errors = call(
                            "",
                            () -> client.deleteObjects(request -> request.bucket(settings.bucket())
                                    .delete(delete -> delete.objects(page).quiet(true))))
                    .errors();
            if (!errors.isEmpty()) {
                throw new IOException("S3 did not delete " + errors.getFirst().key() + ": "
                        + errors.getFirst().code());
            }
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
        } catch (S3Exception e) {
            throw new IOException("S3 answered %d %s for %s"
                    .formatted(e.statusCode(), e.awsErrorDetails().errorCode(), locate(name)));
        } catch (SdkException e) {
            throw new IOException(
                    "no answer from " + settings.endpoint() + " for " + locate(name) + ": " + e.getMessage());
        }
    }
}
