package almanac.engine;

/**
 * The id of a writer's token, and its idempotency key.
 *
 * @param isKeyOwn false if the client sent no key, and was given a random one that it can't send again
 */
public record Caller(String token, String idempotencyKey, boolean isKeyOwn) {
    public Caller(String token, String idempotencyKey) {
        this(token, idempotencyKey, true);
    }

    public Caller {
        if (idempotencyKey.isEmpty() || idempotencyKey.length() > Limits.IDEMPOTENCY_KEY_CHARS) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "An Idempotency-Key has 1 to " + Limits.IDEMPOTENCY_KEY_CHARS + " characters.");
        }
    }
}
