package almanac.engine.commit;

import almanac.engine.AlmanacException;
import almanac.engine.Caller;
import almanac.engine.Cbor;
import almanac.engine.ErrorCode;
import almanac.engine.Sha256;
import java.util.Arrays;

/**
 * Who asked for a write, and how a retry of it is recognised.
 *
 * @param key a hash of the idempotency key
 * @param fingerprint a hash of what was asked
 * @param token the id of the writer's token
 */
public record Request(byte[] key, long fingerprint, String token) {
    private static final int KEY_BYTES = 16;

    /** {@code content} is a record that holds all that the request says. */
    public static Request of(Caller caller, Object content) {
        byte[] key = Arrays.copyOf(Sha256.of(caller.idempotencyKey()), KEY_BYTES);
        return new Request(key, Cbor.fingerprint(content), caller.token());
    }

    public static AlmanacException keyReused() {
        return ErrorCode.IDEMPOTENCY_KEY_REUSED.because(
                "This Idempotency-Key was used for another request. Use a new key for each write.");
    }
}
