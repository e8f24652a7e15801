package almanac.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodersTest {
    private static final byte[] BYTES = {'a', 0, 'b', -1, 1, (byte) 0xe1, 'q', ' '};

    @Test
    void aDictionaryFindsEachOfItsCellsAndNoOther() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int longest = List.of(3, 8, 9, 16, 17, 127).get(seed % 6);
            List<ByteBuffer> entries = Stream.generate(() -> ByteBuffer.wrap(cell(random, longest, 2)))
                    .limit(seed % 20 == 0 ? 4095 : 1 + random.nextInt(300))
                    .distinct()
                    .toList();
            List<byte[]> cells = IntStream.range(0, 300)
                    .mapToObj(row -> {
                        byte[] entry =
                                entries.get(random.nextInt(entries.size())).array();
                        return row % 3 == 0
                                ? cell(random, longest + 1, 2)
                                : Arrays.copyOf(
                                        entry,
                                        entry.length + List.of(0, 0, 0, 1, 256).get(row % 5));
                    })
                    .toList();
            Batch batch = batchOf(cells);

            new Dictionary(entries.stream().map(ByteBuffer::array).toList()).pack(batch, 0);

            assertThat(Arrays.copyOf(batch.codes, cells.size()))
                    .as("seed %d", seed)
                    .isEqualTo(cells.stream()
                            .mapToLong(cell -> entries.indexOf(ByteBuffer.wrap(cell)) + 1L)
                            .toArray());
        }
    }

    @Test
    void anyBytesComeBackFromAnySymbols() {
        TextCoder coder = new TextCoder();
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int known = 1 + seed % BYTES.length;
            Symbols symbols = SymbolLearner.learn(
                    Stream.generate(() -> cell(random, 40, known)).limit(100).toList());
            int longest = seed % 10 == 0 ? 100_000 : 1 << random.nextInt(10);
            List<byte[]> cells = Stream.generate(() -> cell(random, longest, 1 + random.nextInt(BYTES.length)))
                    .limit(1 + random.nextInt(seed % 2 == 0 ? 6 : Batch.MAX_ROWS))
                    .toList();
            Batch batch = batchOf(cells);
            Buffer codes = new Buffer(0);

            coder.code(batch, IntStream.range(0, batch.rows).toArray(), batch.rows, symbols.matcher(), codes);

            for (int row = 0; row < batch.rows; row++) {
                int length = cells.get(row).length;
                byte[] out = new byte[length + Long.BYTES];
                assertThat(symbols.unpack(codes.bytes, coder.codeStarts[row], out, 0, length))
                        .isEqualTo(coder.codeEnds[row]);
                assertThat(Arrays.copyOf(out, length)).isEqualTo(cells.get(row));
            }
        }
    }

    private static Batch batchOf(List<byte[]> cells) {
        ChunkBuffer rows = new ChunkBuffer();
        cells.forEach(cell -> rows.add(cell, new byte[0]));
        Batch batch = new Batch(rows.chunk(), Codec.plain(1));
        batch.moveTo(0);
        batch.take(0);
        return batch;
    }

    private static byte[] cell(Random random, int longest, int kinds) {
        byte[] cell = new byte[random.nextInt(longest + 1)];
        for (int at = 0; at < cell.length; at++) {
            cell[at] = BYTES[random.nextInt(kinds)];
        }
        return cell;
    }
}
