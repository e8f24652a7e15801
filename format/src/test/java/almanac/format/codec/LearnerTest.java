package almanac.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the codec learns pays off. That it loses nothing is in {@code RowSetTest}. */
class LearnerTest {
    private static final KeyHash HASH = new KeyHash(1);

    private final SplittableRandom random = new SplittableRandom(1);

    private double bytesOfARow(Learner learner, int rows, IntFunction<List<String>> row) {
        Chunk chunk = AnyRows.chunk(IntStream.range(0, rows).mapToObj(row).toList());
        return (double) new ChunkPacker().pack(chunk, HASH, learner).stripes().bytes() / rows;
    }

    private double bytesOfARow(IntFunction<List<String>> row) {
        return bytesOfARow(new Learner(0), 10_000, row);
    }

    @Test
    void digitsAndRepeatedWordsTakeLittleMoreThanTheirInformation() {
        List<String> teams = List.of("payments", "search", "observability", "infrastructure");

        assertThat(bytesOfARow(
                        _ -> List.of("SKU-" + random.nextInt(10_000_000, 100_000_000), teams.get(random.nextInt(4)))))
                .isEqualTo(5);
    }

    @Test
    void aUuidTakesItsBitsAndItsRepetitionOneMore() {
        assertThat(bytesOfARow(_ -> Collections.nCopies(2, AnyRows.cell(random, 2, ""))))
                .isEqualTo(17);
    }

    @Test
    void filesWithTheSameWordsGetTheSameCodecHoweverOftenEachComes() {
        List<String> teams = List.of("payments", "search", "observability", "infrastructure");
        List<byte[]> codecs = IntStream.range(0, teams.size())
                .mapToObj(commonest -> AnyRows.chunk(IntStream.range(0, 10_000)
                        .mapToObj(row -> List.of(
                                "key" + (10_000 + row), teams.get(row % 2 == 0 ? commonest : random.nextInt(4))))
                        .toList()))
                .map(chunk -> Codecs.toBytes(new Learner(0).codecFor(chunk)))
                .toList();

        assertThat(codecs).allSatisfy(codec -> assertThat(codec).isEqualTo(codecs.getFirst()));
    }

    @Test
    void textTakesLessThanHalf() {
        assertThat(bytesOfARow(row -> List.of("https://www.example.com/" + "deep/".repeat(row % 20) + row)))
                .isLessThan(25);
    }

    @Test
    void aSmallFileIsNotWorthLearning() {
        assertThat(bytesOfARow(new Learner(), 1000, row -> List.of(Integer.toString(10_000_000 + row))))
                .isGreaterThan(8);
    }

    @Test
    void mostlyEmptyColumnsTakeABitEach() {
        assertThat(bytesOfARow(row -> IntStream.range(0, 64)
                        .mapToObj(field -> field == 0 ? "k" : (row + field) % 64 == 0 ? "c" + row % 100 : "")
                        .toList()))
                .isLessThan(9 + 5);
    }

    @Test
    void idsAndTagsThatCountUpDoNotUseUpTheLessons() {
        Learner learner = new Learner(0);
        double[] bytes = IntStream.range(100, 160)
                .mapToDouble(chunk -> bytesOfARow(
                        learner, 20_000, row -> List.of(chunk + Integer.toString(100_000 + row), "batch-" + chunk)))
                .toArray();

        assertThat(bytes[59]).isLessThanOrEqualTo(7);
    }

    @Test
    void keepsUpWithRowsThatChangeTheirShape() {
        Learner learner = new Learner(0);
        for (int kind : new int[] {0, 3, 1, 5, 2, 8, 0}) {
            IntFunction<List<String>> rows =
                    row -> List.of(Integer.toString(100_000 + row), AnyRows.cell(random, kind, ""));
            double[] bytes = DoubleStream.generate(() -> bytesOfARow(learner, 20_000, rows))
                    .limit(4)
                    .toArray();

            assertThat(bytes[3]).as("cells of kind %d", kind).isLessThan(1.3 * bytesOfARow(rows));
        }
    }

    @Test
    void aFileThatAlwaysHasNewWordsGetsCodecsOfBoundedSize() {
        Learner learner = new Learner(0);
        List<Codec> codecs = new ArrayList<>();
        for (int chunk = 0; chunk < 60; chunk++) {
            List<String> words = Stream.generate(() -> AnyRows.bytes(random, 120, 250))
                    .limit(400)
                    .toList();
            Chunk rows = AnyRows.chunk(IntStream.range(0, 2400)
                    .mapToObj(row -> List.of("k" + row, words.get(row % 400)))
                    .toList());
            codecs.add(new ChunkPacker().pack(rows, HASH, learner).codec());
            codecs.add(new ChunkPacker().pack(rows, HASH, learner).codec());
        }
        Encoder stored = new Encoder();
        Codecs.encode(codecs, stored);

        assertThat(stored.size()).isBetween(500_000, 20 * 66_000);
    }
}
