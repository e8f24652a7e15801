package almanac.checker.verify;

import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Edit;
import almanac.checker.record.Request.Edits;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Seen;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Decides whether the table ever gave cause for a refusal while its request was under way. */
final class Refusals {
    private static final int UPLOADS_KEPT = 3;

    /** Nodes learn of free space by probing. */
    private static final long FULL_AFTERWARDS_MICROS = 1_000_000;

    private final History history;
    private final Model model;

    private final List<Fault> fullDisks;

    /** @param fullDisks the faults that left a disk short of room */
    Refusals(History history, List<Fault> fullDisks) {
        this.fullDisks = fullDisks;
        this.history = history;
        model = history.model;
    }

    void check(Write write, Report report) {
        long first = history.known.before(write.startMicros());
        long last = history.possible.at(write.endMicros());
        if (history.reaches(last)) {
            report.saw("refused: " + write.request().getClass().getSimpleName() + " " + write.code());
            report.check(
                    Promise.REFUSALS,
                    justified(write, first, last),
                    () -> "No cause in versions " + first + " to " + last + " for " + write);
        }
    }

    private boolean justified(Write write, long first, long last) {
        Request request = write.request();
        Long declared = write.options().base();
        long base = declared != null ? declared : Math.max(first, write.openedBase());
        return switch (write.code()) {
            case "table_not_found" ->
                missing(first, last) || request instanceof Request.Restore restore && !model.exists(restore.version());
            case "row_not_found" -> request instanceof Edits edits && patchesNothing(edits, first, last);
            case "row_changed" -> request instanceof Edits edits && conditionFails(edits, first, last);
            case "conflict" ->
                !(request instanceof Edits)
                        && (new Merge(model, request, base, last).hasRival()
                                || new Merge(model, request, base, last).undoesRepeat()
                                || any(base, last, before -> new Merge(model, request, base, before).hasUnfitMerge())
                                || last > base && (write.options().refusesEdits() || !model.exists(base))
                                || editsConflict(write, base, last));
            case "schema_mismatch" ->
                request instanceof Request.Upload upload
                        && (!upload.allowSchemaChange() || upload.file().merges())
                        && meets(write, Math.min(base, first), last, Merge::changesColumns);
            case "too_few_rows" -> meets(write, Math.min(base, first), last, Merge::shrinks);
            case "row_count_mismatch" -> new Merge(model, request, base, last).missesExpectedRows();
            case "unknown_column" ->
                any(
                                first,
                                last,
                                version -> write.editsBeyond(model.file(version).columns()))
                        || meets(write, Math.min(base, first), last, Merge::renamesNoColumn);
            case "table_exists" ->
                request instanceof Request.Create
                        && any(
                                first,
                                last,
                                version -> model.file(version).whole().extra() != null);
            case Write.ABORTED ->
                request instanceof Request.Upload upload && upload.intent() == Intent.ABORT_AFTER_COMMIT;
            case "version_expired" ->
                request instanceof Request.Restore restore
                                && (expired(restore.version(), write.endMicros()) || !model.exists(restore.version()))
                        || declared != null
                                && expired(request instanceof Request.Undo ? base - 1 : base, write.endMicros());
            // An upload in parts that met a full disk has ended, as a poll or its next commit is told.
            case "storage_full", "upload_closed" ->
                write.openedBase() >= 0
                        && fullDisks.stream()
                                .filter(fault -> !fault.nodes().stream()
                                        .allMatch(node -> node.matches("(serve|pointer|commit)-.*")))
                                .anyMatch(fault -> fault.startMicros() < write.endMicros()
                                        && write.startMicros() < fault.endMicros() + FULL_AFTERWARDS_MICROS);
            case "invalid_csv" -> request instanceof Request.Upload upload && upload.intent() == Intent.BROKEN_FILE;
            default -> false;
        };
    }

    /**
     * Unless it was declared or told, the base is any version that the opening may have met. Later edits only end
     * clashes, so they matter only if a column goes.
     */
    private boolean editsConflict(Write write, long leastBase, long last) {
        boolean fixed = write.options().base() != null || write.openedBase() >= 0;
        return any(leastBase, fixed ? leastBase : last, base -> {
            boolean reshapes = new Merge(model, write.request(), base, last).changesColumns();
            return any(
                    base,
                    reshapes ? last : base,
                    before -> new Merge(model, write.request(), base, before)
                            .meet()
                            .mayConflict());
        });
    }

    private boolean meets(Write write, long first, long last, Predicate<Merge> refused) {
        return any(first, last, version -> refused.test(new Merge(model, write.request(), version, version)));
    }

    boolean missing(long first, long last) {
        return any(first, last, version -> !model.exists(version));
    }

    /** Whether a version's rows may be gone: it was followed long ago, or by too many uploads. A drop has none, and goes with the version before it. */
    boolean expired(long version, long micros) {
        long withRows = version > 0 && !model.exists(version) ? version - 1 : version;
        return history.commitExpired(version + 1, micros)
                || model.uploadsBetween(withRows, history.possible.at(micros)) > UPLOADS_KEPT;
    }

    private boolean patchesNothing(Edits batch, long first, long last) {
        Set<String> put = new HashSet<>();
        Set<String> deleted = new HashSet<>();
        for (Edit edit : batch.edits()) {
            String key = edit.key();
            if (edit.op().equals("put")) {
                put.add(key);
                deleted.remove(key);
            } else if (edit.op().equals("delete")) {
                deleted.add(key);
            } else if (deleted.contains(key)
                    || !put.contains(key)
                            && any(
                                    first,
                                    last,
                                    version -> model.row(version, key) == null
                                            || version > first && did("delete", version, key))) {
                return true;
            }
        }
        return false;
    }

    private boolean conditionFails(Edits edits, long first, long last) {
        String key = edits.edits().getFirst().key();
        Seen seen = edits.ifMatch();
        if (seen != null) {
            return any(seen.version() + 1, last, version -> !seen.row().equals(model.row(version, key)));
        }
        return edits.ifAbsent()
                && any(
                        first,
                        last,
                        version -> model.row(version, key) != null || version > first && did("put", version, key));
    }

    /** A refusal may rest on a state between two edits of one version. */
    private boolean did(String op, long version, String key) {
        return history.edits(version, key).stream().anyMatch(edit -> edit.op().equals(op));
    }

    private static boolean any(long first, long last, LongPredicate test) {
        return LongStream.rangeClosed(first, last).anyMatch(test);
    }
}
