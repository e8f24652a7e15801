package almanac.engine.storage;

import almanac.engine.Node;
import almanac.format.Address;
import almanac.format.FileRef;
import almanac.format.KeyHash;
import almanac.format.Run;
import almanac.format.RunBuffer;
import almanac.format.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a run of any size a slice at a time. What is small stays inline, for the committer's pack. */
public final class RunWriter {
    private final Node node;
    private final @Nullable Supplier<ObjectWriter> objects;
    private final int partitionBits;
    private final RunBuffer buffer = new RunBuffer();
    private final List<RunBuffer.Partition> partitions = new ArrayList<>();

    /** The slices have {@code sliceBits}. Without {@code objects}, every file stays inline. */
    public RunWriter(Node node, @Nullable Supplier<ObjectWriter> objects, long expectedBytes, int sliceBits) {
        this.node = node;
        this.objects = objects;
        this.partitionBits = Math.min(
                sliceBits, Slice.bitsToSplit(expectedBytes, node.sizes().runFileBytes()));
    }

    /** Where the records of the current slice go. */
    public RunBuffer buffer() {
        return buffer;
    }

    public void endSlice(Slice slice) {
        if (slice.isLast() || KeyHash.partition(slice.lastHash() + 1, partitionBits) > partitions.size()) {
            RunBuffer.Partition files = node.compute(() -> buffer.take(partitionBits));
            partitions.add(new RunBuffer.Partition(saveIfLarge(files.inserts()), saveIfLarge(files.deletes())));
        }
    }

    public Run finish() {
        return buffer.toRun(partitions);
    }

    private FileRef saveIfLarge(FileRef file) {
        boolean small = file.rows() == 0
                || (long) file.length() << partitionBits <= node.sizes().inlineBytes();
        return small || objects == null ? file : objects.get().save(Address.Kind.RUN, file);
    }
}
