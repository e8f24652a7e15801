package almanac.engine.commit;

import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Pointer;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.RunBuffer;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.HistoryBytes;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one commit adds to a pack: a {@link Draft}'s new files, and its snapshot. The tables of all partitions fill a pack under one lock,
 * so only {@link #placeIn} needs the pack, and it does only what depends on addresses.
 */
final class Share {
    record Placed(Table table, Pointer pointer, PackedSwap swap, Packs.Pack pack) {}

    /** How long the cache keeps a file that is placed. */
    private enum Kept {
        /** Few uploads are soon followed by an edit that reads their rows. */
        NOT,
        WHILE_USED,
        /** A table's next writer starts from these. */
        UNTIL_REPLACED
    }

    private record Written(FileRef file, byte[] bytes, Kept kept) {}

    private final Draft draft;
    private final Map<Key, Remembered> outcomes;
    private final Horizon horizon;
    private final long leftoverBytes;
    private final long lingeringBytes;
    private final long tag;
    private final boolean isBaseNew;

    /** Null if an outcome has a report, whose files must be placed first. */
    private final @Nullable Snapshot withOutcomes;

    private final Map<FileRef, FileRef> addresses = HashMap.newHashMap(5);
    private final List<Written> written = new ArrayList<>(5);

    Share(Draft draft, Map<Key, Remembered> outcomes, Horizon horizon, long leftoverBytes, long lingeringBytes) {
        this.lingeringBytes = lingeringBytes;
        this.leftoverBytes = leftoverBytes;
        this.draft = draft;
        this.outcomes = outcomes;
        this.horizon = horizon;

        this.tag = draft.tag();
        this.isBaseNew = draft.table().snapshot().base().address() instanceof Address.Inline;
        this.withOutcomes = hasReport() ? null : withOutcomes(UnaryOperator.identity());
    }

    /** Adds the files and the swap. It doesn't wait, so the pack stays open throughout. */
    Placed placeIn(Packs.Pack pack, @Nullable PackedSwap ahead, boolean isOfEdits) {
        int start = pack.size();
        UnaryOperator<FileRef> place = file -> place(file, pack, Kept.WHILE_USED);
        Snapshot snapshot = withOutcomes != null ? withOutcomes : withOutcomes(place);
        FileRef baseFile = snapshot.base();
        snapshot = snapshot.move(baseFile, place, UnaryOperator.identity());
        Base base = draft.table().base();
        base = isBaseNew ? base.move(place, UnaryOperator.identity()) : base;

        // From here on come the files that copies need.
        int freshStart = pack.size();
        if (isBaseNew) {
            base = base.move(place, file -> place(file, pack, Kept.NOT));
            baseFile = place(base.encode(), pack, Kept.UNTIL_REPLACED);
        }
        snapshot = snapshot.move(baseFile, UnaryOperator.identity(), place).moveChange(place);
        int freshBytes = pack.size() - freshStart;

        Table table = new Table(withLeftovers(counted(snapshot, pack.size() - start)), base);
        Pointer pointer = Pointer.to(table, add(table.snapshot().encode(), pack, Kept.UNTIL_REPLACED), freshBytes)
                .with(draft.deadlines());
        pack.endShare(tag, draft.revision(), start);
        PackedSwap swap = new PackedSwap(draft.swapTo(pointer, pack.guard()), ahead);
        pack.swapWhenSaved(swap, isOfEdits);
        return new Placed(table, pointer, swap, pack);
    }

    /** Once it is placed. A draft that follows this one reads its files before the store has them. */
    void keepIn(StoredFiles files) {
        for (Written each : written) {
            switch (each.kept()) {
                case WHILE_USED -> files.keep(each.file(), each.bytes());
                case UNTIL_REPLACED -> files.keepWhileIdle(each.file(), each.bytes());
                case NOT -> {}
            }
        }
    }

    /** The files that the cache has kept until its swap applies. */
    List<FileRef> replaced() {
        FileRef last = draft.stored();
        if (last == null) {
            return List.of();
        }
        return isBaseNew ? List.of(last, draft.before().snapshot().base()) : List.of(last);
    }

    private boolean hasReport() {
        for (Remembered remembered : outcomes.values()) {
            if (remembered.outcome() instanceof Outcome.Ended) {
                return true;
            }
        }
        return false;
    }

    private Snapshot withOutcomes(UnaryOperator<FileRef> placeReport) {
        RunBuffer run = new RunBuffer();
        outcomes.forEach((key, remembered) -> {
            Remembered stored = remembered.outcome() instanceof Outcome.Ended ended
                    ? remembered.with(ended.moveReport(placeReport))
                    : remembered;
            run.add(key, stored.encode(draft.revision()));
        });
        Table table = draft.table();
        return table.snapshot().remember(run.toRun(), horizon.outcomesExpiredBefore(table.version()));
    }

    private Snapshot withLeftovers(Snapshot snapshot) {
        if (leftoverBytes == 0 && lingeringBytes == 0) {
            return snapshot;
        }
        long expiredBefore = horizon.history().expiredBefore();
        long closedBefore = horizon.relocation().expiredBefore();
        HistoryBytes bytes = snapshot.historyBytes();
        if (leftoverBytes > 0) {
            bytes = bytes.plusLeftovers(draft.revision(), leftoverBytes, expiredBefore, closedBefore);
        }
        if (lingeringBytes > 0) {
            bytes = bytes.plusLingering(draft.revision(), lingeringBytes, expiredBefore, closedBefore);
        }
        return snapshot.withHistoryBytes(bytes);
    }

    /** A commit of edits adds its share of the pack to the history. Its snapshot is about as long as the last. */
    private Snapshot counted(Snapshot snapshot, int fileBytes) {
        FileRef last = draft.stored();
        if (last == null
                || !snapshot.commit().kind().isOfEdits()
                || snapshot.version() == draft.before().version()) {
            return snapshot;
        }
        return snapshot.withHistoryBytes(snapshot.historyBytes()
                .plus(
                        draft.revision(),
                        (long) fileBytes + last.length(),
                        horizon.history().expiredBefore(),
                        horizon.relocation().expiredBefore()));
    }

    /** Adds an inline file to the pack once, however often it is named. */
    private FileRef place(FileRef file, Packs.Pack pack, Kept kept) {
        if (!(file.address() instanceof Address.Inline)) {
            return file;
        }
        FileRef packed = addresses.get(file);
        if (packed == null) {
            packed = add(file, pack, kept);
            addresses.put(file, packed);
        }
        return packed;
    }

    private FileRef add(FileRef inline, Packs.Pack pack, Kept kept) {
        FileRef packed = pack.add(inline);
        written.add(new Written(packed, inline.inlineBytes(), kept));
        return packed;
    }
}
