package almanac.server.s3;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.format.bytes.CorruptFileException;
import almanac.server.identity.Point;
import almanac.server.identity.Refusal;
import almanac.server.identity.StoreMarks;
import almanac.server.identity.Testimony;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.core.JacksonException;

/** A bucket's mark is one object under the cluster's prefix, which only conditional writes replace. */
final class BucketMark implements StoreMarks {
    /** No object of the engine has a dot in its name. */
    static final String NAME = "almanac.identity";

    /** What follows an object's name in that of its {@linkplain #requireBeside stamp}. */
    static final String STAMP = ".mark";

    private static final int ATTEMPTS = 5;

    private record Held(Point point, String tag) {}

    private final S3ObjectStore store;
    private final String bucket;
    private final String key;
    private final String holder;
    private volatile boolean isExpected;
    /** Whether the last {@link #read} found a mark. If so, no server that lacks it is given one. */
    private volatile boolean wasFound;
    /** The mark as it was last seen in this node's era. */
    private volatile @Nullable Held own;

    BucketMark(S3ObjectStore store, S3Settings settings) {
        this.store = store;
        this.bucket = settings.bucket();
        this.key = settings.prefix() + NAME;
        this.holder = "s3://" + bucket + "/" + settings.prefix();
    }

    @Override
    public CompletableFuture<List<Testimony>> read() {
        return store.call(NAME, client -> {
            Held held = get(client);
            wasFound = held != null;
            return List.of(new Testimony(holder, held == null ? null : held.point(), false, null));
        });
    }

    @Override
    public CompletableFuture<?> advance(Point point) {
        return move(point, !wasFound);
    }

    @Override
    public CompletableFuture<?> renew(Point point) {
        return move(point, false);
    }

    void expect() {
        isExpected = true;
    }

    boolean isExpected() {
        return isExpected;
    }

    /**
     * Fails unless the server that has the mark has this object too, and the mark is of the caller's era. A balancer may send
     * each request to another server, so one answer must show both. The mark is first copied to a <em>stamp</em> beside the
     * object, which only its own server can do, and one listing then shows the two. The stamp is deleted with the object.
     */
    void requireBeside(S3Client client, String objectKey, Consumer<AwsRequestOverrideConfiguration.Builder> limit) {
        String stampKey = objectKey + STAMP;
        try {
            client.copyObject(copy -> copy.sourceBucket(bucket)
                    .sourceKey(key)
                    .destinationBucket(bucket)
                    .destinationKey(stampKey)
                    .overrideConfiguration(limit));
        } catch (NoSuchKeyException _) {
            throw lost();
        } catch (S3Exception e) {
            // SeaweedFS has another answer for a missing source.
            if (e.statusCode() == 400) {
                requireStillThere(client, limit);
            }
            throw e;
        }
        List<S3Object> page = client.listObjectsV2(list -> list.bucket(bucket)
                        .prefix(objectKey)
                        .encodingType(EncodingType.URL)
                        .overrideConfiguration(limit))
                .contents();
        S3Object stamp = page.stream()
                .filter(listed -> listed.key().equals(stampKey))
                .findAny()
                .orElse(null);
        if (stamp == null || page.stream().noneMatch(listed -> listed.key().equals(objectKey))) {
            throw S3ObjectStore.notArrived(objectKey);
        }
        requireOwnEra(client, stamp.eTag());
    }

    /**
     * A server that comes back without its volume takes any put and lacks every object, so a deletion, a listing or a miss
     * counts only if the mark is beside it. A caller that never had the mark, such as a recovery, isn't held to that.
     * It must also be of the caller's era, or a group that is cut off would confirm writes beside its successor.
     */
    void requireStillThere(S3Client client, Consumer<AwsRequestOverrideConfiguration.Builder> limit) {
        try {
            if (isExpected) {
                String tag = client.headObject(
                                head -> head.bucket(bucket).key(key).overrideConfiguration(limit))
                        .eTag();
                requireOwnEra(client, tag);
            }
        } catch (NoSuchKeyException _) {
            throw lost();
        }
    }

    private AlmanacException lost() {
        return ErrorCode.UNAVAILABLE.because(Refusal.ofLostMark(holder).getMessage() + ".");
    }

    private void requireOwnEra(S3Client client, @Nullable String tag) {
        Held last = own;
        if (last == null || Objects.equals(last.tag(), tag)) {
            return;
        }
        Held held = get(client);
        if (held == null || !held.point().sharesEra(last.point())) {
            Refusal refusal =
                    held == null ? Refusal.ofLostMark(holder) : Refusal.of(last.point(), holder, held.point());
            throw ErrorCode.UNAVAILABLE.because(refusal.getMessage() + ".");
        }
        noteOwn(held);
    }

    /** Answers may overtake each other. */
    private synchronized void noteOwn(Held held) {
        Held last = own;
        if (last == null || !last.point().supersedes(held.point())) {
            own = held;
        }
    }

    private CompletableFuture<?> move(Point point, boolean mayAdopt) {
        return store.call(NAME, client -> {
            for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
                Held held = get(client);
                if (held == null && !mayAdopt) {
                    throw Refusal.ofLostMark(holder);
                }
                if (point.supersedes(held == null ? null : held.point())) {
                    put(client, point, held);
                } else if (point.sharesEra(requireNonNull(held).point())) {
                    expect();
                    noteOwn(held);
                    return true;
                } else {
                    throw Refusal.of(point, holder, held.point());
                }
            }
            throw ErrorCode.UNAVAILABLE.because("Other nodes keep changing " + key + ". Try again.");
        });
    }

    private @Nullable Held get(S3Client client) {
        try {
            ResponseBytes<GetObjectResponse> reply =
                    client.getObjectAsBytes(get -> get.bucket(bucket).key(key));
            return new Held(Point.read(reply.asByteArray()), reply.response().eTag());
        } catch (NoSuchKeyException e) {
            return null;
        } catch (CorruptFileException | JacksonException e) {
            throw new Refusal(holder + NAME + " is damaged, or is of a newer release. Use that release, or delete it");
        }
    }

    /** The caller reads the mark again, so a lost race is no failure. */
    private void put(S3Client client, Point point, @Nullable Held former) {
        PutObjectRequest plain =
                PutObjectRequest.builder().bucket(bucket).key(key).build();
        RequestBody body = RequestBody.fromBytes(point.toBytes());
        try {
            client.putObject(
                    plain.copy(put -> {
                        if (former == null) {
                            put.ifNoneMatch("*");
                        } else {
                            put.ifMatch(former.tag());
                        }
                    }),
                    body);
        } catch (S3Exception e) {
            switch (e.statusCode()) {
                case 409, 412 -> {}
                // A server without conditional writes.
                case 501 -> client.putObject(plain, body);
                default -> throw e;
            }
        }
    }
}
