package almanac.bench;

import static almanac.bench.Dataset.HOT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class NightsTest {
    private static final int ROWS = 20_003;

    @Test
    void eachNightChangesItsShareAllOverTheFile() {
        Dataset dataset = dataset(0.05, false);
        for (int night : new int[] {1, 2, 25}) {
            Map<String, String> before = byKey(lines(dataset, night - 1));
            List<String> lines = lines(dataset, night);
            Map<String, String> after = byKey(lines);

            assertThat(after).hasSize(ROWS);
            assertThat(after.keySet().stream()
                            .filter(key -> !before.containsKey(key))
                            .count())
                    .isBetween(60L, 140L);
            for (int quarter = 0; quarter < 4; quarter++) {
                assertThat(lines.subList(quarter * 5000, quarter * 5000 + 5000).stream()
                                .filter(line -> !line.equals(before.get(keyOf(line))))
                                .count())
                        .isBetween(190L, 310L);
            }
        }
    }

    @Test
    void withNoChangeTheFileIsTheSame() {
        assertThat(lines(dataset(0, false), 3)).isEqualTo(lines(dataset(0.05, false), 0));
    }

    @Test
    void aShuffledFileHasTheSameRowsAndNewNeighboursEachNight() {
        List<String> first = lines(dataset(0, true), 1);
        List<String> second = lines(dataset(0, true), 2);

        assertThat(byKey(lines(dataset(0.05, true), 2))).isEqualTo(byKey(lines(dataset(0.05, false), 2)));
        List<String> shared = neighbours(second);
        shared.retainAll(new HashSet<>(neighbours(first)));
        assertThat(shared).hasSizeLessThan(20);
    }

    private static Dataset dataset(double changed, boolean shuffled) {
        return new Dataset(
                5,
                "test",
                Dataset.Shape.oneTable(ROWS, RowText.of(RowStyle.DIGITS, 1)).with(new Nights(changed, shuffled, 25)));
    }

    private static List<String> lines(Dataset dataset, int night) {
        return new String(new CsvFile(dataset, HOT, night).bytes(), US_ASCII)
                .lines()
                .skip(1)
                .toList();
    }

    private static List<String> neighbours(List<String> lines) {
        List<String> pairs = new ArrayList<>();
        for (int line = 1; line < lines.size(); line++) {
            pairs.add(keyOf(lines.get(line - 1)) + keyOf(lines.get(line)));
        }
        return pairs;
    }

    private static Map<String, String> byKey(List<String> lines) {
        return lines.stream().collect(Collectors.toMap(NightsTest::keyOf, line -> line));
    }

    private static String keyOf(String line) {
        return line.substring(0, Row.KEY_BYTES);
    }
}
