package almanac.client;

import java.io.IOException;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The digests by which the cluster knows a table's last file.
 *
 * @param head of its start, so that most other files need not be read through
 * @param bytes its length, for the same purpose. -1 if the cluster doesn't know it
 */
record KnownFile(String head, String digest, long bytes) {
    /** A smaller file is sent faster than it is asked about. */
    static final long LEAST_BYTES = 4 << 20;

    private static final String NO_FILE = "0".repeat(64);

    /**
     * Replaces the table's rows without sending the file, if that is its last one.
     *
     * @param parts at least one. They are read only as far as it takes to tell
     */
    static Optional<UploadResult> replace(
            Transport transport, String tablePath, Iterator<Csv> parts, UploadOptions options) {
        return commit(transport, tablePath, parts, options.applyTo(Call.write("POST", tablePath + "/replace")));
    }

    /** As {@link #replace}, by any call that takes {@code same_as}. */
    static Optional<UploadResult> commit(Transport transport, String tablePath, Iterator<Csv> parts, Call call) {
        Optional<KnownFile> known = ask(transport, tablePath, call);
        if (known.isEmpty()) {
            return Optional.empty();
        }
        Csv first = parts.next();
        try {
            if (!known.get().is(first.content(), parts)) {
                return Optional.empty();
            }
            return offer(transport, call, first, known.get().digest);
        } catch (IOException failure) {
            throw new RefusedException(Payload.problemOf(failure));
        }
    }

    /** For a key that has an outcome. The file's digest gets that, whichever file the table has had since. */
    static Optional<UploadResult> retry(
            Transport transport, String tablePath, Iterator<Csv> parts, UploadOptions options) {
        Call call = options.applyTo(Call.write("POST", tablePath + "/replace"));
        Csv first = parts.next();
        try {
            return offer(transport, call, first, FileDigest.ofParts(first.content(), parts));
        } catch (IOException failure) {
            throw new RefusedException(Payload.problemOf(failure));
        }
    }

    private static Optional<UploadResult> offer(Transport transport, Call call, Csv first, String digest) {
        try {
            call.option("same_as", digest).header("Content-Type", first.type());
            return Optional.of(new UploadResult(transport.json(call.lengthy(), "version")));
        } catch (RefusedException refused) {
            if (!refused.code().equals("file_unknown")) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    private static Optional<KnownFile> ask(Transport transport, String tablePath, Call write) {
        try {
            JsonTree reply = transport.json(Call.get(tablePath + "/last-file"), "known");
            return reply.path("known").asBoolean()
                    ? Optional.of(new KnownFile(
                            reply.required("head_digest").asString(),
                            reply.required("digest").asString(),
                            reply.path("bytes").asLong(-1)))
                    : Optional.empty();
        } catch (RefusedException refused) {
            // A refusal is the upload's to give.
            return Optional.empty();
        } catch (UnavailableException failure) {
            // A proxy that turns this route down may still pass the upload on.
            if (!failure.code().matches("http_[34].*")) {
                // The caller may be settling an earlier call under the same key.
                throw new OutcomeUnknownException(failure.problem(), Objects.requireNonNull(write.idempotencyKey()));
            }
            return Optional.empty();
        }
    }

    private boolean is(Content first, Iterator<Csv> parts) throws IOException {
        return FileDigest.ofHead(first).equals(head)
                && (bytes < 0 || first.length() < 0 || first.length() == bytes || parts.hasNext())
                && FileDigest.ofParts(first, parts).equals(digest);
    }

    /**
     * Offers a file that no table has. That writes nothing, but binds the table's present version to the options' key, as
     * the base of the request that follows.
     *
     * @return false if the key has an outcome already
     */
    static boolean fixBase(Transport transport, String target, UploadOptions options) {
        return offerNoFile(transport, target, options).isEmpty();
    }

    /** As {@link #fixBase}. Returns the refusal that says that the key has an outcome. */
    static Optional<Problem> offerNoFile(Transport transport, String target, UploadOptions options) {
        Call call = options.applyTo(Call.write("POST", target)).option("same_as", NO_FILE);
        try {
            transport.json(call.header("Content-Type", "text/csv").lengthy(), "version");
        } catch (RefusedException refused) {
            // If the key has an outcome, the file will get it.
            if (!Set.of("file_unknown", "idempotency_key_reused").contains(refused.code())) {
                throw refused;
            }
            return refused.code().equals("idempotency_key_reused") ? Optional.of(refused.problem()) : Optional.empty();
        }
        return Optional.empty();
    }
}
