package almanac.client;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A table's shape, size and copies. */
public record TableInfo(JsonTree json) implements TableActivity {
    public record Copy(String node, long version) {}

    /** The latest committed version. */
    public long version() {
        return json.required("version").asLong();
    }

    /** From this version on, all can still be exported or restored. */
    public long oldestVersion() {
        return json.required("oldest_version").asLong();
    }

    /** The versions just before the last replaces, newest first. They outlast the history. */
    public List<Long> keptVersions() {
        return Json.list(json.path("kept_versions"), JsonTree::asLong);
    }

    /** The id of the last replace, restore or undo, while it can be undone. Merges and repeats don't count. */
    public Optional<String> undoableUpload() {
        return json.hasNonNull("undoable")
                ? Optional.of(json.required("undoable").required("upload").asString())
                : Optional.empty();
    }

    /** The version of the latest upload, restore or undo. A cluster that doesn't tell counts as giving the latest. */
    public long replacedAt() {
        return json.has("replaced_at") ? json.required("replaced_at").asLong() : version();
    }

    /** Several are joined as their cells are in a key. */
    public String keyColumn() {
        return Key.of(keyColumns());
    }

    public List<String> keyColumns() {
        return Key.columnsOf(json);
    }

    public Match match() {
        return Match.of(json);
    }

    public List<String> columns() {
        return Json.list(json.required("columns"), JsonTree::asString);
    }

    /** When the last file was committed. Empty if there was none, or none since release 0.1.0. */
    public Optional<Instant> lastUpload() {
        return json.hasNonNull("last_upload")
                ? Optional.of(Instant.parse(json.required("last_upload").asString()))
                : Optional.empty();
    }

    /** Names the settings as they are now. With {@link WriteOptions#ifMatch}, a change is refused once they are others. */
    public String settingsTag() {
        return json.required("settings_tag").asString();
    }

    /** What {@code almanac sync} remembers of the table's source, or the empty text. */
    public String syncNote() {
        return json.required("sync_note").asString();
    }

    /** An exact count that may trail {@link #version()} by a few seconds. */
    public long rows() {
        return json.path("rows").asLong(0);
    }

    /** Of the present file. */
    public int shards() {
        return json.path("shards").asInt(1);
    }

    /** The numbers of the shards, from 0, that each copy's node holds. */
    public Map<String, List<Integer>> shardsByNode() {
        Map<String, List<Integer>> held = new LinkedHashMap<>();
        json.path("copies")
                .valueStream()
                .forEach(copy -> held.put(
                        copy.required("node").asString(),
                        copy.has("shards") ? Json.list(copy.required("shards"), JsonTree::asInt) : List.of(0)));
        return held;
    }

    /** A copy that did not report has the version -1. */
    public List<Copy> copies() {
        return Json.list(
                json.path("copies"),
                copy -> new Copy(
                        copy.required("node").asString(),
                        copy.hasNonNull("version") ? copy.required("version").asLong() : -1));
    }
}
