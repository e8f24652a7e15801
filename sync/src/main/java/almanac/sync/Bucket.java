package almanac.sync;

import almanac.sync.Origin.Unsettled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The requests to a source in S3. */
final class Bucket {
    /** Ten times as many as an upload has parts. */
    private static final int MAX_OBJECTS = 100_000;

    /** @param begunBy when it began, or else a later time at which it was open. Empty if the server shows no time at all */
    record OpenUpload(String id, String key, Optional<Instant> begunBy) {}

    private final S3Client s3;
    private final String bucket;
    private final String key;

    Bucket(Source source, S3Client s3) {
        this.s3 = s3;
        String[] both = source.from().substring("s3://".length()).split("/", 2);
        bucket = both[0];
        key = both[1];
    }

    String name() {
        return bucket;
    }

    Listing listObject() throws IOException {
        HeadObjectResponse head = head();
        S3Object object = S3Object.builder()
                .key(key)
                .eTag(head.eTag())
                .size(head.contentLength())
                .lastModified(head.lastModified())
                .build();
        return new Listing(key, List.of(object), Optional.empty(), Selection.ALL, nowOf(head));
    }

    Prefix listPrefix() throws IOException {
        SortedMap<String, S3Object> objects = new TreeMap<>();
        Instant now = Instant.MAX;
        for (ListObjectsV2Response page :
                s3.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(key))) {
            page.contents().forEach(object -> objects.put(object.key().substring(key.length()), object));
            now = now.equals(Instant.MAX) ? nowOf(page) : now;
            if (objects.size() > MAX_OBJECTS) {
                throw new IOException("the source has over " + MAX_OBJECTS + " objects. Name a longer prefix");
            }
        }
        return new Prefix(this, key, objects, now);
    }

    boolean mayList(String start) {
        return unlessRefused(false, () -> {
            s3.listObjectsV2(request -> request.bucket(bucket).prefix(start).maxKeys(1));
            return true;
        });
    }

    /** Anywhere in the bucket. */
    boolean hasKey(String start, Predicate<String> isWanted) {
        return unlessRefused(
                false,
                () -> s3
                        .listObjectsV2Paginator(
                                request -> request.bucket(bucket).prefix(start))
                        .contents()
                        .stream()
                        .limit(MAX_OBJECTS)
                        .map(S3Object::key)
                        .anyMatch(found -> found.startsWith(start) && isWanted.test(found)));
    }

    /**
     * Those under the prefix that are still being written, and so are in no listing. MinIO takes a prefix for a whole key, so the
     * bucket's own list is read too. That alone won't do, since a reader's rights may end at the prefix.
     */
    List<OpenUpload> openUploads(Predicate<String> isWantedName) {
        return Stream.of(key, "")
                .distinct()
                .flatMap(start -> unlessRefused(List.<MultipartUpload>of(), () -> uploadsUnder(start)).stream())
                .filter(upload -> upload.key().startsWith(key)
                        && isWantedName.test(upload.key().substring(key.length())))
                .collect(Collectors.toMap(MultipartUpload::uploadId, upload -> upload, (one, _) -> one, TreeMap::new))
                .values()
                .stream()
                .map(this::dated)
                .toList();
    }

    private List<MultipartUpload> uploadsUnder(String start) {
        return s3
                .listMultipartUploadsPaginator(request -> request.bucket(bucket).prefix(start.isEmpty() ? null : start))
                .uploads()
                .stream()
                .limit(MAX_OBJECTS)
                .toList();
    }

    /** A reader may lack the right to ask, and then learns nothing. */
    private static <T> T unlessRefused(T otherwise, Supplier<T> request) {
        try {
            return request.get();
        } catch (S3Exception refusal) {
            if (refusal.isThrottlingException() || (refusal.statusCode() / 100 != 4 && refusal.statusCode() != 501)) {
                throw refusal;
            }
            return otherwise;
        }
    }

    /** SeaweedFS doesn't say when an upload began. A part's time is later than that, so no live upload is taken for a dead one. */
    private OpenUpload dated(MultipartUpload upload) {
        return new OpenUpload(
                upload.uploadId(),
                upload.key(),
                Optional.ofNullable(upload.initiated()).or(() -> timeOfLatestPart(upload)));
    }

    /** Of the first page of parts. Empty if there are none, or the server won't tell. */
    private Optional<Instant> timeOfLatestPart(MultipartUpload upload) {
        try {
            return s3
                    .listParts(
                            request -> request.bucket(bucket).key(upload.key()).uploadId(upload.uploadId()))
                    .parts()
                    .stream()
                    .flatMap(part -> Stream.ofNullable(part.lastModified()))
                    .max(Comparator.naturalOrder());
        } catch (SdkException _) {
            return Optional.empty();
        }
    }

    /** Copies the object as it was listed, and returns the digest of its bytes. */
    String copy(S3Object object, OutputStream out) throws IOException {
        try (InputStream body =
                s3.getObject(request -> request.bucket(bucket).key(object.key()).ifMatch(object.eTag()))) {
            AtomicLong copied = new AtomicLong();
            String digest = Digests.copy(body, out, copied::set);
            if (copied.get() != object.size()) {
                throw Unsettled.changing();
            }
            return digest;
        } catch (S3Exception e) {
            if (e.statusCode() == 404 || e.statusCode() == 412) {
                throw Unsettled.changing();
            }
            throw e;
        }
    }

    /** The refusal of a HEAD has no body, so the SDK has no words for it. */
    private HeadObjectResponse head() throws IOException {
        try {
            return s3.headObject(request -> request.bucket(bucket).key(key));
        } catch (S3Exception refusal) {
            throw new IOException(
                    refusal.statusCode() == 404
                            ? "the source names no object. If it is a prefix, end it with /"
                            : "the source answered with HTTP " + refusal.statusCode(),
                    refusal);
        }
    }

    private static Instant nowOf(SdkResponse reply) {
        return Validators.now(reply.sdkHttpResponse().firstMatchingHeader("Date"));
    }
}
