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

/** The rules by which an upload, a restore or an undo with some base meets the edits up to some version. */
record Merge(Model model, Request request, long base, long before) {
    /** The file under the table afterwards. */
    DataFile file() {
        return request instanceof Request.Upload upload ? upload.file() : model.file(source());
    }

    /** The version that a restore or an undo brings back. */
    private long source() {
        return request instanceof Request.Restore restore ? restore.version() : base - 1;
    }

    /** Includes every key that ends unlike the file. */
    Set<String> keys() {
        Set<String> keys = new HashSet<>(model.writtenKeys(before));
        if (!(request instanceof Request.Upload)) {
            keys.addAll(model.writtenKeys(source()));
        }
        return keys;
    }

    Collection<Written> racing(String key) {
        return model.writes(before, key).subMap(base, false, before, true).values();
    }

    /** Whether the row counts as edited afterwards, as a deletion may although the file lacks it too. */
    boolean staysEdited(String key) {
        return !racing(key).isEmpty()
                || !(request instanceof Request.Upload)
                        && !model.writes(source(), key).isEmpty()
                || !Objects.equals(result(key), file().row(key));
    }

    /** A row in the new columns. One that is added is empty. */
    @Nullable
    Map<String, String> reshaped(@Nullable Map<String, String> row) {
        if (row == null) {
            return null;
        }
        Map<String, String> reshaped = new HashMap<>();
        file().columns().forEach(column -> reshaped.put(column, row.getOrDefault(column, "")));
        return reshaped;
    }

    /** What is left of a key, before the edits that raced. */
    @Nullable
    Map<String, String> left(String key) {
        if (!(request instanceof Request.Upload upload)) {
            return model.row(source(), key);
        }
        Map<String, String> fresh = upload.file().row(key);
        if (!keepsEarlierEdit(key)) {
            return fresh;
        }
        Map<String, String> old = reshaped(model.file(base).row(key));
        Map<String, String> row = reshaped(model.row(base, key));
        if (old != null && fresh != null && row != null) {
            fresh.forEach((column, value) -> {
                if (!value.equals(old.get(column))) {
                    row.put(column, value);
                }
            });
        }
        return row;
    }

    /** False if the file stands for the whole row. */
    private boolean keepsEarlierEdit(String key) {
        if (!(request instanceof Request.Upload upload)
                || upload.overwriteEdits()
                || upload.options().base() != null) {
            return false;
        }
        Map<String, String> old = reshaped(model.file(base).row(key));
        Map<String, String> fresh = upload.file().row(key);
        return Objects.equals(old, fresh) || old != null && fresh != null && model.row(base, key) != null;
    }

    @Nullable
    Map<String, String> result(String key) {
        Map<String, String> left = left(key);
        if (racing(key).isEmpty()) {
            return left;
        }
        Map<String, String> current = reshaped(model.row(before, key));
        if (left == null || current == null || staysWhole(key)) {
            return current;
        }
        Map<String, String> row = new HashMap<>(left);
        racing(key).forEach(patch -> patch.patched().forEach(column -> row.replace(column, current.get(column))));
        return row;
    }

    private boolean staysWhole(String key) {
        return racing(key).stream().anyMatch(Written::whole) || !racing(key).isEmpty() && left(key) == null;
    }

    /** Whether an edit that would stay wrote a column that goes. */
    boolean dropsEditedColumn() {
        return model.file(before).wide()
                && !file().wide()
                && model.writtenKeys(before).stream().anyMatch(this::keepsEditOfExtraColumn);
    }

    private boolean keepsEditOfExtraColumn(String key) {
        return hasEditedExtraCell(model.row(before, key))
                && (staysWhole(key)
                        || keepsEarlierEdit(key)
                        || racing(key).stream()
                                .anyMatch(patch -> patch.patched().contains(DataFile.EXTRA_COLUMN)));
    }

    /** Edits' values start with "e", and no file's do. */
    static boolean hasEditedExtraCell(@Nullable Map<String, String> row) {
        return row != null && row.getOrDefault(DataFile.EXTRA_COLUMN, "").startsWith("e");
    }
}
