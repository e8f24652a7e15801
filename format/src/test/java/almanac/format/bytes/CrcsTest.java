package almanac.format.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrcsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 805_760, 4_999_999, 5_000_000})
    void piecesSumToWhatTheWholeDoes(int cut) {
        byte[] whole = new byte[5_000_000];
        new Random(cut).nextBytes(whole);
        byte[] rest = Arrays.copyOfRange(whole, cut, whole.length);
        assertThat(Crcs.joined(Crcs.of(whole, cut), Crcs.of(rest, rest.length), rest.length))
                .isEqualTo(Crcs.of(whole, whole.length));
    }
}
