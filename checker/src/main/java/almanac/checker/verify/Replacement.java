package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Request;
import almanac.checker.verify.Model.Written;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules by which an upload, a restore or an undo meets edits, applied to the model. */
final class Replacement {
    private final Model model;
    private final Write write;
    private final long before;
    private final long base;

    Replacement(Model model, Write write) {
        this.model = model;
        this.write = write;
        before = write.version() - 1;
        base = write.request() instanceof Request.Undo undo ? undo.version() : write.base();
    }

    /** Returns false if the commit breaks the rules, so that nothing says what the table now holds. */
    boolean apply(Report report) {
        Long declared = write.options().base();
        boolean allowed = base >= 0
                && base <= before
                && (declared == null || declared == base)
                && model.erasBetween(base, before) == 0
                && (!write.options().refusesEdits()
                        || model.writtenKeys(before).stream()
                                .allMatch(key -> racing(key).isEmpty()));
        if (!report.check(Promise.UPLOAD_CONFLICTS, allowed, write::toString)) {
            return false;
        }
        Set<String> keys = new HashSet<>(model.writtenKeys(before));
        Map<String, Written> rows = new HashMap<>();
        Set<String> stillEdited = new HashSet<>(keys);
        stillEdited.removeIf(key -> racing(key).isEmpty());
        if (!stillEdited.isEmpty()) {
            report.saw(
                    "commits that rebased edits: " + write.request().getClass().getSimpleName());
        }
        DataFile file;
        if (write.request() instanceof Request.Upload upload) {
            file = upload.file();
            keys.forEach(key -> rows.put(key, rebased(key, merged(upload, key))));
            checkCounts(upload, report);
        } else {
            long source = write.request() instanceof Request.Restore restore ? restore.version() : base - 1;
            file = model.file(source);
            keys.addAll(model.writtenKeys(source));
            stillEdited.addAll(model.writtenKeys(source));
            keys.forEach(key -> rows.put(key, rebased(key, model.row(source, key))));
        }
        model.beginEra(write.version(), file);
        model.setExists(write.version(), true);
        rows.forEach((key, written) -> {
            if (stillEdited.contains(key) || !Objects.equals(written.row(), file.row(key))) {
                model.write(write.version(), key, written);
            }
        });
        return true;
    }

    private Collection<Written> racing(String key) {
        return model.writes(before, key).subMap(base, false, before, true).values();
    }

    /** What the upload leaves of a key, before the edits that raced with it. */
    private @Nullable Map<String, String> merged(Request.Upload upload, String key) {
        Map<String, String> old = model.file(base).row(key);
        Map<String, String> fresh = upload.file().row(key);
        Map<String, String> now = model.row(base, key);
        if (upload.overwriteEdits() || upload.options().base() != null) {
            return fresh;
        }
        if (Objects.equals(old, fresh)) {
            return now;
        }
        if (old == null || fresh == null || now == null) {
            return fresh;
        }
        Map<String, String> row = new HashMap<>(now);
        fresh.forEach((column, value) -> {
            if (!value.equals(old.get(column))) {
                row.put(column, value);
            }
        });
        return Map.copyOf(row);
    }

    private Written rebased(String key, @Nullable Map<String, String> left) {
        Collection<Written> racing = racing(key);
        Map<String, String> current = model.row(before, key);
        Map<String, String> row = left;
        if (racing.stream().anyMatch(Written::whole) || !racing.isEmpty() && left == null) {
            row = current;
        } else if (!racing.isEmpty() && left != null && current != null) {
            Map<String, String> patched = new HashMap<>(left);
            racing.forEach(patch -> patch.patched().forEach(column -> patched.put(column, current.get(column))));
            row = patched;
        }
        return new Written(row, true, Set.of());
    }

    /**
     * The docs leave two cases open: a row that was edited both before and after the base, and a deletion of a row that
     * the previous file lacked. Those may count or not.
     */
    private void checkCounts(Request.Upload upload, Report report) {
        long rebased = 0;
        long kept = 0;
        long overwritten = 0;
        long doubtful = 0;
        for (String key : model.writtenKeys(before)) {
            Collection<Written> racing = racing(key);
            rebased += racing.isEmpty() ? 0 : 1;
            if (model.writes(base, key).isEmpty() || racing.stream().anyMatch(Written::whole)) {
                continue;
            }
            Map<String, String> now = model.row(base, key);
            if (!racing.isEmpty() || Objects.equals(now, model.file(base).row(key))) {
                doubtful +=
                        !racing.isEmpty() || !Objects.equals(now, upload.file().row(key)) ? 1 : 0;
            } else if (!Objects.equals(now, merged(upload, key))) {
                overwritten++;
            } else if (!Objects.equals(now, upload.file().row(key))) {
                kept++;
            }
        }
        long extraKept = count("kept_edits") - kept;
        long extraOverwritten = count("overwritten_edits") - overwritten;
        boolean right = count("rows") == model.digest(upload.file()).rows()
                && count("rebased_edits") == rebased
                && extraKept >= 0
                && extraOverwritten >= 0
                && extraKept + extraOverwritten <= doubtful;
        String expected = "rebased %d, kept %d, overwritten %d, and up to %d more"
                .formatted(rebased, kept, overwritten, doubtful);
        report.check(Promise.UPLOAD_COUNTS, right, () -> "Expected " + expected + ": " + write);
    }

    private long count(String field) {
        return write.result().path(field).asLong(-1);
    }
}
