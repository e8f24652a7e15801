package almanac.server.http;

import static almanac.server.http.Reply.fields;

import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.port.SkippedLines;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.UnsureKeys;
import almanac.engine.tenant.Tokens;
import almanac.engine.upload.UploadList;
import almanac.engine.upload.UploadLog;
import almanac.engine.upload.UploadStatus;
import almanac.format.cells.Row;
import almanac.format.rule.Fate;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileChanges;
import almanac.readers.csv.CutPlan;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON of uploads' results, states and reports. */
final class UploadReplies {
    private UploadReplies() {}

    static Map<String, Object> result(UploadResult result) {
        Map<String, Object> reply = fields("upload", Ids.text(result.upload()), "version", result.version());
        reply.put("base", result.base());
        reply.put("created", result.created());
        if (result.mode() != null) {
            reply.put("mode", result.mode().name().toLowerCase(Locale.ROOT));
        }
        reply.put("rows", result.rows());
        // A result that 0.1.0 saved has neither.
        if (result.schema() != null) {
            reply.put("previous_rows", result.previousRows());
            KeyFields.write(result.schema(), reply);
        }
        SkippedLines skipped = result.skipped();
        if (skipped != null) {
            reply.put(
                    "skipped_lines",
                    fields(
                            "count",
                            skipped.count(),
                            "first",
                            skipped.first().stream().map(UploadReplies::line).toList()));
        }
        Long first = result.first();
        reply.put("repeat", first != null);
        if (first != null && first != 0) {
            reply.put("first", Ids.text(first));
        }
        reply.put("rebased_merges", result.rebasedMerges());
        reply.put("kept_merged_rows", result.mergedRows().kept());
        reply.put("overwritten_merged_rows", result.mergedRows().overwritten());
        reply.put("superseded_rows", result.mergedRows().superseded());
        reply.put("rebased_edits", result.edits().rebased());
        reply.put("kept_edits", result.edits().kept());
        reply.put("overwritten_edits", result.edits().overwritten());
        reply.put("settled_edits", result.edits().settled());
        reply.put("clashes", result.edits().clashes());
        UnsureKeys unsure = result.unsure();
        if (unsure != null) {
            reply.putAll(fields("unsure_keys", unsure.first(), "more_unsure_keys", unsure.hasMore()));
        }
        putChanges(result.changes(), reply);
        Preview preview = result.preview();
        if (preview != null) {
            reply.putAll(result.inReview() ? fields("state", "in_review") : fields("dry_run", true));
            reply.put("added", preview.added());
            reply.put("changed", preview.changed());
            reply.put("removed", preview.removed());
            reply.put("samples", preview.samples());
        }
        return reply;
    }

    static Map<String, Object> opening(Outcome.Opened opened) {
        return fields("upload", Ids.text(opened.upload()), "base", opened.base());
    }

    static Map<String, Object> cut(Outcome.Opened opened, CutPlan plan) {
        Map<String, Object> opening = opening(opened);
        opening.putAll(fields("rows_from", plan.rowsFrom(), "first_top", plan.firstTop(), "top", plan.laterTop()));
        return opening;
    }

    /** The outcome of a file's key. A refusal says that it is one, since any other only sends the file another way. */
    static Map<String, Object> settled(Outcome.Ended end) {
        try {
            return result(end.orThrow());
        } catch (AlmanacException refusal) {
            throw refusal.with("settled", true);
        }
    }

    static void putChanges(@Nullable FileChanges changes, Map<String, Object> reply) {
        if (changes != null) {
            reply.putAll(fields("added", changes.added(), "changed", changes.changed(), "removed", changes.removed()));
        }
    }

    static Reply status(UploadStatus status) {
        Map<String, Object> reply = state(status.upload(), status.state(), status.base());
        reply.put("parts", status.parts());
        reply.put("merges", status.merges());
        reply.put("escapes", status.escapes());
        reply.put("trusts_parts", status.trustsParts());
        reply.put(
                "progress",
                fields(
                        "files_done",
                        status.work().filesDone(),
                        "files",
                        status.work().files()));
        return Reply.json(withEnd(reply, status.end()));
    }

