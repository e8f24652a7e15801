package almanac.engine.build;

import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.FileRows;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.RecordSorter;
import almanac.format.keyed.Records;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.DuplicateList;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/** Makes a table's file out of the rows that an upload received: one keyed file if they are few, and otherwise a row set. */
public final class FileBuilder {
    private static final int READS_AT_ONCE = 8;
    /** Rows are held as they are read, in buffers that grow, and in the file that they become. */
    private static final int COPIES = 4;

    /** Such a slice is sorted within a core's cache. */
    private static final int SORTED_SLICE_BYTES = 128 << 10;

    private final Node node;
    private final TableName table;
    private final Duplicates duplicates;
    private final long seed;
    private final KeyHash hash;

    public FileBuilder(Node node, Upload upload, long seed) {
        this(node, upload.table(), upload.options().duplicates(), seed);
    }

    public FileBuilder(Node node, TableName table, Duplicates duplicates, long seed) {
        this.node = node;
        this.table = table;
        this.duplicates = duplicates;
        this.seed = seed;
        this.hash = new KeyHash(seed);
    }

    public boolean isSmall(RowSet rows) {
        return rows.recordBytes() <= node.sizes().keyedBytes();
    }

    /** Of a set that {@link #isSmall}. What fits into a pack stays inline, if the quota lets it. */
    public FileLayer keyed(RowSet rows, boolean endsWithLineBreak, Workshop workshop, ObjectWriter objects) {
        Supplier<FileRef> build = () -> node.workspace().with(table.tenant(), COPIES * rows.recordBytes(), () -> {
            FileRef file = sort(rows.files());
            return file.length() <= node.sizes().inlineBytes()
                            && workshop.quotas().mayLinger(table)
                    ? file
                    : objects.save(Address.Kind.BASE, file);
        });
        FileRef saved = workshop.inTurn(table.tenant(), rows.recordBytes(), build);
        return FileLayer.keyed(new FileSet(List.of(saved)), endsWithLineBreak);
    }

    /** The same set with no file inline. */
    public static RowSet saved(RowSet rows, ObjectWriter objects) {
        return new RowSet(rows.files().stream()
                .map(file -> file.address() instanceof Address.Inline ? objects.save(Address.Kind.BASE, file) : file)
                .toList());
    }

    /** The keyed file of some row files. It is still inline. */
    public FileRef sort(List<FileRef> rowFiles) {
        RowSet rows = new RowSet(rowFiles);
        RecordSorter sorter = new RecordSorter(hash, Slice.bitsToSplit(rows.recordBytes(), SORTED_SLICE_BYTES));
        read(rowFiles, sorter);
        return node.compute(() -> sorter.toFile(duplicates::choose));
    }

    private void read(List<FileRef> rowFiles, RecordSorter sorter) {
        byte[][] packed = new byte[rowFiles.size()][];
        Tasks.forEach(
                node.scheduler(),
                packed.length,
                READS_AT_ONCE,
                index -> packed[index] = node.await(node.files().readOnce(rowFiles.get(index), Lane.BULK)));
        node.compute(() -> {
            for (int index = 0; index < packed.length; index++) {
                RowFile.read(rowFiles.get(index), packed[index], sorter::addAll);
            }
            return true;
        });
    }

    /** The file of a row set that some node has indexed. The row that a repeated key gets lies on top, and hides all. */
    public FileLayer indexed(RowSet set, boolean endsWithLineBreak, ObjectWriter objects) {
        FileRows.Source source = new FileRows.Source(table, seed, FileLayer.of(set));
        if (!node.fileRows().repeatsKeys(source)) {
            return new FileLayer(FileSet.EMPTY, set, List.of(), set.rows(), endsWithLineBreak);
        }
        int bits = DuplicateList.sliceBits(set);
        int runBits =
                Math.min(bits, Slice.bitsToSplit(set.recordBytes(), node.sizes().runFileBytes()));
        RunWriter chosen = new RunWriter(node, () -> objects, hash, runBits);
        Deque<byte[]> listed = new ArrayDeque<>();
        long[] rows = {set.rows()};
        for (Slice runPartition : Slice.ALL.split(runBits)) {
            RunBuffer buffer = new RunBuffer();
            if (listed.isEmpty()) {
                // A shard's first answer may wait for its whole index, so that wait takes no room.
                listed.addAll(node.fileRows()
                        .duplicates(source, runPartition.split(bits).getFirst().index()));
            }
            node.workspace().run(table.tenant(), 2 * (set.recordBytes() >> runBits), () -> {
                for (Slice partition : runPartition.split(bits)) {
                    if (listed.isEmpty()) {
                        listed.addAll(node.fileRows().duplicates(source, partition.index()));
                    }
                    byte[] records = listed.remove();
                    rows[0] -= records.length == 0 ? 0 : node.compute(() -> choose(Records.of(records), buffer));
                }
                chosen.add(runPartition.index(), buffer);
            });
        }
        Run run = chosen.finish();
        return new FileLayer(FileSet.EMPTY, set, run.isEmpty() ? List.of() : List.of(run), rows[0], endsWithLineBreak);
    }

    /** Returns how many rows lose. */
    private long choose(Records duplicates, RunBuffer chosen) {
        long losers = 0;
        while (duplicates.next()) {
            Duplicate rows = Duplicate.decode(duplicates.value());
            byte[] key = duplicates.key();
            chosen.add(Key.of(hash, key), new Value(Layer.Kind.CHANGED, this.duplicates.choose(rows, key)));
            losers += rows.count() - 1;
        }
        return losers;
    }
}
