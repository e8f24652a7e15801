package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.copy.Shape;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Cells;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowJsonTest {
    /** Those that need an escape, their neighbours, and some that take several bytes. */
    private static final int[] RARE =
            "\"\\\0\n\u001f !#[]\u007fÜ¢€😀".codePoints().toArray();

    @Test
    void everyCellReadsBackWhereverItsOddCharactersLie() {
        Random random = new Random(1);
        Schema schema = new Schema(List.of("a", "id", "b"), 1);
        Shape shape = new Shape(schema);
        for (int round = 0; round < 5000; round++) {
            String key = text(random, 20);
            List<String> cells = List.of(text(random, 200), text(random, 20));
            byte[] stored = Cells.encode(cells);
            Encoder out = new Encoder(0);

            RowJson.write(
                    out,
                    shape,
                    Keys.of(List.of(key)),
                    new Rows(Arrays.copyOf(stored, stored.length + round % 32), new long[] {Span.of(0, stored.length)}),
                    0);

            assertThat(StrictJson.parse(out.toBytes())).isEqualTo(schema.named(key, cells));
        }
    }

    @Test
    void namesOfAnyLengthReadBackWhereverTheKeyIs() {
        for (int length = 1; length < 140; length++) {
            Schema schema = new Schema(List.of("a".repeat(length), "é".repeat(length / 2 + 1), "c"), length % 3);
            List<String> cells = List.of("x".repeat(length), "y");
            byte[] stored = Cells.encode(cells);
            Rows rows = new Rows(Arrays.copyOf(stored, stored.length + 16), new long[] {Span.of(0, stored.length)});
            Encoder out = new Encoder(0);

            RowJson.write(
                    out, new Shape(schema), new Keys(Arrays.copyOf(new byte[] {'k'}, 17), new int[] {1}), rows, 0);

            assertThat(StrictJson.parse(out.toBytes())).isEqualTo(schema.named("k", cells));
        }
    }

    private static String text(Random random, int longest) {
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(longest); left > 0; left--) {
            text.appendCodePoint(
                    random.nextInt(12) == 0 ? RARE[random.nextInt(RARE.length)] : 'a' + random.nextInt(26));
        }
        return text.toString();
    }
}
