package almanac.engine.protocol;

import almanac.engine.admit.NodeLimit;
import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.LayerReader;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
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
    public Remembered(Outcome outcome) {
        this(null, 0, outcome);
    }

    public Remembered(Request request, Outcome outcome) {
        this(request.digest(), request.digest() == null ? request.fingerprint() : 0, outcome);
    }

    /** Eight bytes, so that it is never the hash of an idempotency key. */
    public static Key keyOfUpload(KeyHash hash, long upload) {
        return Key.of(hash, ByteBuffer.allocate(Long.BYTES).putLong(upload).array());
    }

    /** Of the table's {@link Outcome.Recent} uploads. */
    public static Key keyOfRecent(KeyHash hash) {
        return Key.of(hash, new byte[1]);
    }

    /** Of the table's {@link Outcome.BegunMerges}. */
    public static Key keyOfBegunMerges(KeyHash hash) {
        return Key.of(hash, new byte[2]);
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
    public Value encode(long revision) {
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

    public Remembered with(Outcome other) {
        return new Remembered(digest, fingerprint, other);
    }

    /** Whether the key has its outcome for good. */
    public boolean isFinal() {
        return !(outcome instanceof Outcome.Opened opened) || opened.resumable();
    }

    private boolean isOf(Request request) {
        return digest != null
                ? Arrays.equals(digest, request.digest()) || Arrays.equals(digest, request.asSent())
                : fingerprint == request.fingerprint();
    }

    public Outcome replayFor(Request request) {
        if (isOf(request)) {
            return outcome;
        }
        boolean cannotTell = Request.isOfUnread(request.digest()) && !Request.isOfUnread(digest);
        return new Outcome.Refused(
                (cannotTell ? NodeLimit.leftOpen("It is too small to read this one.") : keyReused()).problem());
    }

    /** It names the key's upload, so that a sender who no longer has that request can learn how it ended. */
    private AlmanacException keyReused() {
        long upload = switch (outcome) {
            case Outcome.Opened opened -> opened.upload();
            case Outcome.Ended ended -> ended.upload();
            default -> 0;
        };
        return upload == 0 ? Request.keyReused() : Request.keyReused().with("upload", Ids.text(upload));
    }
}
