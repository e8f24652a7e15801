package almanac.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A row in which edits hold their values against uploads. */
public record HeldEdit(JsonTree json) implements Authored {
    public String key() {
        return json.required("key").asString();
    }

    /** The table's row; empty if it is deleted. */
    public Optional<Map<String, String>> row() {
        return Json.row(json.path("row"));
    }

    /** The last file's row; empty if that lacks the key. */
    public Optional<Map<String, String>> fileRow() {
        return Json.row(json.path("file_row"));
    }

    /** The columns that edits hold. */
    public List<String> columns() {
        return Json.list(json.path("columns"), JsonTree::asString);
    }

    /** Whether a file has brought another value since, and the edit was kept all the same. */
    public boolean clash() {
        return json.path("clash").asBoolean(false);
    }

    /** The version of the latest edit. */
    public long version() {
        return json.required("version").asLong();
    }

    /** Of the latest edit. Empty for one from before release 0.3.0, and for a deletion after a purge. */
    public Optional<Instant> time() {
        return json.path("time").stringValueOpt().map(Instant::parse);
    }

    /** When the key is to be cleared. */
    public Optional<Instant> expires() {
        return json.path("expires").stringValueOpt().map(Instant::parse);
    }
}
