package almanac.readers.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class SliceTest {
    @Test
    void lineBreaksOfEveryKindAreCountedWhereverTheyLie() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] alphabet = {'\r', '\n', 'a', '\n' + 1, '\r' - 1, 0, (byte) 0x8a, (byte) 0x8d};
        Pattern lineBreak = Pattern.compile("\r\n|\r|\n");
        for (int round = 0; round < 5000; round++) {
            byte[] bytes = new byte[random.nextInt(70)];
            for (int at = 0; at < bytes.length; at++) {
                bytes[at] = alphabet[random.nextInt(alphabet.length)];
            }
            int from = random.nextInt(bytes.length + 1);
            Slice slice = new Slice(bytes, from, random.nextInt(from, bytes.length + 1));

            assertThat(slice.lineBreaks())
                    .isEqualTo(lineBreak.matcher(slice.latin1()).results().count());
        }
    }
}
