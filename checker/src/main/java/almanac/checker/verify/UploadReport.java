package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.verify.Model.Written;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The edits that an upload must count in its reply, and list. */
final class UploadReport {
    private static final String REBASED = "rebased";
    private static final String KEPT = "kept";
    private static final String OVERWRITTEN = "overwritten";

    private final Merge merge;
    private final Set<Line> required = new HashSet<>();

    /** Edits that left things as the previous file had them: a deletion, or a put's cell in a row that was patched since. */
    private final Set<Line> optional = new HashSet<>();

    private record Line(String kind, String key, long beforeHash, long afterHash) {}

    UploadReport(Merge merge) {
        this.merge = merge;
        merge.keys().forEach(this::add);
    }

    private void add(String key) {
        Model model = merge.model();
        if (!merge.racing(key).isEmpty()) {
            required.add(line(REBASED, key));
        }
        if (model.writes(merge.base(), key).isEmpty()
                || merge.racing(key).stream().anyMatch(Written::whole)) {
            return;
        }
        Map<String, String> now = model.row(merge.base(), key);
        Map<String, String> fresh = merge.file().row(key);
        if (Objects.equals(now, model.file(merge.base()).row(key))) {
            if (now == null && fresh != null) {
                optional.add(line(OVERWRITTEN, key));
            }
        } else if (changed(key)) {
            if (merge.racing(key).isEmpty() || losesEditedCell(key)) {
                required.add(line(OVERWRITTEN, key));
            } else if (model.writes(merge.base(), key).values().stream().anyMatch(Written::whole)) {
                optional.add(line(OVERWRITTEN, key));
            }
        } else if (merge.racing(key).isEmpty() && !Objects.equals(merge.left(key), fresh)) {
            required.add(line(KEPT, key));
        }
    }

    /** For a row that was patched after the base, and so is there before and after. */
    private boolean losesEditedCell(String key) {
        Map<String, String> now = Objects.requireNonNull(merge.model().row(merge.before(), key));
        Map<String, String> next = Objects.requireNonNull(merge.result(key));
        Map<String, String> old =
                Objects.requireNonNullElse(merge.model().file(merge.base()).row(key), Map.of());
        return now.entrySet().stream()
                .filter(cell -> !mayPredate(key, cell))
                .anyMatch(cell -> !cell.getValue().equals(old.getOrDefault(cell.getKey(), ""))
                        && !cell.getValue().equals(next.getOrDefault(cell.getKey(), "")));
    }

    /** A put that was carried over an upload may be older than the extra column, whose empty cell it then never wrote. */
    private boolean mayPredate(String key, Map.Entry<String, String> cell) {
        Model model = merge.model();
        return cell.equals(Map.entry(DataFile.EXTRA_COLUMN, ""))
                && model.writes(merge.base(), key).entrySet().stream()
                        .filter(write -> write.getValue().whole()
                                || write.getValue().patched().contains(cell.getKey()))
                        .allMatch(write -> model.erasBetween(write.getKey() - 1, write.getKey()) > 0);
    }

    /** Filling a new column changes nothing that was there. Removing one does if an edit wrote it. */
    private boolean changed(String key) {
        Map<String, String> now = merge.model().row(merge.before(), key);
        Map<String, String> next = merge.result(key);
        if (now == null || next == null) {
            return (now == null) != (next == null);
        }
        return now.keySet().stream()
                .anyMatch(column -> next.containsKey(column)
                        ? !Objects.equals(now.get(column), next.get(column))
                        : Merge.hasEditedExtraCell(now));
    }

    private Line line(String kind, String key) {
        return new Line(
                kind,
                key,
                Digest.hash(merge.reshaped(merge.model().row(merge.before(), key))),
                Digest.hash(merge.result(key)));
    }

    void checkCounts(Write write, Report report) {
        long extra = write.count("overwritten_edits") - count(OVERWRITTEN);
        boolean right =
                write.count("rows") == merge.model().digest(merge.file()).rows()
                        && write.count("rebased_edits") == count(REBASED)
                        && write.count("kept_edits") == count(KEPT)
                        && extra >= 0
                        && extra <= optional.size();
        report.check(
                Promise.UPLOAD_COUNTS,
                right,
                () -> "Expected rebased %d, kept %d, overwritten %d and up to %d more: %s"
                        .formatted(count(REBASED), count(KEPT), count(OVERWRITTEN), optional.size(), write));
    }

    private long count(String kind) {
        return required.stream().filter(line -> line.kind().equals(kind)).count();
    }

    void checkList(Call read, Write write, Report report) {
        List<Line> listed = read.reply()
                .path("edits")
                .valueStream()
                .map(line -> new Line(
                        line.path(0).asString(),
                        line.path(1).asString(),
                        line.path(2).asLong(),
                        line.path(3).asLong()))
                .toList();
        Set<Line> missing = new HashSet<>(required);
        listed.forEach(missing::remove);
        List<Line> extra = listed.stream()
                .filter(line -> !required.contains(line) && !optional.contains(line))
                .toList();
        long counted = write.count("rebased_edits") + write.count("kept_edits") + write.count("overwritten_edits");
        report.check(
                Promise.UPLOAD_EDITS,
                missing.isEmpty() && extra.isEmpty() && listed.size() == counted,
                () -> "Of %d lines, missing %s, wrong %s: %s"
                        .formatted(
                                listed.size(),
                                missing.stream().limit(2).map(this::describe).toList(),
                                extra.stream().limit(2).map(this::describe).toList(),
                                write));
    }

    private String describe(Line line) {
        Model model = merge.model();
        String key = line.key();
        return "%s (old file %s, at the base %s, racing %s, new file %s, result %s)"
                .formatted(
                        line,
                        model.file(merge.base()).row(key),
                        model.row(merge.base(), key),
                        merge.racing(key),
                        merge.file().row(key),
                        merge.result(key));
    }
}
