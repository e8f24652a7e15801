package almanac.format.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Frames come back exactly, whichever form each column takes. */
class FramePackerTest {
    @Property(seed = "1", tries = 300)
    void anyRowsComeBackExactly(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 6) int columns,
            @ForAll @IntRange(min = 200, max = 9000) int rows) {
        SplittableRandom random = new SplittableRandom(seed);
        List<IntFunction<String>> kinds =
                Stream.generate(() -> anyColumn(random)).limit(columns).toList();
        int oddRow = random.nextInt(4 * rows);
        int oddColumns = random.nextInt(1, columns + 2);
        Encoder records = new Encoder();
        for (int row = 0; row < rows; row++) {
            Encoder cells = new Encoder();
            for (int column = 1; column < (row == oddRow ? oddColumns : columns); column++) {
                cells.bytes(kinds.get(column % columns).apply(row).getBytes(ISO_8859_1));
            }
            Records.write(kinds.getFirst().apply(row).getBytes(ISO_8859_1), cells.toBytes(), records);
        }

        assertThat(unpacked(packed(records))).isEqualTo(records.toBytes());
    }

    @Example
    void digitsAndRepeatedWordsTakeLittleMoreThanTheirInformation() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> teams = List.of("payments", "search", "observability", "infrastructure");
        Encoder records = new Encoder();
        for (int row = 0; row < 10_000; row++) {
            Records.write(
                    ("SKU-" + random.nextInt(10_000_000, 100_000_000)).getBytes(ISO_8859_1),
                    Cells.encode(List.of(teams.get(random.nextInt(4)))),
                    records);
        }

        assertThat(packed(records).length()).isLessThan(10_000 * (8 * 4 + 3) / 8);
    }

    private static IntFunction<String> anyColumn(SplittableRandom random) {
        int most = 1 << random.nextInt(8);
        String prefix = anyBytes(random, random.nextInt(most));
        List<String> few = Stream.generate(() -> prefix + anyBytes(random, random.nextInt(most)))
                .limit(1 << random.nextInt(11))
                .toList();
        return switch (random.nextInt(6)) {
            case 0 -> row -> prefix + row;
            case 1 -> _ -> Long.toString(random.nextLong(1L << most / 3));
            case 2 -> _ -> few.get(random.nextInt(few.size()));
            case 3 -> _ -> anyBytes(random, random.nextInt(most));
            case 4 -> _ -> "\0".repeat(random.nextInt(most));
            default -> _ -> random.nextInt(5000) == 0 ? anyBytes(random, most) : "";
        };
    }

    private static String anyBytes(SplittableRandom random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return new String(bytes, ISO_8859_1);
    }

    private static FileRef packed(Encoder records) {
        RowFile.Packer packer = new RowFile.Packer();
        for (Records at = Records.of(records); at.next(); ) {
            packer.add(at.array(), at.start(), at.end());
        }
        return RowFile.seal(List.of(packer.take()));
    }

    private static byte[] unpacked(FileRef file) {
        Encoder records = new Encoder();
        RowFile.read(file, file.inlineBytes(), frame -> records.raw(frame.array(), 0, frame.limit()));
        return records.toBytes();
    }
}
