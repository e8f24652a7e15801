package almanac.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyPartTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1f8b080000000000000303000000000000000000",
                "1f8b08080102030400036100" + "03000000000000000000",
                "1f8b08000000000000ff" + "000000ffff010000ffff0000000000000000",
                "28b52ffd2000010000",
                "28b52ffd240001000099e9d851",
                "28b52ffd0058010000"
            })
    void onlyTheWholeFileWithNothingAfterItIsEmpty(String whole) {
        String twice = whole + whole;
        for (int digits = 0; digits <= twice.length(); digits += 2) {
            String start = twice.substring(0, digits);
            assertThat(EmptyPart.is(HexFormat.of().parseHex(start))).as(start).isEqualTo(start.equals(whole));
        }
    }
}
