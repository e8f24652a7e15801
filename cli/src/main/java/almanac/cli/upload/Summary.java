package almanac.cli.upload;

import static almanac.cli.terminal.Text.count;
import static almanac.cli.terminal.Text.number;

import almanac.cli.terminal.Text;
import almanac.client.Match;
import almanac.client.SkippedLines;
import almanac.client.TableName;
import almanac.client.UploadResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Tells people what an upload did, and what they can do about it. */
final class Summary {
    private Summary() {}

    static String of(TableName table, UploadResult result, long tookNanos) {
        String done = result.mode().equals("edits") ? ofEdits(table, result) : ofFile(table, result, tookNanos);
        return result.skippedLines().count() == 0 ? done : done + "\n" + ofSkipped(result.skippedLines());
    }

    static String ofDryRun(TableName table, UploadResult result) {
        List<String> lines = new ArrayList<>(List.of("Dry run: nothing was committed.", Text.outline(result.json())));
        lines.addAll(ofMergedRows(table, result));
        return String.join("\n", lines);
    }

    static String ofReview(TableName table, UploadResult result) {
        String upload = table + " " + result.upload();
        String option = " --upload " + result.upload();
        return String.join(
                "\n",
                Text.outline(result.json()),
                "In review: nothing is live yet. The table would have " + changes(result) + ".",
                "  To look at rows: almanac get " + table + " KEY" + option,
                "  To see them all: almanac export " + table + option,
                "  To commit it: almanac uploads approve " + upload,
                "  To reject it: almanac uploads abort " + upload);
    }

    private static String ofSkipped(SkippedLines skipped) {
        boolean severalFiles = skipped.first().stream().anyMatch(at -> at.part() > 1);
        Map<String, StringJoiner> byReason = new LinkedHashMap<>();
        for (SkippedLines.Line at : skipped.first()) {
            byReason.computeIfAbsent(at.reason(), _ -> new StringJoiner(", "))
                    .add(at.line() + (severalFiles ? " of file " + at.part() : ""));
        }
        StringBuilder text = new StringBuilder("Left out " + count(skipped.count(), "line")
                + (skipped.count() > skipped.first().size() ? ", among them:" : ":"));
        byReason.forEach((reason, lines) -> text.append("\n  Line " + lines + ": " + explain(reason)));
        return text.toString();
    }

    private static String explain(String reason) {
        return switch (reason) {
            case "title" -> "above the header.";
            case "comment" -> "a comment.";
            case "repeated_header" -> "the header again. If it is a row, pass --report-lines=keep.";
            case "report" -> "an underline or a count of rows. If it is a row, pass --report-lines=keep.";
            default -> Text.inert(reason) + ".";
        };
    }

    private static String ofFile(TableName table, UploadResult result, long tookNanos) {
        List<String> lines = new ArrayList<>();
        lines.add("%s %s: %s%s, version %d, in %s."
                .formatted(
                        result.created() ? "Made" : result.mode().equals("merge") ? "Merged into" : "Replaced",
                        table,
                        count(result.rows(), "row"),
                        result.previousRows() > 0
                                ? " (the previous file had " + number(result.previousRows()) + ")"
                                : "",
                        result.version(),
                        Text.duration(tookNanos)));
        if (result.hasChanges() && !result.created()) {
            lines.add("Against the previous file: " + changes(result) + ".");
        }
        if (result.created() && !result.columns().isEmpty()) {
            lines.add(Text.inert(
                    "Key: " + result.keyColumn() + (result.match() == Match.EXACT ? "" : " (" + result.match() + ")")
                            + ". Columns: " + String.join(", ", result.columns()) + "."));
        }
        if (result.rebasedMerges() > 0) {
            lines.add("It also has the rows of " + count(result.rebasedMerges(), "merge") + " that came meanwhile.");
        }
        lines.addAll(ofMergedRows(table, result));
        if (result.rebasedEdits() + result.keptEdits() + result.overwrittenEdits() + result.settledEdits() > 0) {
            lines.add("Edited rows: %s put on top of the file, %s kept, %s overwritten, %s settled."
                            .formatted(
                                    number(result.rebasedEdits()),
                                    number(result.keptEdits()),
                                    number(result.overwrittenEdits()),
                                    number(result.settledEdits()))
                    + " To list them: almanac uploads edits " + table + " " + result.upload());
        }
        if (result.settledEdits() > 0) {
            lines.add("In " + count(result.settledEdits(), "row")
                    + " an edit settled: an earlier file had agreed with it, so this file's new value was taken.");
        }
        if (result.clashes() > 0) {
            lines.addAll(ofClashes(table, result));
        }
        if (!result.created()) {
            lines.add(undoHint(table, result));
        }
        return String.join("\n", lines);
    }

    private static List<String> ofMergedRows(TableName table, UploadResult result) {
        List<String> lines = new ArrayList<>();
        if (result.keptMergedRows() + result.overwrittenMergedRows() > 0) {
            lines.add(
                    "Merged rows that differ from this file: %s kept, %s overwritten. To list them: almanac uploads edits %s %s"
                            .formatted(
                                    number(result.keptMergedRows()),
                                    number(result.overwrittenMergedRows()),
                                    table,
                                    result.upload()));
        }
        if (result.keptMergedRows() > 0) {
            lines.add("  If the file is newer than those merges, upload it again with --overwrite-merges.");
        }
        if (result.supersededRows() > 0) {
            lines.add("It leaves " + count(result.supersededRows(), "row")
                    + " as saved by a merge that was opened later.");
        }
        return lines;
    }

    private static String ofEdits(TableName table, UploadResult result) {
        return result.added() + result.changed() + result.removed() == 0
                ? "The file is the same as version " + result.base() + ", so nothing was saved."
                : "Saved as edits of %s: %s, version %d.%n%s"
                        .formatted(table, changes(result), result.version(), undoHint(table, result));
    }

    private static String changes(UploadResult result) {
        return "%s added, %s changed, %s removed"
                .formatted(count(result.added(), "row"), number(result.changed()), number(result.removed()));
    }

    private static String undoHint(TableName table, UploadResult result) {
        if (result.isRepeat()) {
            return "The table had this file already."
                    + result.first()
                            .map(first -> " To take its first sending back: almanac undo " + table + " " + first)
                            .orElse("");
        }
        return "To take it back: almanac undo " + table + " " + result.upload();
    }

    /** The table's setting may have chosen the winner, so the counts tell it: only the file's winning overwrites. */
    private static List<String> ofClashes(TableName table, UploadResult result) {
        String clashed = "In " + count(result.clashes(), "row") + " an edit clashed with another value in this file";
        if (result.overwrittenEdits() > 0) {
            return List.of(clashed + ", and the file's value was taken.");
        }
        return List.of(
                clashed + ", and the edit was kept.",
                "  To see both values: almanac edits " + table + " --clashes",
                "  To take the file's values: upload it again with --on-clash file, or for one row: almanac clear "
                        + table + " KEY");
    }
}
