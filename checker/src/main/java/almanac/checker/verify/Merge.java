package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Request;
import almanac.reference.Edited;
import almanac.reference.Incoming;
import almanac.reference.Meeting;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An upload, a restore or an undo with some base, on top of some version, as the reference model needs it. */
record Merge(Model model, Request request, long base, long before) {
    /** The file under the table afterwards. */
    DataFile file() {
        if (request instanceof Request.Upload upload) {
            return upload.file().merges() ? upload.file().mergedInto(model.file(before)) : upload.file();
        }
        return model.file(source());
    }

    private boolean names(String key) {
        return !(request instanceof Request.Upload upload) || upload.file().names(key);
    }

    /** The version that a restore or an undo brings back. */
    private long source() {
        return request instanceof Request.Restore restore ? restore.version() : base - 1;
    }

    /** An undo gives columns their old names back. */
    private Map<String, String> renames() {
        if (request instanceof Request.Undo) {
            return model.renames(base).entrySet().stream()
                    .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));
        }
        return request instanceof Request.Upload upload ? upload.renames() : Map.of();
    }

    /** A run is far shorter than any {@code settle_hours} but 0, so all its uploads count as made at one moment. */
    Meeting meet() {
        Map<String, Edited> edits = model.edits(before);
        edits.replaceAll((_, edited) -> renames().isEmpty() ? edited : edited.renamed(renames()));
        Incoming.Way way = request instanceof Request.Upload upload
                ? new Incoming.Upload(
                        Incoming.Earlier.of(
                                upload.overwriteEdits(), upload.options().base() != null, upload.onClash()),
                        0,
                        model.settleMillis)
                : new Incoming.Restore(model.edits(source()));
        return new Meeting(edits, new Incoming(file().columns(), file()::row, base, way), this::names);
    }

    @Nullable
    Map<String, String> result(Meeting meeting, String key) {
        Edited edited = meeting.edits().get(key);
        return edited == null ? file().row(key) : edited.row();
    }

    /** A key's row before the commit, in the new columns. One that is added is empty. */
    @Nullable
    Map<String, String> reshaped(String key) {
        Map<String, String> row =
                Edited.not(model.row(before, key)).renamed(renames()).row();
        if (row == null) {
            return null;
        }
        Map<String, String> reshaped = new HashMap<>();
        file().columns().forEach(column -> reshaped.put(column, row.getOrDefault(column, "")));
        return reshaped;
    }

    /** Renaming one is no change. */
    boolean changesColumns() {
        return model.exists(before)
                && !model.file(before).columns().stream()
                        .map(column -> renames().getOrDefault(column, column))
                        .toList()
                        .equals(file().columns());
    }

    boolean renamesNoColumn() {
        return request instanceof Request.Upload
                && !model.file(before).columns().containsAll(renames().keySet());
    }

    /** Whether the guard against shrunk and cut files stops it. */
    boolean shrinks() {
        return request instanceof Request.Upload upload
                && !upload.more().containsKey("allow_shrink")
                && model.size(file()).isTooSmallAfter(model.size(model.file(before)));
    }

    boolean missesExpectedRows() {
        String expected =
                request instanceof Request.Upload upload ? upload.more().get("expect_rows") : null;
        return expected != null
                && Long.parseLong(expected) != model.size(file()).rows();
    }
}
