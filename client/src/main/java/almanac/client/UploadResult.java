package almanac.client;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** What an upload did or, after a dry run, would do. */
public record UploadResult(JsonNode json) implements Reply {
    public String upload() {
        return json.required("upload").asString();
    }

    /** The version that it committed or, after a dry run, was compared with. */
    public long version() {
        return count("version");
    }

    public long base() {
        return count("base");
    }

    /** Whether it made the table. */
    public boolean created() {
        return json.path("created").asBoolean(false);
    }

    /** The file's distinct keys. */
    public long rows() {
        return count("rows");
    }

    /** The previous file's distinct keys. */
    public long previousRows() {
        return count("previous_rows");
    }

    public String keyColumn() {
        return json.path("key").asString("");
    }

    /** The table's columns, the key column too. */
    public List<String> columns() {
        return Json.list(json.path("columns"), JsonNode::asString);
    }

    /** Rows in which the file has a new value for a place that an earlier edit holds, whichever side won. */
    public long clashes() {
        return count("clashes");
    }

    /** Rows edited after the base, and applied on top of the file. */
    public long rebasedEdits() {
        return count("rebased_edits");
    }

    /** Rows edited earlier, and kept although the file differs. */
    public long keptEdits() {
        return count("kept_edits");
    }

    /** Rows edited earlier, and now changed by the file. */
    public long overwrittenEdits() {
        return count("overwritten_edits");
    }

    /** Only a dry run counts these. */
    public long added() {
        return count("added");
    }

    /** Only a dry run counts these. */
    public long changed() {
        return count("changed");
    }

    /** Only a dry run counts these. */
    public long removed() {
        return count("removed");
    }

    private long count(String field) {
        return json.path(field).asLong(0);
    }
}
