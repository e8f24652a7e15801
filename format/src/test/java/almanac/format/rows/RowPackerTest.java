package almanac.format.rows;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.bytes.Spares;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Chunk;
import almanac.format.codec.Learner;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowPackerTest {
    @Test
    void lookingAheadChangesNoByteOfAFile() {
        for (int seed = 0; seed < 10; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            RowPacker plain = packer();
            RowPacker ahead = packer();
            for (int chunks = 0; chunks < 6; chunks++) {
                // The rows change their look half-way, so the codec is learnt again.
                Chunk chunk = chunk(random, chunks < 3 ? "a" : "quite another ", random.nextInt(1, 20_000));
                for (int rows = 0; rows < chunk.rows(); rows += random.nextInt(1, 2000)) {
                    ahead.lookAhead(new Chunk(chunk.text(), chunk.bounds(), chunk.fields(), rows));
                }
                ahead.add(chunk);
                plain.add(chunk);
            }

            assertThat(bytesOf(ahead.take())).as("seed %d", seed).isEqualTo(bytesOf(plain.take()));
        }
    }

    @Test
    void rowsThatWereOnlyLookedAtDoNotReachTheNextPacker() {
        SplittableRandom random = new SplittableRandom(1);
        Chunk own = chunk(random, "own", 3000);
        RowPacker alone = packer();
        alone.add(own);
        byte[] expected = bytesOf(alone.take());

        RowPacker earlier = packer();
        earlier.add(chunk(random, "another's", 3000));
        earlier.lookAhead(chunk(random, "another's", 2500));
        var _ = earlier.take();
        RowPacker next = packer();
        next.add(own);

        assertThat(bytesOf(next.take())).isEqualTo(expected);
    }

    @Test
    void nothingOfASpareArrayReachesAFile() {
        for (int rows : List.of(1, 7, 100, 5000)) {
            Chunk chunk = chunk(new SplittableRandom(rows), "a", rows);
            RowPacker first = packer();
            first.add(chunk);
            RowFile.Frames frames = first.take();
            byte[] expected = bytesOf(frames);
            byte[] spare = new byte[Spares.lengthFor(frames.packedBytes())];
            Arrays.fill(spare, (byte) 'x');
            Spares.give(spare);

            RowPacker second = packer();
            second.add(chunk);
            RowFile.Frames again = second.take();

            assertThat(again.frames().getFirst().blocks()).isSameAs(spare);
            assertThat(bytesOf(again)).isEqualTo(expected);
        }
    }

    private static RowPacker packer() {
        return new Packing(new KeyHash(1), new Learner(0)).packer();
    }

    private static byte[] bytesOf(RowFile.Frames frames) {
        return RowFile.seal(List.of(frames)).inlineBytes();
    }

    private static Chunk chunk(SplittableRandom random, String start, int rows) {
        return AnyRows.chunk(IntStream.range(0, rows)
                .mapToObj(_ -> List.of(
                        start + random.nextInt(1_000_000),
                        start + random.nextInt(20),
                        random.nextInt(50) == 0 ? "an odd cell " + random.nextLong() : ""))
                .toList());
    }
}
