package almanac.client;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A write's idempotency key and condition. Immutable: start from {@link #DEFAULT}. */
public final class WriteOptions {
    /** No condition, and a fresh key for each call. */
    public static final WriteOptions DEFAULT = new WriteOptions(Map.of(), Map.of());

    private final Map<String, String> headers;
    private final Map<String, String> query;

    private WriteOptions(Map<String, String> headers, Map<String, String> query) {
        this.query = query;
        this.headers = headers;
    }

    /** Calls that share a key have one outcome between them, for at least 24 hours. */
    public WriteOptions idempotencyKey(String key) {
        return with(Call.IDEMPOTENCY_KEY, key);
    }

    /**
     * Refuses an edit with {@code row_changed} unless the row still has this {@link RowReply#etag()}, and a change of settings
     * with {@code settings_changed} unless they still have this {@link TableInfo#settingsTag()}. A row that is absent has no ETag: use {@link #ifAbsent}.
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
        return withOption("abandon_history", abandon ? "true" : null);
    }

    /** The person that the token acts for, in up to 128 bytes. The changes and the held edits show it. */
    public WriteOptions actor(String person) {
        return with(Call.ACTOR, Call.escape(person));
    }

    /** For a put or a delete: the key is cleared after that time, unless it is edited again. It is rounded up to seconds. */
    public WriteOptions expiresIn(Duration time) {
        return withOption("expires_in", Edit.seconds(time));
    }

    /** For a delete, whatever {@link Table#setDeletionsExpireIn} says. */
    public WriteOptions neverExpires() {
        return withOption("expires_in", "never");
    }

    private WriteOptions withOption(String name, @Nullable String value) {
        Map<String, String> more = new TreeMap<>(query);
        more.compute(name, (same, former) -> value);
        return new WriteOptions(headers, more);
    }

    private WriteOptions with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, Objects.requireNonNull(value, () -> header + " can't be null."));
        return new WriteOptions(more, query);
    }

    boolean hasKey() {
        return headers.containsKey(Call.IDEMPOTENCY_KEY);
    }

    /** As an edit of {@code POST /v1/edits} has them. */
    Map<String, Object> asFields() {
        Map<String, Object> fields = new HashMap<>(query);
        headers.forEach((name, value) -> {
            switch (name) {
                case Call.IDEMPOTENCY_KEY -> fields.put("idempotency_key", value);
                case Call.ACTOR -> fields.put("actor", URLDecoder.decode(value, StandardCharsets.UTF_8));
                case "If-Match" -> fields.put("if_match", value);
                case "If-None-Match" -> fields.put("if_absent", true);
                default -> throw new IllegalStateException("An edit has no field for " + name);
            }
        });
        return fields;
    }

    Call applyTo(Call call) {
        headers.forEach(call::header);
        query.forEach(call::option);
        return call;
    }
}
