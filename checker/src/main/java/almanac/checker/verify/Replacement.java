package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import almanac.reference.Count;
import almanac.reference.Incoming.Rows;
import almanac.reference.LateUndo;
import almanac.reference.Meeting;
import almanac.reference.Merges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that an upload, a restore or an undo was free to commit, and applies it to the model. */
final class Replacement {
    private final Model model;
    private final Write write;
    private final Merge merge;
    private final Meeting meeting;
    private final Set<String> superseded;

    Replacement(Model model, Write write) {
        this.model = model;
        this.write = write;
        long base = write.request() instanceof Request.Undo undo ? undo.version() : write.base();
        long before = write.dryRun() ? write.version() : write.version() - 1;
        superseded = write.request() instanceof Request.Upload upload
                        && upload.file().merges()
                ? SavedMerge.superseded(
                        write,
                        upload.file().namedKeys(),
                        model.savedMerges.headMap(before, true).values())
                : Set.of();
        merge = new Merge(model, write.request(), base, before, superseded);
        meeting = merge.meet();
    }

    UploadReport uploadReport() {
        return new UploadReport(merge, meeting);
    }

    /** Returns false if nothing says what the table now holds, as when the commit breaks the rules. */
    boolean apply(Report report) {
        if (!checkAllowed(report)) {
            return false;
        }
        String request = write.request().getClass().getSimpleName();
        Stream.of(Count.values())
                .filter(count -> !meeting.counted(count).isEmpty())
                .forEach(count -> report.saw("commits with " + count.field + ": " + request));
        Stream.of("kept_merged_rows", "overwritten_merged_rows", "superseded_rows")
                .filter(field -> write.count(field) > 0)
                .forEach(field -> report.saw("commits with " + field));
        if (merge.changesColumns()) {
            report.saw("commits that changed columns: " + request);
        }
        merge.noteColumns(write.version());
        if (write.request() instanceof Request.Upload upload) {
            upload.more().keySet().forEach(option -> report.saw("uploads committed with " + option));
            checkCounts(report);
            checkDifference(upload.file(), report);
        }
        Model.Kind kind = kind(report);
        boolean carriesOn = kind == Model.Kind.MERGE || kind == Model.Kind.REPEAT;
        Merges saved = merge.saved();
        if (merge.isMerge()) {
            model.savedMerges.put(write.version(), new SavedMerge(write, saved));
        }
        if (carriesOn) {
            model.noteForUndo(
                    write.version(),
                    new LateUndo.Later(merge.isMerge() ? saved : null, model.edits(merge.before()), meeting, Map.of()));
        }
        if (!model.erasBetween(merge.base(), merge.before()).isEmpty()) {
            report.saw("commits that met other uploads: " + kind);
        }
        model.beginEra(write.version(), merge.file(), merge.merges(), kind);
        model.setExists(write.version(), true);
        (carriesOn ? meeting.editsAndEnded() : meeting.edits())
                .forEach((key, edited) -> model.write(write.version(), key, edited));
        return true;
    }

    /** A file that only later merges make the table's may count as a repeat, or not. */
    private Model.Kind kind(Report report) {
        if (!(write.request() instanceof Request.Upload upload)) {
            return Model.Kind.RESTORE;
        }

        boolean repeats = !merge.isMerge()
                && model.exists(merge.before())
                && upload.renames().isEmpty()
                && !meeting.endsAnEdit()
                && model.digest(merge.file()).equals(model.digest(model.file(merge.before())));
        boolean isCalledRepeat = write.result().path("repeat").asBoolean(false);
        report.check(
                Promise.UPLOAD_COUNTS,
                !write.result().has("repeat")
                        || isCalledRepeat == repeats
                        || repeats && !merge.laterMerges().isEmpty(),
                () -> "Expected repeat=" + repeats + ": " + write);
        return merge.isMerge() ? Model.Kind.MERGE : isCalledRepeat ? Model.Kind.REPEAT : Model.Kind.REPLACE;
    }

    /** A dry run's reply is what a commit on top of its version would do. */
    void checkDryRun(Report report) {
        if (!checkAllowed(report)) {
            return;
        }
        checkCounts(report);
        Set<String> edited = model.edits(merge.before()).keySet();
        Map<String, Long> expected = changes(
                Stream.concat(
                        edited.stream(),
                        merge.file().keysWith(model.file(merge.before())).filter(key -> !edited.contains(key))),
                key -> merge.changesColumns() ? model.row(merge.before(), key) : merge.reshaped(key),
                key -> merge.result(meeting, key));
        report.check(Promise.DRY_RUNS, counts(expected), () -> "Expected " + expected + ": " + write);
    }

