package almanac.sync;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An object in a bucket, or those under a prefix. Its stamp is a digest of the files' identities, a space, and one of the marker's. */
final class BucketOrigin implements Origin {
    private static final String MARKER = "_SUCCESS";

    /** Ten times as many as an upload has parts. */
    private static final int MAX_OBJECTS = 100_000;

    /** @param now by the bucket's clock */
    private record Listing(List<S3Object> objects, Instant now) {}

    private final S3Client s3;
    private final String bucket;
    private final String key;
    private final @Nullable Duration quiet;

    /** A deletion leaves no time behind, so a change of the listing counts from when it was seen. */
    private @Nullable String lastSeen;

    private Instant seenChanged = Instant.MIN;

    BucketOrigin(Source source, S3Client s3) {
        this.s3 = s3;
        String[] both = source.from().substring("s3://".length()).split("/", 2);
        bucket = both[0];
        key = both[1];
        quiet = source.quiet();
    }

    @Override
    public @Nullable Found look(@Nullable String known, Spool.Batch spool) throws IOException {
        Listing listing = list();
        List<S3Object> files = filesIn(listing);
        String stamp = stampOf(listing);
        if (lastSeen != null && !lastSeen.equals(stamp)) {
            seenChanged = listing.now;
        }
        lastSeen = stamp;
        if (stamp.equals(known)) {
            return null;
        }
        requireFinished(listing, known);
        if (files.isEmpty()) {
            throw new IOException("the source has no file with any bytes");
        }
        if (isPrefix() && files.stream().anyMatch(file -> file.key().indexOf('/', key.length()) >= 0)) {
            throw new IOException(
                    "the source has folders, whose names may stand for a column. Name one of them, or export without partitions");
        }
        return new Found(stamp, files.stream().map(file -> piece(file, spool)).toList(), () -> {
            if (isPrefix() && !stampOf(list()).equals(stamp)) {
                throw Unsettled.changing();
            }
        });
    }

    private boolean isPrefix() {
        return key.isEmpty() || key.endsWith("/");
    }

    private void requireFinished(Listing listing, @Nullable String known) throws Unsettled {
        Instant changed = listing.objects.stream().map(S3Object::lastModified).reduce(seenChanged, BucketOrigin::later);
        if (quiet == null ? !isPrefix() : !changed.plus(quiet).isAfter(listing.now)) {
            return;
        }
        Optional<S3Object> marker = markerIn(listing);
        // The marker of the last export says nothing of what is left of it while the next one clears its place.
        boolean isNew = known == null
                || !known.endsWith(" " + identityOf(marker.stream().toList()));
        if (marker.isEmpty()
                || !isNew
                || filesIn(listing).stream()
                        .anyMatch(
                                file -> file.lastModified().isAfter(marker.get().lastModified()))) {
            throw new Unsettled(
                    quiet != null
                            ? "the source has not been still for its quiet_seconds"
                            : "the source has no new " + MARKER
                                    + " that is as late as its files. Have the export write one, or set quiet_seconds");
        }
    }

    private Listing list() throws IOException {
        if (!isPrefix()) {
            HeadObjectResponse head = head();
            S3Object object = S3Object.builder()
                    .key(key)
                    .eTag(head.eTag())
                    .size(head.contentLength())
                    .lastModified(head.lastModified())
                    .build();
            return new Listing(List.of(object), nowOf(head));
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
        return new Listing(objects, now);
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

    /** Names that start with a dot or an underscore are an export's notes. */
    private List<S3Object> filesIn(Listing listing) {
        return listing.objects.stream()
                .filter(object -> object.size() > 0)
                .filter(object ->
                        !isPrefix() || !object.key().substring(key.length()).matches("(?s)(.*/)?[._].*"))
                .toList();
    }

    private Optional<S3Object> markerIn(Listing listing) {
        return listing.objects.stream()
                .filter(object -> object.key().equals(key + MARKER))
                .findFirst();
    }

    private String stampOf(Listing listing) {
        return identityOf(filesIn(listing)) + " "
                + identityOf(markerIn(listing).stream().toList());
    }

    private static String identityOf(List<S3Object> objects) {
        return Digests.of(objects.stream()
                .map(object -> object.eTag() + " " + object.size() + " " + object.lastModified() + " " + object.key())
                .collect(Collectors.joining("\n")));
    }

    private Piece piece(S3Object object, Spool.Batch spool) {
        return new Piece() {
            @Override
            public String name() {
                return object.key();
            }

            @Override
            public Path fetch() throws IOException {
                Path file = spool.create();
                try (InputStream body = s3.getObject(request ->
                                request.bucket(bucket).key(object.key()).ifMatch(object.eTag()));
                        OutputStream out = Files.newOutputStream(file)) {
                    if (body.transferTo(out) != object.size()) {
                        throw Unsettled.changing();
                    }
                    return file;
                } catch (S3Exception e) {
                    if (e.statusCode() == 404 || e.statusCode() == 412) {
                        throw Unsettled.changing();
                    }
                    throw e;
                }
            }
        };
    }

    private static Instant nowOf(SdkResponse reply) {
        return Validators.now(reply.sdkHttpResponse().firstMatchingHeader("Date"));
    }

    private static Instant later(Instant one, Instant other) {
        return one.isAfter(other) ? one : other;
    }
}
