package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CutsTest {
    private static final List<String> CELLS = List.of(
            "plain", "5\" disk", "\"two\nlines\"", "\"a \"\"quoted\"\"\nword\"", "\"\"", "\"ends,\"", "\"\n\n\"", "");

    @Test
    void cutFallsBetweenRowsWhereverTheWindowBegins() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            StringBuilder text = new StringBuilder();
            Set<Integer> rowStarts = new HashSet<>();
            for (int row = 0; row < 200; row++) {
                random.ints(3, 0, CELLS.size())
                        .forEach(cell -> text.append(CELLS.get(cell)).append(','));
                rowStarts.add(text.append(random.nextBoolean() ? "\n" : "\r\n").length());
            }
            byte[] file = text.toString().getBytes(UTF_8);
            for (int from = 0; from < file.length / 2; from++) {
                assertThat(rowStarts.contains(from + Cuts.rowIn(Arrays.copyOfRange(file, from, file.length))))
                        .as("seed %d, from %d", seed, from)
                        .isTrue();
            }
        }
    }

    @Test
    void textWithoutQuotesIsCutAtItsFirstLine() {
        assertThat(Cuts.rowIn("a,b\nc,d\n".getBytes(UTF_8))).isEqualTo(4);
        assertThat(Cuts.rowIn("a,b\rc,d\r".getBytes(UTF_8))).isEqualTo(-1);
    }
}
