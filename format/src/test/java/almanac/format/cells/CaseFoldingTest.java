package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Encoder;
import org.junit.jupiter.api.Test;

class CaseFoldingTest {
    @Test
    void letterFoldsAlikeAtEachPlaceOfALongText() {
        for (int letter = 0; letter < 0x2200; letter++) {
            String alone = Character.toString(letter);
            for (int place = 0; place < 10; place++) {
                assertThat(fold("@Z".repeat(5).substring(place) + alone + "[A`z{QRSTU"))
                        .isEqualTo("@z".repeat(5).substring(place) + fold(alone) + "[a`z{qrstu");
            }
        }
    }

    @Test
    void lettersOfEachLengthFoldSideBySide() {
        assertThat(fold("ÄßẞK𐐀Ж字İ x Σς")).isEqualTo("ässssk𐐨ж字i\u0307 x σσ");
    }

    private static String fold(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        Encoder out = new Encoder().raw(bytes, 0, bytes.length);
        CaseFolding.fold(out, 0);
        return new String(out.toBytes(), UTF_8);
    }
}
