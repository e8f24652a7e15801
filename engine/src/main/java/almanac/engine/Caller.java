package almanac.engine;

/** The id of a writer's token, and its idempotency key. A client that sends no key is given a random one. */
public record Caller(String token, String idempotencyKey) {
    public Caller {
        if (idempotencyKey.isEmpty() || idempotencyKey.length() > Limits.IDEMPOTENCY_KEY_CHARS) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "An Idempotency-Key has 1 to " + Limits.IDEMPOTENCY_KEY_CHARS + " characters.");
        }
    }
}
