package almanac.engine.simulation;

import almanac.format.snapshot.Commit;
import almanac.reference.Edited;
import almanac.reference.LateUndo;
import almanac.reference.Merges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What was committed after an upload's base, and what the documented rules make of it. */
record Meanwhile(List<Ledger.Step> steps) {
    boolean hasRivalOf(Ask ask) {
        Predicate<Replaced> isRival = upload -> switch (ask.intent) {
            case Intent.Restore restore -> !restore.isUndo() || upload.beginsTenure();
            default -> !ask.isMerge() && !upload.isMerge;
        };
        boolean isRestore = ask.intent instanceof Intent.Restore && !ask.isUndo();
        return steps.stream()
                        .anyMatch(step -> step.kind() == Commit.Kind.DROP
                                || step.kind() == Commit.Kind.RESTORE
                                || (isRestore && step.kind() == Commit.Kind.COLUMNS && !step.isPurge()))
                || uploads().anyMatch(isRival);
    }

    /** A merge doesn't count those among its rebased edits. */
    Model withoutKeysEmptiedBeforeAReplace(Model table) {
        long replaced = uploads()
                .filter(Replaced::beginsTenure)
                .mapToLong(upload -> upload.before.version())
                .max()
                .orElse(-1);
        Map<String, Edited> edits = new TreeMap<>(table.edited());
        edits.values().removeIf(key -> !key.isHeld() && key.editedAt() <= replaced);
        return table.with(edits);
    }

    long merges() {
        return uploads().filter(upload -> upload.isMerge).count();
    }

    Stream<String> mergedKeys() {
        return uploads().flatMap(upload -> upload.merging.saved().byKey().keySet().stream());
    }

    /** Whether a merge that was open across that version has left out superseded rows. */
    boolean hasMergeOvertakenAcross(long version) {
        return uploads()
                .anyMatch(upload ->
                        upload.base() < version && !upload.merging.superseded().isEmpty());
    }

    boolean hasUnrecordedMerge() {
        return uploads().anyMatch(upload -> upload.isUnrecorded);
    }

    /** A file with the merges put into it, in their order. */
    Model into(Model incoming, ColumnIds columns) {
        Map<String, Map<String, String>> file = new TreeMap<>(incoming.file());
        Map<String, Map<String, String>> erased = new TreeMap<>(incoming.erased());
        uploads().filter(upload -> upload.isMerge).forEach(merge -> {
            Merges saved = merge.merging.saved().renamed(merge.ids.namesReturningIn(columns));
            erased.keySet().removeIf(merge.named);
            saved.byKey()
                    .keySet()
                    .forEach(key -> file.compute(key, (_, row) -> saved.rowOver(key, row, incoming.columns())));
        });
        return new Model(
                0, incoming.key(), incoming.columns(), file, file, incoming.endsLines(), incoming.edited(), 0, erased);
    }

    /** What the merges stand for, for an undo. A repeat may have found the hours of some over. */
    Merges merged(Merges now, ColumnIds columns) {
        return uploads()
                .filter(upload -> upload.isMerge)
                .map(upload -> upload.merging
                        .after()
                        .without(upload.named.negate())
                        .renamed(upload.ids.namesReturningIn(columns)))
                .reduce(Merges.NONE, Merges::then)
                .doubting(row -> now.byKey().values().stream()
                        .noneMatch(present -> present.version() == row.version() && !present.mayBeForgotten()));
    }

    LateUndo undo(long undone, Model earlier, Model now, ColumnIds columns) {
        List<LateUndo.Later> later = uploads()
                .map(upload -> new LateUndo.Later(
                        upload.isMerge ? upload.merging.saved() : null,
                        upload.before.edited(),
                        upload.meeting,
                        upload.ids.namesIn(columns)))
                .toList();
        return new LateUndo(undone, earlier.edited(), later, now.edited());
    }

    private Stream<Replaced> uploads() {
        return steps.stream()
                .map(Ledger.Step::replaced)
                .filter(Objects::nonNull)
                .distinct();
    }
}
