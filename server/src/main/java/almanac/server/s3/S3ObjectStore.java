package almanac.server.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.Troubles;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.BufferList;
import almanac.server.disk.ObjectRules;
import almanac.server.disk.Threads;
import almanac.server.store.ClosableObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket as an object store. Each lane has its own threads and connections. Objects are kept as they are put. */
public final class S3ObjectStore implements ClosableObjectStore {
    private static final int MAX_KEYS_A_REQUEST = 1000;
    private static final int MOST_LONE_STAMPS = 10_000;
    private static final int PIECE_BYTES = 256 << 10;
    private static final int STREAM_ATTEMPTS = 3;
    private static final String DELETING = "delete from the bucket";
    /** No object of the engine has a dot in its name. */
    private static final String PROBE = "almanac.probe";

    private static final Executor IN_A_MOMENT = CompletableFuture.delayedExecutor(1, MILLISECONDS, Runnable::run);
    private static final long FULL_FOR_NANOS = Duration.ofSeconds(10).toNanos();

    private record Connections(S3Client client, ExecutorService threads, Duration patience) {
        Connections(S3Settings settings, String name, int count, Duration silence, Duration patience) {
            this(settings.client(count, silence), Threads.pool(name, count), patience);
        }
    }

    /** Keeps a failure of this node's disk from being taken for one of S3. */
    @SuppressWarnings("serial")
    private static final class SinkFailure extends RuntimeException {
        final UncheckedIOException failure;

        SinkFailure(UncheckedIOException failure) {
            this.failure = failure;
        }
    }

    private final String bucket;
    /** What every key starts with. */
    private final String root;

    private final BucketMark mark;
    private final Reach reach;
    private final Troubles troubles;
    private final Connections prompt;
    private final Connections bulk;
    private final JoinedGets promptGets = joinedGets(Lane.PROMPT);
    private final JoinedGets bulkGets = joinedGets(Lane.BULK);
    /**
     * Those that a listing showed without their objects, as a cleaner of 0.4.0 leaves them. They go with the next deletion.
     * Only a put that is under way needs its stamp, and without it fails as one that is to be tried again.
     */
    private final Set<String> loneStamps = ConcurrentHashMap.newKeySet();

    private volatile boolean mayHideSegments = true;
    /** Whether the last put was forbidden, as with keys that can only read. Meanwhile reads prove nothing. */
    private volatile boolean isDenied;

    private volatile long fullAtNanos = System.nanoTime() - FULL_FOR_NANOS;

    S3ObjectStore(S3Settings settings, Troubles troubles) {
        this.troubles = troubles;
        bucket = settings.bucket();
        root = settings.prefix();
        mark = new BucketMark(this, settings);
        reach = new Reach(System::nanoTime, this::probe);
        prompt = new Connections(settings, "s3-prompt", 128, Duration.ofSeconds(2), Duration.ofSeconds(3));
        bulk = new Connections(settings, "s3-bulk", 32, Duration.ofSeconds(30), Duration.ofMinutes(15));
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        return put(name, BufferList.of(content), lane);
    }

    @Override
    public CompletableFuture<Boolean> putInPieces(String name, BufferList content) {
        return put(name, content, Lane.BULK).thenApply(_ -> true);
    }

    private static InputStream open(BufferList content) {
        return new SequenceInputStream(Collections.enumeration(content.buffers().stream()
                .map(piece -> new ByteArrayInputStream(
                        piece.array(), piece.arrayOffset() + piece.position(), piece.remaining()))
                .toList()));
    }

    private CompletableFuture<Void> put(String name, BufferList content, Lane lane) {
        ObjectRules.checkRange(name, 0, content.length());
        // Not fromBytes, which copies the array.
        RequestBody body =
                RequestBody.fromContentProvider(() -> open(content), content.length(), "application/octet-stream");
        return run(
                lane,
                name,
                client -> write(() -> {
                    put(client, name, body, lane);
                    if (mark.isExpected()) {
                        mark.requireBeside(client, root + name, limit(lane));
                    } else {
                        requireArrived(client, name, lane);
                    }
                }));
    }

    private void requireArrived(S3Client client, String name, Lane lane) {
        try {
            client.headObject(head -> head.bucket(bucket).key(root + name).overrideConfiguration(limit(lane)));
        } catch (NoSuchKeyException _) {
            throw notArrived(root + name);
        }
    }

    static AlmanacException notArrived(String key) {
        return ErrorCode.UNAVAILABLE.because("S3 confirmed " + key
                + ", and then didn't have it; check that the s3_endpoint leads to one server only");
    }

