package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.require;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Stream;

/**
 * Consecutive blocks of a frame, which are decoded as one task.
 *
 * @param checksum the frame's, if this ends one that has it
 */
record Batch(Frame frame, List<Block> blocks, boolean startsFrame, boolean endsFrame, int checksum) {
    /** Decoded, they take no more than an inflater's reservation. */
    static final int MOST_BLOCKS = 8;

    /** No optional field, and a window of one block. */
    private static final byte[] DESCRIPTORS = {0, 7 << 3};

    private static final byte[] EMPTY_LAST_BLOCK = {1, 0, 0};

    /** @param out has the length of what the blocks unzip to, and is still empty */
    record Decoded(List<Sequences> sequences, byte[] literals, int firstLiteral, byte[] out) {}

    int zippedBytes() {
        return blocks.stream()
                .mapToInt(block -> block.end - block.literals.from())
                .sum();
    }

    /** On any thread. The library decodes the literals, from a frame that has them alone, after those that brought their tree. */
    Decoded decode() {
        List<Sequences> sequences = blocks.stream().map(Sequences::new).toList();
        Block.Literals tree = blocks.getFirst().earlierTree;
        List<Block.Literals> all = Stream.concat(
                        Stream.ofNullable(tree), blocks.stream().map(block -> block.literals))
                .toList();
        ByteBuffer alone = ByteBuffer.allocate(16
                        + all.stream()
                                .mapToInt(some -> Block.HEADER_BYTES + some.length() + 1)
                                .sum())
                .order(ByteOrder.LITTLE_ENDIAN);
        alone.putInt(Frame.MAGIC).put(DESCRIPTORS);
        all.forEach(some -> some.writeTo(alone));
        alone.put(EMPTY_LAST_BLOCK);
        int count = all.stream().mapToInt(Block.Literals::count).sum();
        byte[] literals = new byte[count + Window.SLACK_BYTES];
        require(Zstd.decompressByteArray(literals, 0, literals.length, alone.array(), 0, alone.position()) == count);
        return new Decoded(
                sequences,
                literals,
                tree == null ? 0 : tree.count(),
                new byte[sequences.stream().mapToInt(block -> block.blockBytes).sum()]);
    }
}
