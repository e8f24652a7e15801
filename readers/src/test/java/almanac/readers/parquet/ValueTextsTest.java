package almanac.readers.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;

class ValueTextsTest {
    @Test
    void negativeTimeHasOneSign() {
        assertThat(text(row -> ValueTexts.clock(row, -1_500_000, 1_000_000, false)))
                .isEqualTo("-00:00:01.5");
        assertThat(text(row -> ValueTexts.clock(row, -500, 1000, false))).isEqualTo("-00:00:00.5");
    }

    @Test
    void oldTimestampWithNegativeNanosecondsIsOfTheDayBefore() {
        ValuesReader values = new ValuesReader() {
            @Override
            public Binary readBytes() {
                return Binary.fromConstantByteArray(ByteBuffer.allocate(12)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(-1_000_000_000)
                        .putInt(2_440_588)
                        .array());
            }

            @Override
            public void skip() {}
        };
        ValueText int96 = requireNonNull(ValueTexts.of(new SchemaElement("at").setType(Type.INT96)));

        assertThat(text(row -> int96.append(values, row))).isEqualTo("1969-12-31 23:59:59");
    }

    @Test
    void numbersAndTimesAreSpelledAsTheLibrarySpellsThem() {
        SplittableRandom random = new SplittableRandom(1);
        for (int turn = 0; turn < 50_000; turn++) {
            long round = (long) Math.pow(10, random.nextInt(19));
            long any = random.nextLong() >> random.nextInt(64);
            long number = List.of(any, any, any / round * round, round - 1, Long.MIN_VALUE - turn % 2)
                    .get(turn % 5);
            int scale = random.nextInt(turn % 2 == 0 ? 8 : 22);
            BigDecimal decimal = BigDecimal.valueOf(number, scale);
            double real = turn % 7 == 0 ? Math.nextUp(decimal.doubleValue()) : -decimal.doubleValue();
            LocalDate day = LocalDate.ofEpochDay(random.nextInt(-700_000, 2_900_000));
            LocalTime time = LocalTime.MIDNIGHT.plusNanos(number);

            assertThat(text(row -> Digits.whole(row, number))).isEqualTo(Long.toString(number));
            assertThat(text(row -> ValueTexts.appendDecimal(row, number, scale)))
                    .isEqualTo(decimal.toPlainString());
            assertThat(text(row -> ValueTexts.appendDouble(row, real)))
                    .isEqualTo(ValueTexts.real(Double.toString(real)));
            assertThat(text(row -> ValueTexts.moment(row, day.toEpochDay(), time.toNanoOfDay(), 1_000_000_000, true)))
                    .isEqualTo(day + " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + "+00");
        }
    }

    private static String text(Consumer<Spelling> value) {
        Spelling spelling = new Spelling();
        value.accept(spelling);
        return new String(spelling.text.bytes, 0, spelling.text.size, UTF_8);
    }
}
