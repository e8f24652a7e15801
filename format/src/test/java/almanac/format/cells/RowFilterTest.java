package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RowFilterTest {
    private static final Schema SCHEMA = new Schema(List.of("k", "v"), 0);

    @Test
    void findsJustTheCellsThatContainTheText() {
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            String text = anyText(random, random.nextInt(20));
            String cell = anyText(random, random.nextInt(60));
            assertThat(finds(text, cell)).as("%s in %s", text, cell).isEqualTo(cell.contains(text));
        }
    }

    /** The limit only ends a search that would compare trillions of characters. A linear one takes a few million steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void textThatAlmostMatchesEverywhereIsSearchedForInOnePass() {
        String text = "a".repeat(4 << 20) + "b";
        assertThat(finds(text, "a".repeat(8 << 20))).isFalse();
        assertThat(finds(text, "A".repeat(8 << 20) + "B")).isTrue();
    }

    private static boolean finds(String text, String cell) {
        return new RowFilter(SCHEMA, List.of(), text).matches("-".getBytes(UTF_8), Cells.encode(List.of(cell)));
    }

    private static String anyText(Random random, int length) {
        return random.ints(length, 0, 8).mapToObj(draw -> draw == 0 ? "b" : "a").collect(Collectors.joining());
    }
}
