package almanac.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AbsentNamesTest {
    @Test
    void crowdedSetForgetsNamesButMakesNoneUp() {
        AbsentNames names = new AbsentNames(8 << 10, 1);
        for (int table = 0; table < 20_000; table++) {
            names.add("acme/" + table);
            assertThat(names.contains("acme/" + table)).isTrue();
        }
        IntStream.range(0, 10_000).forEach(half -> names.remove("acme/" + 2 * half));

        assertThat(IntStream.range(0, 200_000).filter(table -> names.contains("acme/" + table)))
                .hasSizeBetween(400, 600)
                .allMatch(table -> table < 20_000 && table % 2 == 1);
    }
}
