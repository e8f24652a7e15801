package almanac.engine.history;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.snapshot.FileLayer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a run of any size, its partitions in any order. What is small stays inline, for the committer's pack. */
public final class RunWriter {
    private final Node node;
    private final @Nullable Supplier<ObjectWriter> objects;
    private final KeyHash hash;
    private final int partitionBits;
    private final RunBuffer.Partition[] partitions;
    private Consumer<FileRef> onSaved = _ -> {};
    private boolean isDifference;
    private Address.Kind kind = Address.Kind.RUN;

    /** Without {@code objects}, every file stays inline. */
    public RunWriter(Node node, @Nullable Supplier<ObjectWriter> objects, KeyHash hash, int partitionBits) {
        this.node = node;
        this.objects = objects;
        this.hash = hash;
        this.partitionBits = partitionBits;
        this.partitions = new RunBuffer.Partition[1 << partitionBits];
    }

    /** For a run of changed and removed rows, which the store may pack. */
    public RunWriter ofDifference(boolean isOne) {
        isDifference = isOne;
        return this;
    }

    /** For a run that no snapshot will name. It is deleted as soon as its owner is closed. */
    public RunWriter temporary() {
        kind = Address.Kind.PART;
        return this;
    }

    /** Tells of each file as soon as it is saved. */
    public RunWriter announcing(Consumer<FileRef> listener) {
        onSaved = listener;
        return this;
    }

    public void add(int partition, RunBuffer records) {
        add(partition, node.compute(() -> records.take(partitionBits)));
    }

    public void add(int partition, RunBuffer.Partition files) {
        partitions[partition] = saveLarge(files, 0);
    }

    /** A run that turned out far smaller than expected becomes one partition. */
    public Run finish() {
        Run run = RunBuffer.toRun(List.of(partitions));
        if (partitionBits > 0
                && !run.isEmpty()
                && run.bytes() <= node.sizes().runFileBytes()
                && run.files().stream().allMatch(file -> file.address() instanceof Address.Inline)) {
            RunBuffer all = new RunBuffer();
            // As layers of a file, whose values are copied unread. Not every run's values start with a version.
            List<Layer> layers = FileLayer.layersOf(List.of(run));
            for (Slice slice : Slice.ALL.split(partitionBits)) {
                MergeCursor cursor = node.layers().open(layers, hash, slice, ObjectStore.Lane.BULK);
                node.compute(() -> all.addAll(cursor, _ -> true));
            }
            Run joined = RunBuffer.toRun(List.of(saveLarge(node.compute(() -> all.take(0)), 0)));
            return new Run(joined.inserts(), joined.deletes(), run.newest());
        }
        return RunBuffer.toRun(Stream.of(partitions)
                .map(files -> saveLarge(files, partitionBits))
                .toList());
    }

    /** A file is large if it would be so with as many like it as there are in a set of so many bits. */
    private RunBuffer.Partition saveLarge(RunBuffer.Partition files, int bits) {
        return new RunBuffer.Partition(
                saveLarge(files.inserts(), bits), saveLarge(files.deletes(), bits), files.newest());
    }

    private FileRef saveLarge(FileRef file, int bits) {
        boolean small =
                file.rows() == 0 || (long) file.length() << bits <= node.sizes().inlineBytes();
        if (small || objects == null || !(file.address() instanceof Address.Inline)) {
            return file;
        }
        FileRef saved = isDifference
                ? objects.get().saveDifference(file)
                : objects.get().save(kind, file);
        onSaved.accept(saved);
        return saved;
    }
}
