package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StrictJsonTest {
    @Test
    void characterIsReadWhereverABufferEndsAndRefusedIfItIsCut() {
        IntStream.concat(IntStream.range(0, 40), IntStream.range(8180, 8200)).forEach(letters -> {
            String text = "a".repeat(letters) + "😀";
            byte[] body = ('"' + text + '"').getBytes(UTF_8);

            assertThat(StrictJson.parse(body)).isEqualTo(text);
            assertThatThrownBy(() -> StrictJson.parse(Arrays.copyOf(body, body.length - 2)))
                    .hasMessageContaining("UTF-8");
        });
    }

    @Test
    void emptyBodyHasNoValue() {
        assertThat(StrictJson.parse(new byte[0])).isNull();
        assertThat(StrictJson.parse("\uFEFF".getBytes(UTF_8))).isNull();
    }
}
