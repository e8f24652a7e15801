package almanac.engine.core;

import java.util.Locale;
import java.util.Map;

/**
 * Why a request failed, with its HTTP status. A 4xx other than 408 and 429 is a refusal: nothing was written. After a 429 this request
 * wrote nothing, but another under its idempotency key may have.
 */
public enum ErrorCode {
    INVALID_REQUEST(400, "The request is malformed, or an option has a bad value."),
    UNKNOWN_OPTION(400, "The route takes no such option, field or header."),
    UNKNOWN_COLUMN(400, "The request names a column that the table lacks."),
    INVALID_CSV(400, "The CSV file is flawed, or could be read in two ways. See `part` and `line`."),
    INVALID_FILE(400, "The Parquet or JSON Lines file is flawed or cut short."),
    DUPLICATE_KEY(400, "Two rows with one key differ. Mend the file, or pass `duplicates`."),
    EMPTY_UPLOAD(400, "The file has no rows. Pass `allow_empty=true` if that is meant."),
    RULE_VIOLATION(400, "A cell breaks a rule of its column. See `column`, `rule` and `value`."),
    ROW_COUNT_MISMATCH(400, "The file has another number of keys than `expect_rows` says."),
    INVALID_BASE(400, "The table has not reached the version given as `base`."),
    MISSING_PART(400, "The saved parts are not those that the commit counts."),
    DIGEST_MISMATCH(400, "The body was damaged on its way. Send it again with the same idempotency key."),
    UNAUTHORIZED(401, "The token is missing, wrong, revoked, expired or suspended."),
    FORBIDDEN(403, "The token may not do this."),
    NOT_FOUND(404, "There is no such path or token."),
    TENANT_NOT_FOUND(404, "There is no such tenant."),
    TABLE_NOT_FOUND(404, "There is no such table."),
    ROW_NOT_FOUND(404, "There is no such row."),
    UPLOAD_NOT_FOUND(404, "There is no such upload, or its record has expired."),
    VERSION_NOT_FOUND(404, "The table has no such version."),
    METHOD_NOT_ALLOWED(405, "The path takes other methods."),
    REQUEST_TIMEOUT(408, "The body stalled or was cut."),
    TABLE_EXISTS(409, "A table of that name has other columns or another key."),
    CONFLICT(409, "The write would erase or contradict another, which the message names."),
    SCHEMA_MISMATCH(409, "The file has other columns than the table. See `allow_schema_change`."),
    TOO_FEW_ROWS(409, "The file has shrunk by half or looks cut. See `allow_shrink`."),
    TOO_MANY_REMOVED(409, "The file takes out more keys than `max_removed_percent` allows. See `allow_shrink`."),
    TOO_MANY_CHANGED(
            409,
            "The file changes more rows than `max_changed_percent` allows. Review it, or see `allow_large_change`."),
    UPLOAD_CLOSED(409, "The upload has ended, or its commit has begun."),
    UPGRADE_UNFINISHED(409, "The request needs a level that the cluster has yet to be raised to."),
    VERSION_EXPIRED(410, "The version has left the history, or a recovery lost it."),
    ROW_CHANGED(412, "The edit's condition failed. Read the row again."),
    SETTINGS_CHANGED(412, "The settings no longer have the tag that `If-Match` names."),
    FILE_UNKNOWN(412, "`same_as` is not the digest of the table's last file. Send the file."),
    SOURCE_CHANGED(412, "The table's `source` is not the tag that `if_source` names."),
    TENANT_CHANGED(412, "The tenant was deleted or made since `Almanac-Tenant-Id` was read."),
    TOO_LARGE(413, "The request passes a limit, or the node's memory could never hold it."),
    IDEMPOTENCY_KEY_REUSED(422, "That idempotency key came with another request before."),
    CONFIRMATION_REQUIRED(428, "Dropping a table or deleting a tenant takes its name in `Almanac-Confirm`."),
    TOO_MANY_REQUESTS(429, "The tenant is over its rate, or over its share of the node. This attempt wrote nothing."),
    INTERNAL(500, "This is a bug. The node's log has the details."),
    TABLE_DAMAGED(500, "The store has lost every replica of a file that the table needs."),
    UNAVAILABLE(503, "A node or service that the request needs did not answer."),
    VERSION_NOT_REACHED(503, "No copy had `min_version` in time. `version` is what this one has."),
    HISTORY_UNREADABLE(503, "The write would give up history. See `abandon_history`."),
    STORAGE_FULL(507, "A disk, the bucket or the tenant's quota is full."),
    NODE_TOO_SMALL(507, "This node's heap is too small to check the retry. Ask a larger one.");

    private final int status;
    private final String meaning;

    ErrorCode(int status, String meaning) {
        this.status = status;
        this.meaning = meaning;
    }

    public int status() {
        return status;
    }

    /** For the reference of errors, in Markdown. */
    public String meaning() {
        return meaning;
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
