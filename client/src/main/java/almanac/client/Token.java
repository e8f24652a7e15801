package almanac.client;

/** A new access token. The cluster shows its secret only this once. */
public record Token(JsonTree json) implements Reply {
    public enum Access {
        READ,
        WRITE,
        /** Only {@code /metrics}, and only for a token of no tenant. */
        METRICS,
        /** Changes rows, by edits, uploads and undo, but no table's columns or settings. */
        EDIT,
        /** As {@code WRITE}, and makes, lists and revokes its tenant's tokens. */
        MANAGE
    }

    /** Names the token in the history, and revokes it. */
    public String id() {
        return json.required("id").asString();
    }

    public String secret() {
        return json.required("token").asString();
    }

    @Override
    public String toString() {
        return "Token[" + id() + "]";
    }
}