    private void put(S3Client client, String name, RequestBody body, Lane lane) {
        client.putObject(put -> put.bucket(bucket).key(root + name).overrideConfiguration(limit(lane)), body);
    }

    private void write(Runnable requests) {
        try {
            requests.run();
            isDenied = false;
        } catch (S3Exception e) {
            if (isOverQuota(e)) {
                isDenied = false;
                fullAtNanos = System.nanoTime();
                throw ErrorCode.STORAGE_FULL.because("the bucket is full; drop tables or raise its quota");
            }
            if (e.statusCode() == 403) {
                isDenied = true;
                reach.asked();
            }
            throw e;
        }
    }

    private CompletableFuture<?> probe() {
        return isDenied
                ? run(Lane.PROMPT, PROBE, client -> write(() -> put(client, PROBE, RequestBody.empty(), Lane.PROMPT)))
                : get(ObjectNames.PACKS + "probe", 0, 0, Lane.PROMPT);
    }

    private void answered() {
        if (!isDenied) {
            reach.answered();
        }
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        ObjectRules.checkRange(name, offset, length);
        return length == 0
                ? call(lane, name, client -> emptyRange(client, name, offset, lane))
                : (lane == Lane.PROMPT ? promptGets : bulkGets).get(name, offset, length);
    }

    @Override
    public CompletableFuture<Void> stream(String name, long length, Sink sink) {
        ObjectRules.checkRange(name, 0, length);
        return run(Lane.BULK, name, client -> {
            for (int attempt = 1; ; attempt++) {
                try {
                    streamOnce(client, name, length, sink);
                    return;
                } catch (IOException e) {
                    if (attempt == STREAM_ATTEMPTS) {
                        throw unavailable(e);
                    }
                }
            }
        });
    }

