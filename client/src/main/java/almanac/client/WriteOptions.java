package almanac.client;

import java.util.HashMap;
import java.util.Map;

/** A write's idempotency key and condition. Immutable: start from {@link #DEFAULT}. */
public final class WriteOptions {
    /** No condition, and a fresh key for each call. */
    public static final WriteOptions DEFAULT = new WriteOptions(Map.of(), false);

    private final Map<String, String> headers;
    private final boolean abandonsHistory;

    private WriteOptions(Map<String, String> headers, boolean abandonsHistory) {
        this.abandonsHistory = abandonsHistory;
        this.headers = headers;
    }

    /** Calls that share a key have one outcome between them, for at least 24 hours. */
    public WriteOptions idempotencyKey(String key) {
        return with(Call.IDEMPOTENCY_KEY, key);
    }

    /**
     * Refuses an edit with {@code row_changed} unless the row still has this {@link RowReply#etag()}, and a change of settings
     * with {@code settings_changed} unless they still have this {@link TableInfo#settingsTag()}.
     */
    public WriteOptions ifMatch(String etag) {
        return with("If-Match", etag);
    }

    /** Refuses the edit with {@code row_changed} if the row exists. */
    public WriteOptions ifAbsent() {
        return with("If-None-Match", "*");
    }

    /**
     * Lets a drop, or the making of a dropped table, give up history and outcomes that the store can't read. Without it such a
     * write fails with {@code history_unreadable}. Earlier versions may then be gone, and a retried write may apply twice.
     */
    public WriteOptions abandonHistory(boolean abandon) {
        return new WriteOptions(headers, abandon);
    }

    private WriteOptions with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new WriteOptions(more, abandonsHistory);
    }

    boolean hasKey() {
        return headers.containsKey(Call.IDEMPOTENCY_KEY);
    }

    Call applyTo(Call call) {
        headers.forEach(call::header);
        return abandonsHistory ? call.option("abandon_history", true) : call;
    }
}
