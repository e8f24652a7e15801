package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Request;
import almanac.checker.verify.Model.Written;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that an upload, a restore or an undo was free to commit, and applies it to the model. */
final class Replacement {
    private final Model model;
    private final Write write;
    private final Merge merge;

    Replacement(Model model, Write write) {
        this.model = model;
        this.write = write;
        long base = write.request() instanceof Request.Undo undo ? undo.version() : write.base();
        merge = new Merge(model, write.request(), base, write.dryRun() ? write.version() : write.version() - 1);
    }

    Merge merge() {
        return merge;
    }

    /** Returns false if the commit breaks the rules, so that nothing says what the table now holds. */
    boolean apply(Report report) {
        if (!checkAllowed(report)) {
            return false;
        }
        String kind = write.request().getClass().getSimpleName();
        if (hasRacingEdits()) {
            report.saw("commits that rebased edits: " + kind);
        }
        if (changesColumns()) {
            report.saw("commits that " + (merge.file().wide() ? "added" : "removed") + " a column: " + kind);
        }
        if (write.request() instanceof Request.Upload) {
            new UploadReport(merge).checkCounts(write, report);
        }
        Map<String, Written> rows = new HashMap<>();
        merge.keys().stream()
                .filter(merge::staysEdited)
                .forEach(key -> rows.put(key, new Written(merge.result(key), true, Set.of())));
        model.beginEra(write.version(), merge.file());
        model.setExists(write.version(), true);
        rows.forEach((key, written) -> model.write(write.version(), key, written));
        return true;
    }

    /** A dry run's reply is what a commit on top of its version would do. */
    void checkDryRun(Report report) {
        if (!checkAllowed(report)) {
            return;
        }
        new UploadReport(merge).checkCounts(write, report);
        Map<String, Long> expected = new HashMap<>(Map.of("added", 0L, "changed", 0L, "removed", 0L));
        int span = Math.max(merge.file().span(), model.file(merge.before()).span());
        Set<String> edited = merge.keys();
        Stream.concat(
                        edited.stream(),
                        IntStream.range(0, span).mapToObj(DataFile::key).filter(key -> !edited.contains(key)))
                .forEach(key -> {
                    Map<String, String> now = model.row(merge.before(), key);
                    Map<String, String> next = edited.contains(key)
                            ? merge.result(key)
                            : merge.file().row(key);
                    if (!Objects.equals(now, next)) {
                        expected.merge(now == null ? "added" : next == null ? "removed" : "changed", 1L, Long::sum);
                    }
                });
        report.check(
                Promise.DRY_RUNS,
                expected.entrySet().stream().allMatch(count -> write.count(count.getKey()) == count.getValue()),
                () -> "Expected " + expected + ": " + write);
    }

    private boolean checkAllowed(Report report) {
        Long declared = write.options().base();
        long base = merge.base();
        boolean allowed = base >= 0
                && base <= merge.before()
                && (declared == null || declared == base)
                && model.erasBetween(base, merge.before()) == 0
                && !(write.options().refusesEdits() && hasRacingEdits());
        if (!report.check(Promise.UPLOAD_CONFLICTS, allowed, write::toString)) {
            return false;
        }
        boolean asked = !(write.request() instanceof Request.Upload upload) || upload.allowSchemaChange();
        return !changesColumns() || report.check(Promise.COLUMNS, asked && !merge.dropsEditedColumn(), write::toString);
    }

    private boolean hasRacingEdits() {
        return model.writtenKeys(merge.before()).stream()
                .anyMatch(key -> !merge.racing(key).isEmpty());
    }

    private boolean changesColumns() {
        return model.exists(merge.before())
                && model.file(merge.before()).wide() != merge.file().wide();
    }
}