    /** The paginator goes on after a short page, which S3 may send before the end. */
    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        ObjectRules.checkListing(prefix, limit);
        ListObjectsV2Request request = ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(root + prefix)
                .startAfter(after.isEmpty() ? null : root + after)
                .maxKeys(Math.min(limit, MAX_KEYS_A_REQUEST))
                // A stranger's key may have a character that XML can't carry.
                .encodingType(EncodingType.URL)
                .build();
        return call(Lane.BULK, prefix, client -> {
            // Before and after, since the bucket may go or come back meanwhile.
            mark.requireStillThere(client, limit(Lane.BULK));
            List<Listed> listed = new ArrayList<>();
            Set<String> seen = new HashSet<>();
            for (S3Object object : client.listObjectsV2Paginator(request).contents()) {
                String name = object.key().substring(root.length());
                if (ObjectRules.isName(name)) {
                    listed.add(new Listed(name, object.size()));
                    seen.add(name);
                } else if (name.endsWith(BucketMark.STAMP)) {
                    // An object is listed before its stamp.
                    String stamped = name.substring(0, name.length() - BucketMark.STAMP.length());
                    if (stamped.compareTo(after) > 0
                            && !seen.contains(stamped)
                            && ObjectNames.isOurs(stamped)
                            && loneStamps.size() < MOST_LONE_STAMPS) {
                        loneStamps.add(name);
                    }
                }
                if (listed.size() == limit) {
                    break;
                }
            }
            mark.requireStillThere(client, limit(Lane.BULK));
            return listed;
        });
    }

    @Override
    public CompletableFuture<Void> delete(List<String> names) {
        names.forEach(ObjectRules::checkName);
        CompletableFuture<Void> deleted = run(Lane.BULK, "", client -> {
            // On both sides of the mark, since a bucket that is empty for a moment confirms any deletion.
            // Stamps first, so that a failure leaves none alone.
            List<String> withStamps = names.stream()
                    .flatMap(name -> Stream.of(name + BucketMark.STAMP, name))
                    .toList();
            delete(client, withStamps);
            mark.requireStillThere(client, limit(Lane.BULK));
            delete(client, withStamps);
            List<String> lone = List.copyOf(loneStamps);
            lone.forEach(loneStamps::remove);
            delete(client, lone);
            if (names.stream().anyMatch(ObjectNames::isNestedForm) || mayHideSegments) {
                mayHideSegments = true;
                deleteHiddenSegments(client);
                mayHideSegments = false;
            }
        });
        // Apart from other calls' trouble, since a bucket that only refuses to delete looks well to every client.
        return deleted.whenComplete((_, failure) -> {
            if (failure != null) {
                troubles.failed(DELETING, bucket, failure);
            } else if (!names.isEmpty()) {
                troubles.ended(DELETING, bucket);
            }
        });
    }

    private void delete(S3Client client, List<String> names) {
        List<ObjectIdentifier> keys = names.stream()
                .map(name -> ObjectIdentifier.builder().key(root + name).build())
                .toList();
        for (int start = 0; start < keys.size(); start += MAX_KEYS_A_REQUEST) {
            List<ObjectIdentifier> page = keys.subList(start, Math.min(keys.size(), start + MAX_KEYS_A_REQUEST));
            // The answer is 200 even when some keys fail.
            List<S3Error> errors = client.deleteObjects(request -> request.bucket(bucket)
                            .delete(delete -> delete.objects(page).quiet(true)))
                    .errors();
            if (!errors.isEmpty()) {
                S3Error error = errors.getFirst();
                throw ErrorCode.UNAVAILABLE.because("S3 did not delete " + error.key() + ": " + error.code());
            }
        }
    }

    /**
     * SeaweedFS made a folder of each segment that got a nested form. That keeps the segment's bytes, shows in no listing of
     * objects, and can be deleted only once it is empty. By then the nested form has been replaced or swept.
     */
    private void deleteHiddenSegments(S3Client client) {
        List<String> hidden = client
                .listObjectsV2Paginator(list -> list.bucket(bucket)
                        .prefix(root + ObjectNames.SEGMENTS)
                        .delimiter("/")
                        .encodingType(EncodingType.URL))
                .commonPrefixes()
                .stream()
                .map(folder ->
                        folder.prefix().substring(root.length(), folder.prefix().length() - 1))
                .filter(ObjectNames::isOurs)
                .filter(segment -> client
                        .listObjectsV2Paginator(list ->
                                list.bucket(bucket).prefix(root + segment + "/").encodingType(EncodingType.URL))
                        .contents()
                        .stream()
                        .findAny()
                        .isEmpty())
                .toList();
        delete(client, hidden);
    }

    /** S3 doesn't say how much room is left, so this is false only for a while after it has refused a put. */
    @Override
    public boolean hasRoomForUploads() {
        return System.nanoTime() - fullAtNanos >= FULL_FOR_NANOS;
    }

    @Override
    public boolean seemsWritable() {
        return reach.seemsWhole();
    }

    @Override
    public void close() {
        for (Connections lane : List.of(prompt, bulk)) {
            lane.threads.shutdown();
            lane.client.close();
        }
    }

    BucketMark mark() {
        return mark;
    }

    <T> CompletableFuture<T> call(String name, Function<S3Client, T> work) {
        return call(Lane.PROMPT, name, work);
    }

    private JoinedGets joinedGets(Lane lane) {
        return new JoinedGets(
                IN_A_MOMENT,
                (name, offset, length) -> call(lane, name, client -> upTo(client, name, offset, length, lane)));
    }

    /** S3 shortens a range that runs past the end. */
    private byte[] upTo(S3Client client, String name, long offset, int length, Lane lane) {
        ResponseBytes<GetObjectResponse> reply = client.getObjectAsBytes(get -> get.bucket(bucket)
                .key(root + name)
                .range("bytes=" + offset + "-" + (offset + length - 1))
                .overrideConfiguration(limit(lane)));
        byte[] bytes = reply.asByteArrayUnsafe();
        String range = "bytes " + offset + "-" + (offset + bytes.length - 1) + "/";
        if (!String.valueOf(reply.response().contentRange()).startsWith(range)) {
            throw ErrorCode.UNAVAILABLE.because("S3 sent other bytes of " + name + " than were asked for");
        }
        return bytes;
    }

    /** HTTP has no empty range. A listing, unlike HEAD, tells a missing key from a missing bucket. */
    private byte[] emptyRange(S3Client client, String name, long offset, Lane lane) {
        S3Object object = client
                .listObjectsV2Paginator(list ->
                        list.bucket(bucket).prefix(root + name).maxKeys(1).overrideConfiguration(limit(lane)))
                .contents()
                .stream()
                .findFirst()
                .filter(first -> first.key().equals(root + name))
                .orElseThrow(() -> new MissingObjectException(name));
        if (offset > object.size()) {
            throw ObjectRules.outside(name, offset, 0);
        }
        return new byte[0];
    }

    private void streamOnce(S3Client client, String name, long length, Sink sink) throws IOException {
        ResponseInputStream<GetObjectResponse> body =
                client.getObject(get -> get.bucket(bucket).key(root + name).checksumMode(ChecksumMode.ENABLED));
        try {
            if (body.response().contentLength() != length) {
                // This fails if the reply was cut in the middle of that number.
                var _ = body.read();
                throw ObjectRules.outside(name, 0, length);
            }
            byte[] piece = new byte[(int) Math.clamp(length, 1, PIECE_BYTES)];
            long position = 0;
            // The SDK compares the checksum when it reaches the end.
            for (int read; (read = body.readNBytes(piece, 0, piece.length)) > 0; position += read) {
                try {
                    sink.accept(position, ByteBuffer.wrap(piece, 0, read));
                } catch (UncheckedIOException e) {
                    throw new SinkFailure(e);
                }
            }
            body.close();
        } catch (IOException | RuntimeException e) {
            body.abort();
            throw e;
        }
    }

    private Consumer<AwsRequestOverrideConfiguration.Builder> limit(Lane lane) {
        return request -> request.apiCallTimeout(connections(lane).patience);
    }

    private Connections connections(Lane lane) {
        return lane == Lane.PROMPT ? prompt : bulk;
    }

    private CompletableFuture<Void> run(Lane lane, String name, Consumer<S3Client> work) {
        return call(lane, name, client -> {
            work.accept(client);
            return null;
        });
    }

    /** The time in the queue counts too. Work that has timed out there is not started. */
    private <T> CompletableFuture<T> call(Lane lane, String name, Function<S3Client, T> work) {
        Connections connections = connections(lane);
        reach.asked();
        CompletableFuture<T> call = Threads.submit(connections.threads, () -> {
            try {
                return work.apply(connections.client);
            } catch (NoSuchKeyException | MissingObjectException _) {
                // The bucket may have been empty for only a moment, so a miss counts if it repeats once the mark was
                // seen.
                mark.requireStillThere(connections.client, limit(lane));
                return askAgain(connections, lane, work);
            }
        });
        if (lane == Lane.PROMPT) {
            call.orTimeout(connections.patience.toMillis(), MILLISECONDS);
        }
        return call.thenApply(answer -> {
                    answered();
                    return answer;
                })
                .exceptionallyCompose(failure -> {
                    Throwable translated = translate(name, AlmanacException.unwrap(failure));
                    if (translated instanceof AlmanacException) {
                        // No success ends it, since a bucket that throttles still lets most calls through.
                        troubles.failed("call S3", bucket, translated);
                    } else {
                        answered();
                    }
                    return CompletableFuture.failedFuture(translated);
                });
    }

    private <T> T askAgain(Connections connections, Lane lane, Function<S3Client, T> work) {
        try {
            return work.apply(connections.client);
        } catch (NoSuchKeyException | MissingObjectException e) {
            mark.requireStillThere(connections.client, limit(lane));
            throw e;
        }
    }

    /** Only NoSuchKey means missing: a missing bucket is a 404 too. */
    private Throwable translate(String name, Throwable failure) {
        return switch (failure) {
            case NoSuchKeyException _ -> new MissingObjectException(name);
            case S3Exception e
            when e.statusCode() == 416 -> new IllegalArgumentException("the range is past the end of " + name);
            case SinkFailure e -> e.failure;
            // The SDK lets a body of XML that breaks off through as it is.
            case SdkException _, TimeoutException _, UncheckedIOException _ -> unavailable(failure);
            default -> failure;
        };
    }

    /** Amazon's buckets have no quota, so each other server has a code of its own. A quota that refuses a read is not on room. */
    private static boolean isOverQuota(S3Exception e) {
        String code = String.valueOf(e.awsErrorDetails().errorCode()).toLowerCase(Locale.ROOT);
        return e.statusCode() == 507 || (code.contains("quota") && !e.isThrottlingException());
    }

    /** Without S3's own message, which may quote the request's signature. */
    private static AlmanacException unavailable(Throwable cause) {
        String what = cause instanceof S3Exception e
                ? e.statusCode() + " " + e.awsErrorDetails().errorCode()
                : cause.getClass().getSimpleName();
        return ErrorCode.UNAVAILABLE.because("S3 failed (" + what + "); " + cure(cause));
    }

    private static String cure(Throwable cause) {
        if (!(cause instanceof S3Exception e)) {
            return "check the s3_endpoint and the way to it";
        }
        if (e.isThrottlingException()) {
            return "it limits the rate of requests, so write less often or have its limit raised";
        }
        if (isOverQuota(e)) {
            return "raise that quota, or make room";
        }
        return e.statusCode() >= 500
                ? "the fault is its own, so try again"
                : "check the s3_ settings and the credentials";
    }

    @Override
    public boolean isDear() {
        return true;
    }
}
