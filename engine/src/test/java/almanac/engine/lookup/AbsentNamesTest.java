package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AbsentNamesTest {
    @Test
    void nameWithTheHashOfAnAbsentOneIsNotAbsent() {
        String absent = "acme/imaiohiocneomchi";
        String existing = "acme/ongegoeedjlnlgka";
        Hasher64 hasher = Hashing.polymurHash2_0(/* tweak= */ 0, /* seed= */ 1);
        assertThat(hasher.hashBytesToLong(existing.getBytes(UTF_8)))
                .isEqualTo(hasher.hashBytesToLong(absent.getBytes(UTF_8)));
        AbsentNames names = new AbsentNames(8 << 10, 1);

        names.add(absent, 7);

        assertThat(names.numberOf(absent)).isEqualTo(7);
        assertThat(names.numberOf(existing)).isEqualTo(AbsentNames.NONE);
    }

    @Test
    void crowdedSetForgetsNamesButMakesNoneUp() {
        AbsentNames names = new AbsentNames(64 << 10, 1);
        for (int table = 0; table < 20_000; table++) {
            names.add("acme/" + table, table);
            assertThat(names.numberOf("acme/" + table)).isEqualTo(table);
        }
        IntStream.range(0, 10_000).forEach(half -> names.remove("acme/" + 2 * half));

        assertThat(IntStream.range(0, 200_000).filter(table -> names.numberOf("acme/" + table) != AbsentNames.NONE))
                .hasSizeBetween(400, 600)
                .allMatch(table -> table < 20_000 && table % 2 == 1);
    }
}
