package almanac.format.cells;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class DecimalTest {
    private static final Pattern NUMBER = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");

    @Test
    void readsAndComparesAsBigDecimalDoes() {
        Random random = new Random(1);
        List<String> numbers = new ArrayList<>();
        for (int tries = 0; tries < 20_000; tries++) {
            String text = random.ints(random.nextInt(8), 0, 13)
                    .mapToObj(at -> "00001159.-+eE".substring(at, at + 1))
                    .collect(Collectors.joining());
            Decimal read = Decimal.of(text);
            assertThat(read != null).as(text).isEqualTo(NUMBER.matcher(text).matches());
            if (read != null) {
                assertThat(read.isInteger()).as(text).isEqualTo(text.matches("[+-]?\\d+"));
                numbers.add(text);
            }
        }
        numbers.sort(Comparator.comparing(BigDecimal::new));
        for (int at = 1; at < numbers.size(); at++) {
            assertOrder(numbers.get(at - 1), numbers.get(at));
            assertOrder(numbers.get(at), numbers.get(random.nextInt(at)));
        }
    }

    @Test
    void seesShortUnsignedNumbersWhateverFollowsThem() {
        Random random = new Random(2);
        for (int tries = 0; tries < 50_000; tries++) {
            byte[] bytes = new byte[20];
            for (int at = 0; at < bytes.length; at++) {
                int kind = random.nextInt(16);
                bytes[at] = (byte) (kind == 0 ? random.nextInt() : kind == 1 ? '.' : '0' + random.nextInt(10));
            }
            int length = random.nextInt(19);
            String text = new String(bytes, 1, length, ISO_8859_1);
            assertThat(Decimal.isShortAndUnsigned(bytes, 1, 1 + length, 0)).isEqualTo(text.matches("[0-9]{1,16}"));
            assertThat(Decimal.isShortAndUnsigned(bytes, 1, 1 + length, 1))
                    .isEqualTo(
                            text.matches("[0-9.]{1,16}") && NUMBER.matcher(text).matches());
        }
    }

    @Test
    void losesNoDigitAndSurvivesAnyExponent() {
        assertOrder("9007199254740993", "9007199254740992");
        assertOrder("0.1000000000000000000000000000001", "0.1");
        assertThat(Decimal.of("1e" + "9".repeat(40)).against(Decimal.of("1e999999999")))
                .isPositive();
        assertThat(Decimal.of("1e-" + "9".repeat(40)).against(Decimal.of("0"))).isPositive();
    }

    private static void assertOrder(String left, String right) {
        assertThat(Integer.signum(Decimal.of(left).against(Decimal.of(right))))
                .as("%s against %s", left, right)
                .isEqualTo(new BigDecimal(left).compareTo(new BigDecimal(right)));
    }
}