    static Reply list(UploadList.Lists lists, Tokens tokens) {
        return Reply.json(fields(
                "uploads",
                lists.uploads().stream()
                        .map(each -> withEnd(
                                fields(
                                        "upload",
                                        Ids.text(each.upload()),
                                        "state",
                                        each.state().name().toLowerCase(Locale.ROOT),
                                        "action",
                                        label(each.action()),
                                        "time",
                                        Reply.time(each.millis()),
                                        "token_name",
                                        tokens.nameOf(each.token())),
                                each.end()))
                        .toList(),
                "begun_merges",
                lists.begunMerges().stream()
                        .map(each -> fields(
                                "key_digest",
                                HexFormat.of().formatHex(each.merge().key(), 0, Long.BYTES),
                                "version",
                                each.merge().version(),
                                "waiting",
                                each.isWaiting()))
                        .toList()));
    }

    static @Nullable String label(Commit.@Nullable Action action) {
        return action == null ? null : action.name().toLowerCase(Locale.ROOT);
    }

    private static Map<String, Object> withEnd(Map<String, Object> reply, Outcome.@Nullable Ended end) {
        if (end != null && end.result() != null) {
            reply.put("result", result(end.result()));
        } else if (end != null && end.problem() != null) {
            reply.put("error", Reply.errorFields(end.problem()));
        }
        return reply;
    }

    /** An abort that came too late must not read as a success. */
    static Reply aborted(Outcome.Ended end) {
        UploadResult result = end.result();
        if (result != null && result.preview() == null) {
            throw ErrorCode.UPLOAD_CLOSED
                    .because("The upload was committed as version " + result.version() + ". Undo it instead.")
                    .with("version", result.version());
        }
        return Reply.json(state(end.upload(), end.state(), end.base()));
    }

    /** A row is listed once for each count that it is in. Only a dry run of {@code as_edits} lists rows that are in none. */
    static Page<Map<String, Object>> edits(Page<UploadLog.ReportedRow> page) {
        List<Map<String, Object>> edits = new ArrayList<>();
        for (UploadLog.ReportedRow row : page.items()) {
            if (row.fate().rebased()) {
                edits.add(edit("rebased", row));
            }
            if (row.fate().kept()) {
                edits.add(edit("kept", row));
            }
            if (row.fate().clashed()) {
                edits.add(edit("clash", row));
            }
            if (row.fate().overwritten()) {
                edits.add(edit("overwritten", row));
            }
            if (row.fate().settled()) {
                edits.add(edit("settled", row));
            }
            if (row.fate().keptMerged()) {
                edits.add(edit("kept_merged", row));
            }
            if (row.fate().overwrittenMerged()) {
                edits.add(edit("overwritten_merged", row));
            }
            if (!row.fate().isCounted()) {
                edits.add(edit("changed", row));
            }
        }
        return new Page<>(edits, page.next());
    }

    private static Map<String, Object> line(SkippedLines.Line at) {
        return fields(
                "part",
                at.part(),
                "line",
                at.line(),
                "reason",
                at.reason().name().toLowerCase(Locale.ROOT));
    }

    private static Map<String, Object> state(long upload, Upload.State state, long base) {
        return fields("upload", Ids.text(upload), "state", state.name().toLowerCase(Locale.ROOT), "base", base);
    }

    private static Map<String, Object> edit(String kind, UploadLog.ReportedRow row) {
        Fate fate = row.fate();
        return fields(
                "kind", kind, "key", row.key(), "before", named(row, fate.before()), "after", named(row, fate.after()));
    }

    private static @Nullable Map<String, String> named(UploadLog.ReportedRow row, @Nullable Row cells) {
        return cells == null ? null : row.schema().named(row.key(), cells.texts());
    }
}
