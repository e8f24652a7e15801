package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonTest {
    /** The groups of each pair add up alike in the hash of Jackson's table of names. */
    @Test
    void rowsAreReadWhateverColumnsEarlierRepliesHad() {
        for (int table = 0; table < 10; table++) {
            Map<String, String> row = IntStream.range(4096 + 400 * table, 4096 + 400 * (table + 1))
                    .mapToObj(Integer::toBinaryString)
                    .collect(Collectors.toMap(
                            bits -> "temperatures"
                                    + bits.replace("0", "_min_max").replace("1", "_max_min"),
                            bits -> bits + " °😀"));
            assertThat(Json.row(Json.parse(Json.bytes(row)))).contains(row);
        }
    }
}
