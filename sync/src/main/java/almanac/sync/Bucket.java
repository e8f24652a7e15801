package almanac.sync;

import almanac.sync.Origin.Unsettled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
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
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The requests to a source in S3. */
final class Bucket {
    /** Ten times as many as an upload has parts. */
    private static final int MAX_OBJECTS = 100_000;

    private static final int MAX_MARKER_BYTES = 1 << 20;

    /** @param begunBy when it began, or else a later time at which it was open */
    record OpenUpload(String id, String key, Instant begunBy) {}

    private final S3Client s3;
    private final String bucket;
    private final String key;
    private final boolean isPrefix;

    /** By id, for the open uploads that show no time at all. */
    private final Map<String, Instant> firstListed = new HashMap<>();

    Bucket(Source source, S3Client s3) {
        this.s3 = s3;
        String[] both = source.from().substring("s3://".length()).split("/", 2);
        bucket = both[0];
        key = both[1];
        isPrefix = source.isPrefix();
    }

    Listing list() throws IOException {
        if (!isPrefix) {
            HeadObjectResponse head = head();
            S3Object object = S3Object.builder()
                    .key(key)
                    .eTag(head.eTag())
                    .size(head.contentLength())
                    .lastModified(head.lastModified())
                    .build();
            return new Listing(key, List.of(object), nowOf(head));
        }
        List<S3Object> objects = new ArrayList<>();
        Instant now = Instant.MAX;
        for (ListObjectsV2Response page :
                s3.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(key))) {
            objects.addAll(page.contents());
            now = now.equals(Instant.MAX) ? nowOf(page) : now;
            if (objects.size() > MAX_OBJECTS) {
                throw new IOException("the source has over " + MAX_OBJECTS + " objects. Name a longer prefix");
            }
        }
        objects.sort(Comparator.comparing(S3Object::key));
        return new Listing(key, objects, now);
    }

    /** Those that are still being written, and so are in no listing. A reader may lack the right to ask, and then learns of none. */
    List<OpenUpload> openUploads(Predicate<String> isWantedKey) {
        try {
            List<OpenUpload> uploads =
                    s3
                            .listMultipartUploadsPaginator(
                                    request -> request.bucket(bucket).prefix(key))
                            .stream()
                            .flatMap(page -> page.uploads().stream().map(upload -> Map.entry(upload, nowOf(page))))
                            .limit(MAX_OBJECTS)
                            .filter(listed -> isWantedKey.test(listed.getKey().key()))
                            .map(listed -> dated(listed.getKey(), listed.getValue()))
                            .toList();
            firstListed.keySet().retainAll(uploads.stream().map(OpenUpload::id).collect(Collectors.toSet()));
            return uploads;
        } catch (S3Exception refusal) {
            if (refusal.statusCode() / 100 != 4 && refusal.statusCode() != 501) {
                throw refusal;
            }
            return List.of();
        }
    }

    /** SeaweedFS doesn't say when an upload began. Each stand-in is later than the truth, so it takes no live upload for a dead one. */
    private OpenUpload dated(MultipartUpload upload, Instant listedAt) {
        Instant begunBy = Optional.ofNullable(upload.initiated())
                .or(() -> timeOfLatestPart(upload))
                // A reply's date is rounded down to a second.
                .orElseGet(() -> firstListed.computeIfAbsent(upload.uploadId(), _ -> listedAt.plusSeconds(1)));
        return new OpenUpload(upload.uploadId(), upload.key(), begunBy);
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

    /** Hadoop's committers for S3 write a marker of JSON, which lists the export's files, or the first of many. Most markers are empty. */
    List<String> filesNamedIn(S3Object marker) throws IOException {
        if (marker.size() == 0 || marker.size() > MAX_MARKER_BYTES) {
            return List.of();
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        copy(marker, bytes);
        try {
            return JsonMapper.shared()
                    .readTree(bytes.toByteArray())
                    .path("filenames")
                    .valueStream()
                    .flatMap(name -> name.stringValueOpt().stream())
                    .toList();
        } catch (JacksonException _) {
            return List.of();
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
