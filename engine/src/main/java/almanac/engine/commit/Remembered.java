package almanac.engine.commit;

import almanac.engine.Cbor;
import almanac.engine.Problem;
import almanac.engine.admit.NodeLimit;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.LayerReader;
import almanac.format.Decoder;
import almanac.format.Encoder;
import almanac.format.Key;
import almanac.format.KeyHash;
import almanac.format.Layer;
import almanac.format.Run;
import almanac.format.Table;
import almanac.format.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An outcome as a table's runs of outcomes hold it, under an idempotency key or an upload's id.
 *
 * @param digest of its {@link Request}. Null under an upload's id, and where an earlier build stored only the fingerprint
 */
public record Remembered(byte @Nullable [] digest, long fingerprint, Outcome outcome) {
    private static final int IS_COMMITTED = 1;
    private static final int HAS_DIGEST = 2;

    /** For an upload's id. */
    Remembered(Outcome outcome) {
        this(null, 0, outcome);
    }

    Remembered(Request request, Outcome outcome) {
        this(request.digest(), request.digest() == null ? request.fingerprint() : 0, outcome);
    }

    /** Eight bytes, so that it is never the hash of an idempotency key. */
    public static Key keyOfUpload(KeyHash hash, long upload) {
        return Key.of(hash, ByteBuffer.allocate(Long.BYTES).putLong(upload).array());
    }

    public static @Nullable Remembered find(LayerReader layers, Table table, Key key) {
        Value value = layers.find(Run.layers(table.snapshot().outcomes()), List.of(key), ObjectStore.Lane.PROMPT)
                .get(key);
        return value == null ? null : decode(value);
    }

    public static Remembered decode(Value value) {
        Decoder in = new Decoder(value.bytes());
        in.bytes();
        long fingerprint = in.number();
        long form = in.number();
        byte[] digest = (form & HAS_DIGEST) != 0 ? in.bytes() : null;
        Outcome outcome = (form & IS_COMMITTED) != 0
                ? new Outcome.Committed(in.number())
                : Cbor.decode(value.bytes(), in.position(), Outcome.class);
        return new Remembered(digest, fingerprint, outcome);
    }

    /** It starts like an {@link Entry}, with the revision by which it expires in place of a version. */
    Value encode(long revision) {
        Encoder out = new Encoder(32)
                .number(Encoder.numberBytes(revision))
                .number(revision)
                .number(fingerprint)
                .number((outcome instanceof Outcome.Committed ? IS_COMMITTED : 0) | (digest != null ? HAS_DIGEST : 0));
        if (digest != null) {
            out.bytes(digest);
        }
        if (outcome instanceof Outcome.Committed(long version)) {
            out.number(version);
        } else {
            Cbor.encode(outcome, out);
        }
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    /** A stored outcome without the rows that its report, its samples or its message may quote. */
    static Value withoutRows(Value stored, long revision) {
        Remembered was = decode(stored);
        Outcome bare = switch (was.outcome) {
            case Outcome.Refused(Problem problem) -> new Outcome.Refused(problem.withoutTexts());
            case Outcome.PartRefused part ->
                new Outcome.PartRefused(part.problem().withoutTexts(), part.read());
            case Outcome.Ended ended -> ended.withoutRows();
            default -> null;
        };
        return bare == null ? stored : was.with(bare).encode(revision);
    }

    Remembered with(Outcome other) {
        return new Remembered(digest, fingerprint, other);
    }

    /** Whether the key has its outcome for good. */
    boolean isFinal() {
        return !(outcome instanceof Outcome.Opened opened) || opened.resumable();
    }

    private boolean isOf(Request request) {
        return digest != null
                ? Arrays.equals(digest, request.digest()) || Arrays.equals(digest, request.asSent())
                : fingerprint == request.fingerprint();
    }

    Outcome replayFor(Request request) {
        if (isOf(request)) {
            return outcome;
        }
        boolean cannotTell = Request.isOfUnread(request.digest()) && !Request.isOfUnread(digest);
        return new Outcome.Refused(
                (cannotTell ? NodeLimit.leftOpen("It is too small to read this one.") : Request.keyReused()).problem());
    }
}