    /** An edit that would refuse the approval needn't refuse a lookup of other keys. */
    void checkLookup(Call look, Report report) {
        if (meeting.mayConflict()) {
            return;
        }
        List<@Nullable Map<String, String>> expected = new ArrayList<>();
        List<@Nullable Map<String, String>> got = new ArrayList<>();
        look.reply().path("keys").forEach(key -> expected.add(merge.result(meeting, key.asString())));
        look.reply().path("rows").forEach(row -> got.add(Json.row(row)));
        report.check(
                Promise.REVIEWS, !merge.hasRival() && got.equals(expected), () -> "Expected " + expected + ": " + look);
    }

    private boolean countsFit() {
        return Stream.of(Count.values()).allMatch(count -> meeting.allows(count, write.count(count.field)))
                && merge.mergesMet().allows(write.count("kept_merged_rows"), write.count("overwritten_merged_rows"))
                && write.count("superseded_rows") == superseded.size();
    }

    private void checkCounts(Report report) {
        long rows = model.size(merge.ownFile()).rows();
        long previousRows = model.size(merge.previousFile()).rows();
        report.check(
                Promise.UPLOAD_COUNTS,
                write.count("rows") == rows
                        && write.count("previous_rows") == previousRows
                        && write.result().path("rebased_merges").asLong(0)
                                == merge.laterMerges().size()
                        && countsFit(),
                () -> "Expected %d rows after %d, %d superseded, and one that %s and %s: %s"
                        .formatted(rows, previousRows, superseded.size(), meeting, merge.mergesMet(), write));
    }

    /** The reply counts rows against the previous file if it was compared with that, as a merge always is. */
    private void checkDifference(DataFile sent, Report report) {
        if (!write.result().has("added") && !sent.merges()) {
            if (sent.night() > 0) {
                report.saw("nightly files stored whole");
            }
            return;
        }
        report.saw(
                sent.merges()
                        ? "merges"
                        : sent.night() > 0
                                ? "nightly files stored as a difference"
                                : "replaces with their changes counted");
        LastFile previous = model.file(merge.before());
        LastFile next = merge.file();
        Map<String, Long> expected =
                changes(next.keysWith(previous), key -> merge.renamed(previous.row(key)), next::row);
        report.check(Promise.UPLOAD_COUNTS, counts(expected), () -> "Expected " + expected + ": " + write);
    }

    private static Map<String, Long> changes(Stream<String> keys, Rows before, Rows after) {
        Map<String, Long> changes = new HashMap<>(Map.of("added", 0L, "changed", 0L, "removed", 0L));
        keys.forEach(key -> {
            Map<String, String> now = before.row(key);
            Map<String, String> next = after.row(key);
            if (!Objects.equals(now, next)) {
                changes.merge(now == null ? "added" : next == null ? "removed" : "changed", 1L, Long::sum);
            }
        });
        return changes;
    }

    private boolean counts(Map<String, Long> expected) {
        return expected.entrySet().stream().allMatch(count -> write.count(count.getKey()) == count.getValue());
    }

    private boolean checkAllowed(Report report) {
        Long declared = write.options().base();
        long base = merge.base();
        boolean allowed = base >= 0
                && base <= merge.before()
                && (declared == null || declared == base)
                && !merge.hasRival()
                && !merge.undoesRepeat()
                && !merge.hasUnfitMerge()
                && !(write.options().refusesEdits()
                        && !(meeting.counted(Count.REBASED).isEmpty()
                                && model.erasBetween(base, merge.before()).isEmpty()))
                && !meeting.refusesClash();
        if (!report.check(Promise.UPLOAD_CONFLICTS, allowed, write::toString)) {
            return false;
        }
        if (write.request() instanceof Request.Upload) {
            report.check(Promise.WHOLE_FILES, !merge.shrinks() && !merge.missesExpectedRows(), write::toString);
        }
        boolean asked = !(write.request() instanceof Request.Upload upload) || upload.allowSchemaChange();
        return !merge.changesColumns()
                || report.check(Promise.COLUMNS, asked && !meeting.mustConflict(), write::toString);
    }
}
