package almanac.client;

import java.util.List;
import java.util.Optional;

/** What an upload did or, after a dry run or in review, would do. */
public record UploadResult(JsonTree json) implements Reply {
    public String upload() {
        return json.required("upload").asString();
    }

    /** Whether nothing is committed yet, and it waits for {@link Upload#approve}. */
    public boolean isInReview() {
        return json.path("state").asString("").equals("in_review");
    }

    /** The version that it committed or, after a dry run or in review, was compared with. */
    public long version() {
        return count("version");
    }

    public long base() {
        return count("base");
    }

    /** {@code replace}, {@code merge} or {@code edits}. */
    public String mode() {
        return json.path("mode").asString("replace");
    }

    /** Whether it made the table. */
    public boolean created() {
        return json.path("created").asBoolean(false);
    }

    /** The file's distinct keys. For a merge, those of the file that it leaves. */
    public long rows() {
        return count("rows");
    }

    /** The previous file's distinct keys. */
    public long previousRows() {
        return count("previous_rows");
    }

    /** Titles, comments and the like. None for a restore or an undo. */
    public SkippedLines skippedLines() {
        return SkippedLines.of(json.path("skipped_lines"));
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

    /** The table's columns, the key column too. */
    public List<String> columns() {
        return Json.list(json.path("columns"), JsonTree::asString);
    }

    /** Rows in which the file has a new value for a place that an earlier edit holds, whichever side won. */
    public long clashes() {
        return count("clashes");
    }

    /** Whether it is a replace that brought the last file again, and ended no edit but by settling it. It can't be undone. */
    public boolean isRepeat() {
        return json.path("repeat").asBoolean(false);
    }

    /** For a repeat, the upload that first brought the file, if that is known. */
    public Optional<String> first() {
        return json.hasNonNull("first") ? Optional.of(json.required("first").asString()) : Optional.empty();
    }

    /** Merges that were committed after the base, and put into the file. */
    public long rebasedMerges() {
        return count("rebased_merges");
    }

    /** Rows in which a merge makes a replace's result differ from its file. See {@link UploadOptions#overwriteMerges}. */
    public long keptMergedRows() {
        return count("kept_merged_rows");
    }

    /** Rows of recent merges that a replace changed. */
    public long overwrittenMergedRows() {
        return count("overwritten_merged_rows");
    }

    /** Rows that a merge left alone, since a merge that was opened after it had saved them. */
    public long supersededRows() {
        return count("superseded_rows");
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

    /** Rows in which an edit settled and its value changed: a file had agreed with it, and this one has moved on. */
    public long settledEdits() {
        return count("settled_edits");
    }

    /**
     * Whether {@link #added}, {@link #changed} and {@link #removed} were counted: against the table in a dry run or a review, against the
     * base for a file that is saved as edits, and otherwise against the previous file, if the two were compared.
     */
    public boolean hasChanges() {
        return json.has("added");
    }

    public long added() {
        return count("added");
    }

    public long changed() {
        return count("changed");
    }

    public long removed() {
        return count("removed");
    }

    private long count(String field) {
        return json.path(field).asLong(0);
    }
}
