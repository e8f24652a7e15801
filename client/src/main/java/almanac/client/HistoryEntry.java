package almanac.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One commit in a table's history. Counts that don't apply to its kind are 0. */
public record HistoryEntry(JsonTree json) implements Authored {
    public long version() {
        return json.required("version").asLong();
    }

    public String time() {
        return json.required("time").asString();
    }

    public String kind() {
        return json.required("kind").asString();
    }

    /** The kind, but {@code merge}, {@code undo} or {@code as_edits} for a commit that was one of those. */
    public String action() {
        return json.required("action").asString();
    }

    /** The version that a restore or an undo went back to. */
    public long restoredVersion() {
        return json.path("restored_version").asLong(0);
    }

    public List<String> addedColumns() {
        return Json.list(json.path("added_columns"), JsonTree::asString);
    }

    public List<String> removedColumns() {
        return Json.list(json.path("removed_columns"), JsonTree::asString);
    }

    /** From each old name to the new one. */
    public Map<String, String> renamedColumns() {
        return Json.row(json.path("renamed_columns")).orElse(Map.of());
    }

    public String tokenId() {
        return json.path("token").asString("");
    }

    /** The name of each token that wrote, or else its id. */
    public List<String> tokenNames() {
        return Json.list(json.path("token_names"), JsonTree::asString);
    }

    public long inserts() {
        return json.path("inserts").asLong(0);
    }

    public long deletes() {
        return json.path("deletes").asLong(0);
    }

    public long rows() {
        return json.path("rows").asLong(0);
    }

    /** Whether its file was compared with the previous one, which gives {@link #added}, {@link #changed} and {@link #removed}. */
    public boolean hasChanges() {
        return json.has("added");
    }

    public long added() {
        return json.path("added").asLong(0);
    }

    public long changed() {
        return json.path("changed").asLong(0);
    }

    public long removed() {
        return json.path("removed").asLong(0);
    }

    public Optional<String> upload() {
        return json.path("upload").stringValueOpt();
    }
}
