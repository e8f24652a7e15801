package almanac.engine.build;

import almanac.engine.admit.Workspace;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Duplicates;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.RecordSorter;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An upload's rows in key order, one for each key. Those that don't fit in memory are sorted through the store. Tasks only. */
final class SortedRows {
    private static final int READS_AT_ONCE = 16;
    private static final int SORTED_SLICE_BYTES = 256 << 10;

    /** The rows of one slice. */
    record Some(List<Key> keys, List<byte[]> cells) {}

    private final Node node;
    private final KeyHash hash;
    private final Duplicates duplicates;
    private final @Nullable RecordSorter inMemory;

    /** In the file's order. */
    private final List<Layer> spilled = new ArrayList<>();

    SortedRows(
            Node node,
            String tenant,
            KeyHash hash,
            Duplicates duplicates,
            RowSet rows,
            long memoryBytes,
            ObjectWriter objects) {
        this.node = node;
        this.hash = hash;
        this.duplicates = duplicates;
        if (rows.recordBytes() <= memoryBytes) {
            inMemory = node.workspace().sorting(tenant, rows.recordBytes(), spareBytes -> sort(rows, spareBytes));
        } else {
            inMemory = null;
            for (RowSet batch : batches(rows, memoryBytes)) {
                spilled.addAll(node.workspace()
                        .sorting(tenant, batch.recordBytes(), spareBytes -> spill(batch, spareBytes, objects)));
            }
        }
    }

    /** Of the slices that {@link #read} takes. */
    int bits() {
        return inMemory != null
                ? inMemory.bits()
                : Slice.bitsFor(spilled, node.sizes().sliceBytes());
    }

    Some read(Slice slice) {
        List<MergeCursor> batches = spilled.stream()
                .map(layer -> node.layers().open(List.of(layer), hash, slice, Lane.BULK))
                .toList();
        return node.compute(() -> {
            RecordSorter sorter = inMemory != null ? inMemory : new RecordSorter(hash, 0);
            batches.forEach(batch -> sorter.addAll(batch.rows()));
            Some some = new Some(new ArrayList<>(), new ArrayList<>());
            sorter.visit(inMemory != null ? slice : Slice.ALL, duplicates::choose, (keyHash, at) -> {
                some.keys().add(new Key(keyHash, at.key()));
                some.cells().add(at.value());
            });
            return some;
        });
    }

    private static List<RowSet> batches(RowSet rows, long memoryBytes) {
        List<List<FileRef>> batches = new ArrayList<>();
        long bytes = 0;
        for (FileRef file : rows.files()) {
            if (batches.isEmpty() || bytes + file.recordBytes() > memoryBytes) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(file);
            bytes += file.recordBytes();
        }
        return batches.stream().map(RowSet::new).toList();
    }

    private RecordSorter sort(RowSet rows, long spareBytes) {
        int sliceBytes = Math.min(SORTED_SLICE_BYTES, node.sizes().sliceBytes());
        RecordSorter sorter = new RecordSorter(hash, Slice.bitsToSplit(rows.recordBytes(), sliceBytes));
        addAll(node, rows, hash, duplicates, sorter, spareBytes);
        return sorter;
    }

    /** Within {@link Workspace#sorting}, which gives {@code spareBytes}. */
    static void addAll(
            Node node, RowSet rows, KeyHash hash, Duplicates duplicates, RecordSorter sorter, long spareBytes) {
        int longest = rows.files().stream().mapToInt(FileRef::length).max().orElse(0);
        // Their order counts only where duplicates are allowed.
        int atOnce = duplicates == Duplicates.REFUSE ? Workspace.atOnce(spareBytes, 2L * longest, READS_AT_ONCE) : 1;
        Tasks.forEach(node.scheduler(), rows.files().size(), atOnce, index -> {
            FileRef file = rows.files().get(index);
            byte[] packed = node.await(node.files().readOnce(file, Lane.BULK));
            if (atOnce == 1 || file.recordBytes() <= node.sizes().sliceBytes()) {
                node.compute(() -> {
                    RowFile.read(file, packed, sorter::addAll);
                    return true;
                });
                return;
            }
            List<PackedFrame> frames =
                    node.compute(() -> RowFile.unseal(file, packed, hash)).frames();
            int shares = Math.min(
                    frames.size(), Math.ceilDiv(READS_AT_ONCE, rows.files().size()));
            Tasks.forEach(
                    node.scheduler(),
                    shares,
                    shares,
                    share -> node.compute(() -> {
                        frames.subList(frames.size() * share / shares, frames.size() * (share + 1) / shares)
                                .forEach(frame -> frame.read(sorter::addAll));
                        return true;
                    }));
        });
    }

    private List<Layer> spill(RowSet batch, long spareBytes, ObjectWriter objects) {
        RecordSorter sorter = sort(batch, spareBytes);
        int bits = Math.min(
                sorter.bits(),
                Slice.bitsToSplit(batch.recordBytes(), node.sizes().runFileBytes() / Workspace.PARTITION_COPIES));
        RunWriter run = new RunWriter(node, () -> objects, hash, bits).temporary();
        for (Slice partition : Slice.ALL.split(bits)) {
            run.add(partition.index(), node.compute(() -> {
                RunBuffer records = new RunBuffer();
                sorter.visit(
                        partition,
                        duplicates::choose,
                        (keyHash, at) ->
                                records.add(new Key(keyHash, at.key()), new Value(Layer.Kind.CHANGED, at.value())));
                return records;
            }));
        }
        return FileLayer.layersOf(List.of(run.finish()));
    }
}
