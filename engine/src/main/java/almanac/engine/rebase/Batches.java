package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.TableName;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.RowSetHost;
import almanac.engine.storage.SliceReader;
import almanac.format.bytes.Span;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.rule.Trace;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Gathers what the rule needs to know of a table's edited keys, a {@link Batch} at a time. Tasks only. */
final class Batches {
    /** Twice what slices are planned for. */
    private static final long SLICE_READ_BYTES = 16 << 20;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final Replacement replacement;
    private final Nearby nearby;
    private final Lane lane;
    private final SliceReader reader;
    private boolean mayOpen = true;

    /** For how many keys the row files are asked at once. It follows what fits in a reply. */
    private int keysAtOnce;

    Batches(Node node, TableName name, Table table, Replacement replacement, Nearby nearby, Lane lane) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.replacement = replacement;
        this.nearby = nearby;
        this.lane = lane;
        this.reader = node.slices(table.hash(), nearby, lane);
        this.keysAtOnce = Math.min(keysPerReply(table.base().file()), keysPerReply(replacement.file()));
    }

    /** For work that can be done without. It then fails sooner than have a builder fetch and index a whole file. */
    void readOnlyAtHolders() {
        mayOpen = false;
    }

    /**
     * A meter that throws {@link TooWideException} once a slice has read too much of keyed files. Slices are sized by the
     * average row, which says nothing of the edited ones.
     */
    static IntConsumer limitOfSlice() {
        AtomicLong read = new AtomicLong();
        return bytes -> {
            if (read.addAndGet(bytes) > SLICE_READ_BYTES) {
                throw new TooWideException();
            }
        };
    }

    /** Of the entries after a version. {@code seen} are the runs that earlier rounds have read. */
    Batch ofEdits(List<Layer> edits, long after, List<Run> seen, Slice slice, IntConsumer meter) {
        SliceReader.Walked entries = reader.walk(edits, slice, at -> at.version() > after);
        return batch(slice, entries, seen, find(replacement.file().layers(), slice, entries.keys(), meter), meter);
    }

    /** The part of {@link #ofEdits} for a first round that doesn't depend on the upload. */
    Batch.Early early(List<Layer> edits, Slice slice) {
        Batch batch = ofEdits(edits, 0, List.of(), slice, limitOfSlice());
        int count = Math.min(keysAtOnce, batch.keys.count());
        return batch.early(
                count == 0
                        ? null
                        : rows(sourceOf(table.base().file()), batch.keys.keys(0, count))
                                .orElse(null));
    }

    /** The rest of it, for an upload that brings no edits of its own. */
    Batch ofEarly(Batch.Early early, Slice slice, IntConsumer meter) {
        Values fresh = node.await(find(replacement.file().layers(), slice, early.keys(), meter));
        Values none = new Values();
        Batch.Found found = new Batch.Found(
                early.entries(),
                none,
                early.notes(),
                none,
                none,
                none,
                early.old(),
                fresh,
                node.await(findMerges(slice, early.keys(), meter)));
        return new Batch(early.keys(), found, replacement.changes() != null, early.oldRows());
    }

    /**
     * The same, for only those keys that have a changed or a removed row in {@code named}. One of the two stacks is walked,
     * and the slice lies within one file of each of its layers.
     */
    Batch ofNamed(
            List<Layer> edits,
            List<Layer> named,
            boolean walksEdits,
            long after,
            List<Run> seen,
            Slice slice,
            IntConsumer meter) {
        SliceReader.Walked walked = walksEdits
                ? reader.walk(edits, slice, at -> at.version() > after)
                : reader.walk(named, slice, _ -> true);
        Values others = reader.find(walksEdits ? named : edits, slice, walked.keys(), meter);
        Values entries = new Values();
        Values rows = new Values();
        KeyBatch shared = node.compute(() -> {
            KeyBatch keys = new KeyBatch(0);
            ValueAt value = new ValueAt();
            for (int index = 0; index < walked.keys().count(); index++) {
                if (others.has(index)) {
                    walked.values().show(index, value);
                    (walksEdits ? entries : rows).set(keys.count(), value);
                    others.show(index, value);
                    (walksEdits ? rows : entries).set(keys.count(), value);
                    keys.add(walked.keys(), index);
                }
            }
            return keys;
        });
        return batch(
                slice, new SliceReader.Walked(shared, entries), seen, CompletableFuture.completedFuture(rows), meter);
    }

    /** Of the entries whose keys any of {@code changes} has after a version. A merge meets only those that it names. */
    Batch ofChanged(List<Layer> edits, List<Run> changes, long after, Slice slice, IntConsumer meter) {
        KeyBatch changed = KeyBatch.of(Traces.keysAfter(node, reader, changes, after, slice));
        Values found = reader.find(edits, slice, changed, meter);
        Merged merged = replacement.merged();
        Values named = merged == null
                ? found
                : reader.find(FileLayer.layersOf(List.of(merged.named())), slice, changed, meter);
        SliceReader.Walked entries = node.compute(() -> {
            SliceReader.Walked met = new SliceReader.Walked(new KeyBatch(0), new Values());
            ValueAt entry = new ValueAt();
            for (int index = 0; index < changed.count(); index++) {
                if (found.has(index) && named.has(index)) {
                    found.show(index, entry);
                    met.values().set(met.keys().count(), entry);
                    met.keys().add(changed, index);
                }
            }
            return met;
        });
        return batch(slice, entries, List.of(), find(replacement.file().layers(), slice, entries.keys(), meter), meter);
    }

    /** Of any keys, with nothing but their rows in both files. */
    Batch ofKeys(KeyBatch keys, Slice slice) {
        var old = find(table.base().file().layers(), slice, keys, _ -> {});
        var fresh = find(replacement.file().layers(), slice, keys, _ -> {});
        awaitEnd(CompletableFuture.allOf(old, fresh));
        Values none = new Values();
        Batch.Found found =
                new Batch.Found(none, none, none, none, none, none, node.await(old), node.await(fresh), none);
        return new Batch(keys, found, replacement.changes() != null, null);
    }

    /** Hands a batch to the work on another thread, again and again with more rows, until that returns false. */
    void feed(Batch batch, Predicate<Batch> work) {
        FileRows.Source old = sourceOf(table.base().file());
        FileRows.Source fresh = sourceOf(replacement.file());
        boolean wantsMore = true;
        while (wantsMore && batch.ready() < batch.keys.count()) {
            Rows known = batch.ready() == 0 ? batch.firstOldRows : null;
            int asked = Math.min(keysAtOnce, known != null ? known.count() : batch.keys.count() - batch.ready());
            Keys keys = batch.keys.keys(batch.ready(), batch.ready() + asked);
            CompletableFuture<Optional<Rows>> reading = known != null
                    ? CompletableFuture.completedFuture(Optional.of(known))
                    : node.scheduler().spawn(() -> oldRows(old, batch, keys));
            Optional<Rows> freshRows;
            try {
                freshRows = rows(fresh, keys);
            } finally {
                awaitEnd(reading);
            }
            Optional<Rows> oldRows = node.await(reading);
            int count = Math.min(
                    oldRows.map(Rows::count).orElse(asked),
                    freshRows.map(Rows::count).orElse(asked));
            keysAtOnce = count < asked ? count : Math.max(keysAtOnce, count + count / 8);
            batch.extend(count, oldRows.orElse(null), freshRows.orElse(null));
            wantsMore = node.compute(() -> work.test(batch));
        }
    }

    private Batch batch(
            Slice slice,
            SliceReader.Walked entries,
            List<Run> seen,
            CompletableFuture<Values> fresh,
            IntConsumer meter) {
        KeyBatch keys = entries.keys();
        var earlier = find(Run.layers(seen), slice, keys, meter);
        var notes = find(Run.layers(table.base().notes()), slice, keys, meter);
        var restored = find(Run.layers(replacement.carried()), slice, keys, meter);
        var restoredNotes = find(Run.layers(replacement.notes()), slice, keys, meter);
        var old = find(table.base().file().layers(), slice, keys, meter);
        var revived = find(Run.layers(replacement.overlaid().revived()), slice, keys, meter);
        var merges = findMerges(slice, keys, meter);
        awaitEnd(CompletableFuture.allOf(merges, earlier, revived, notes, restored, restoredNotes, old, fresh));
        Batch.Found found = new Batch.Found(
                revive(entries.values(), node.await(revived), keys),
                revive(node.await(earlier), node.await(revived), keys),
                node.await(notes),
                node.await(restored),
                node.await(restoredNotes),
                node.await(revived),
                node.await(old),
                node.await(fresh),
                node.await(merges));
        return new Batch(keys, found, replacement.changes() != null, null);
    }

    /** See {@link Overlaid#revived}. */
    private Values revive(Values entries, Values settled, KeyBatch keys) {
        int cellCount = table.columns().storedCells();
        return settled.bytes() == 0
                ? entries
                : node.compute(() -> {
                    Values all = new Values();
                    for (int index = 0; index < keys.count(); index++) {
                        Value earlier = settled.get(index);
                        Value now = earlier == null ? null : entries.get(index);
                        // One without a version holds nothing. Its copies are in the upload's columns.
                        if (earlier != null && now != null && EntryBytes.versionAt(earlier.bytes(), 0) > 0) {
                            all.set(
                                    index,
                                    ValueAt.of(Trace.revive(now.entry(cellCount, null), earlier.entry(cellCount, null))
                                            .encode()));
                        }
                    }
                    all.addAll(entries);
                    return all;
                });
    }

    private CompletableFuture<Values> findMerges(Slice slice, KeyBatch keys, IntConsumer meter) {
        return find(Run.layers(replacement.overlaid().merges().report()), slice, keys, meter);
    }

    private CompletableFuture<Values> find(List<Layer> stack, Slice slice, KeyBatch keys, IntConsumer meter) {
        return stack.isEmpty() || keys.count() == 0
                ? CompletableFuture.completedFuture(new Values())
                : node.scheduler().spawn(() -> reader.find(stack, slice, keys, meter));
    }

    /** After a failure the files nearby are closed, so nothing may still be reading them. */
    private void awaitEnd(CompletableFuture<?> work) {
        node.await(work.handle((_, _) -> true));
    }

    private FileRows.Source sourceOf(FileLayer file) {
        return new FileRows.Source(name, table.snapshot().seed(), file, mayOpen);
    }

    /** Of the batch's next keys. It doesn't ask for those that a keyed file hides, as it does most keys that were merged lately. */
    private Optional<Rows> oldRows(FileRows.Source old, Batch batch, Keys keys) {
        int from = batch.ready();
        int[] open = batch.unhiddenInOld(keys.count());
        if (open.length == keys.count()) {
            return rows(old, keys);
        }
        KeyBatch asked = new KeyBatch(open.length);
        Arrays.stream(open).forEach(index -> asked.add(batch.keys, from + index));
        return open.length == 0
                ? Optional.empty()
                : rows(old, asked.keys(0, open.length)).map(found -> {
                    long[] spans = new long[found.count() < open.length ? open[found.count()] : keys.count()];
                    Arrays.fill(spans, Span.ABSENT);
                    for (int index = 0; index < found.count(); index++) {
                        spans[open[index]] = found.spans()[index];
                    }
                    return new Rows(found.bytes(), spans);
                });
    }

    private Optional<Rows> rows(FileRows.Source source, Keys keys) {
        RowSet set = source.file().rowSet();
        if (set.isEmpty()) {
            return Optional.empty();
        }
        IndexedRows near = nearby.rowsOf(set);
        boolean isNear = near != null
                && (near.stripes().isAll()
                        || near.stripes().holdsAll(node.compute(() -> StripeSet.of(keys, table.hash()))));
        return Optional.of(
                isNear
                        ? node.compute(() ->
                                RowSetHost.find(requireNonNull(near), source.seed(), keys, RowSetHost.REPLY_BYTES))
                        : node.fileRows().findFirst(source, keys, lane));
    }

    private static int keysPerReply(FileLayer file) {
        RowSet set = file.rowSet();
        return set.isEmpty()
                ? Integer.MAX_VALUE
                : (int) Math.max(1, RowSetHost.REPLY_BYTES * 3L / 4 / (1 + set.recordBytes() / set.rows()));
    }
}
