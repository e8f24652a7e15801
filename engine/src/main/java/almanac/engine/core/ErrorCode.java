package almanac.engine.core;

import java.util.Locale;
import java.util.Map;

/** Why a request failed, with its HTTP status. A 4xx other than 408 and 429 is a refusal: nothing was written. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    UNKNOWN_OPTION(400),
    UNKNOWN_COLUMN(400),
    INVALID_CSV(400),
    INVALID_FILE(400),
    DUPLICATE_KEY(400),
    EMPTY_UPLOAD(400),
    ROW_COUNT_MISMATCH(400),
    INVALID_BASE(400),
    MISSING_PART(400),
    DIGEST_MISMATCH(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    TENANT_NOT_FOUND(404),
    TABLE_NOT_FOUND(404),
    ROW_NOT_FOUND(404),
    UPLOAD_NOT_FOUND(404),
    VERSION_NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    REQUEST_TIMEOUT(408),
    TABLE_EXISTS(409),
    CONFLICT(409),
    SCHEMA_MISMATCH(409),
    TOO_FEW_ROWS(409),
    UPLOAD_CLOSED(409),
    VERSION_EXPIRED(410),
    ROW_CHANGED(412),
    FILE_UNKNOWN(412),
    TOO_LARGE(413),
    IDEMPOTENCY_KEY_REUSED(422),
    TOO_MANY_REQUESTS(429),
    INTERNAL(500),
    TABLE_DAMAGED(500),
    UNAVAILABLE(503),
    VERSION_NOT_REACHED(503),
    HISTORY_UNREADABLE(503),
    STORAGE_FULL(507),
    NODE_TOO_SMALL(507);

    private final int status;

    ErrorCode(int status) {
        this.status = status;
    }

    public int status() {
        return status;
    }

    /** The code as clients see it. */
    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isRefusal() {
        return status < 500 && this != REQUEST_TIMEOUT && this != TOO_MANY_REQUESTS;
    }

    /** An exception with this code. The message names the cause and the cure. */
    public AlmanacException because(String message) {
        return new AlmanacException(new Problem(this, message, Map.of()));
    }
}
