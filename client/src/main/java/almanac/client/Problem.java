package almanac.client;

import java.util.Set;

/**
 * An error as the cluster sent it.
 *
 * @param status the HTTP status, or 0 if the error did not come as one
 * @param json the whole reply, which holds {@code error}
 */
public record Problem(int status, JsonTree json) implements Reply {
    private static final Set<String> PASSING_CODES = Set.of(
            "no_reply", "unavailable", "version_not_reached", "too_many_requests", "request_timeout", "internal");

    static Problem of(int status, String code, String message) {
        return new Problem(status, Json.error(code, message, null));
    }

    static Problem noReply(String message) {
        return of(0, "no_reply", message);
    }

    static Problem closed() {
        return of(0, "closed", "This client has been closed. Connect a new one.");
    }

    static Problem interrupted() {
        return of(0, "interrupted", "The thread was interrupted while it waited for the reply.");
    }

    public String code() {
        return detail("code").asString("");
    }

    /** Whether a lookup that met it may well succeed at another copy, or a little later. */
    boolean isPassing() {
        return PASSING_CODES.contains(code());
    }

    boolean isTooMany() {
        return code().equals("too_many_requests");
    }

    public String message() {
        return detail("message").asString("");
    }

    /** For {@code table_not_found}: whether the node that said so has not been known to be current for 5 s. */
    public boolean stale() {
        return json.path("stale").asBoolean(false);
    }

    /** For {@code table_not_found}: the version of the drop, 0 if there has never been such a table, or {@link KnownTable#UNTOLD}. */
    long droppedAt() {
        return detail(Json.DROPPED_AT).asLong(KnownTable.UNTOLD);
    }

    /** A further field of the error, such as {@code line}; a missing node if there is none. */
    public JsonTree detail(String field) {
        return json.path("error").path(field);
    }
}
