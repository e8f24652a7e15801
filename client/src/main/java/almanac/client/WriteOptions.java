package almanac.client;

import java.util.HashMap;
import java.util.Map;

/** A write's idempotency key and condition. Immutable: start from {@link #DEFAULT}. */
public final class WriteOptions {
    /** No condition, and a fresh key for each call. */
    public static final WriteOptions DEFAULT = new WriteOptions(Map.of());

    private final Map<String, String> headers;

    private WriteOptions(Map<String, String> headers) {
        this.headers = headers;
    }

    /** Calls that share a key have one outcome between them, for at least 24 hours. */
    public WriteOptions idempotencyKey(String key) {
        return with(Call.IDEMPOTENCY_KEY, key);
    }

    /** Refuses the edit with {@code row_changed} unless the row still has this {@link RowReply#etag()}. */
    public WriteOptions ifMatch(String etag) {
        return with("If-Match", etag);
    }

    /** Refuses the edit with {@code row_changed} if the row exists. */
    public WriteOptions ifAbsent() {
        return with("If-None-Match", "*");
    }

    private WriteOptions with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new WriteOptions(more);
    }

    Call applyTo(Call call) {
        headers.forEach(call::header);
        return call;
    }
}
