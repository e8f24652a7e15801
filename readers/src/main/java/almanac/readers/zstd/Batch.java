package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.require;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Consecutive blocks of a frame, which are decoded together.
 *
 * @param checksum the frame's, if this ends one that has it
 */
record Batch(Frame frame, List<Block> blocks, boolean startsFrame, boolean endsFrame, int checksum) {
    /** Decoded, they take no more than an inflater's reservation. */
    static final int MOST_BLOCKS = 6;

    /** No optional field, and a window of one block. */
    private static final byte[] DESCRIPTORS = {0, 7 << 3};

    private static final byte[] EMPTY_LAST_BLOCK = {1, 0, 0};

    /** @param out has the length of what the blocks unzip to, and is still empty */
    record Decoded(List<Moves> moves, byte[] literals, int firstLiteral, byte[] out) {}

    /** @param places of each block, and of the one after them */
    record Placed(List<Sequences> sequences, List<Place> places) {
        static Placed at(Place first, List<Sequences> sequences) {
            List<Place> places = new ArrayList<>(List.of(first));
            sequences.forEach(block -> places.add(places.getLast().after(block)));
            return new Placed(sequences, places);
        }
    }

    /** On any thread. */
    List<Sequences> sequences() {
        return blocks.stream().map(Sequences::new).toList();
    }

    int zippedBytes() {
        return blocks.stream()
                .mapToInt(block -> block.end - block.literals.from())
                .sum();
    }

    /** On any thread. The library decodes the literals, from a frame that has them alone, after those that brought their tree. */
    Decoded decode(Placed placed) {
        List<Sequences> sequences = placed.sequences();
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
        byte[] literals = new byte[count + Long.BYTES];
        require(Zstd.decompressByteArray(literals, 0, literals.length, alone.array(), 0, alone.position()) == count);
        return new Decoded(
                IntStream.range(0, blocks.size())
                        .mapToObj(block ->
                                new Moves(sequences.get(block), placed.places().get(block)))
                        .toList(),
                literals,
                tree == null ? 0 : tree.count(),
                new byte[sequences.stream().mapToInt(block -> block.blockBytes).sum()]);
    }
}
