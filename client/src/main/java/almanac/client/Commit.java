package almanac.client;

import java.util.List;
import java.util.Optional;

/** A saved write. */
public record Commit(JsonTree json) implements Reply {
    /** The version that holds the write, and the token for lookups that must see it. */
    public long version() {
        return json.required("version").asLong();
    }

    /** After a change of columns, a restore or an undo, the id by which it can be undone. */
    public Optional<String> upload() {
        return json.path("upload").stringValueOpt();
    }

    /**
     * After an {@linkplain Upload#undo undo}, up to 100 keys whose edits it may have left ended or brought back wrongly, because
     * 0.3.0-preview or an earlier release saved merges of those rows. Empty after any other write.
     */
    public List<String> unsureKeys() {
        return json.path("unsure_keys").valueStream().map(JsonTree::asString).toList();
    }

    /** Whether {@link #unsureKeys} leaves some out. */
    public boolean hasMoreUnsureKeys() {
        return json.path("more_unsure_keys").asBoolean(false);
    }
}
