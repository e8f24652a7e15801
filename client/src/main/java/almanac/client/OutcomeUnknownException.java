package almanac.client;

/**
 * A write got no final answer: it may have been saved, or may be saved yet. To settle it, make the same call again
 * under {@link #idempotencyKey()}. With the code {@code tenant_changed} nothing can settle it, since its tenant was deleted.
 */
public final class OutcomeUnknownException extends AlmanacClientException {
    private final String idempotencyKey;

    OutcomeUnknownException(Problem last, String idempotencyKey) {
        super(
                last.code().equals("tenant_changed")
                        ? last.message()
                        : "The write may or may not be saved. To settle it, send it again with the idempotency key "
                                + idempotencyKey + ". Last failure: " + last.message(),
                last);
        this.idempotencyKey = idempotencyKey;
    }

    public String idempotencyKey() {
        return idempotencyKey;
    }
}
