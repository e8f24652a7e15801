package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** A merge that has taken its place in the order under an idempotency key, as by {@link Table#beginMerge}. */
public record BegunMerge(JsonTree json) {
    /** The cluster lists no more. */
    public static final int MOST_LISTED = 20;

    public boolean isUnder(String idempotencyKey) {
        return HexFormat.of()
                .formatHex(FileDigest.sha256().digest(idempotencyKey.getBytes(UTF_8)))
                .startsWith(json.required("key_digest").asString());
    }

    /** The table's, when it was begun. */
    public long version() {
        return json.required("version").asLong();
    }

    /** Whether its key has no outcome, so that its file may still come. */
    public boolean isWaiting() {
        return json.required("waiting").asBoolean();
    }
}
