package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class QueriesTest {
    @Test
    void namesThatDifferInAnyByteAreOfDifferentQueriesWhateverWasThereBefore() {
        Queries queries = new Queries(Queries.Later.SUBMITTED, 0, 0, 0);
        for (int length = 100; length > 0; length--) {
            for (int place = 0; place < length; place++) {
                String one = "t/" + "a".repeat(length);
                String other = "t/" + "a".repeat(place) + "b" + "a".repeat(length - place - 1);
                queries.clear();

                assertThat(begin(queries, one, 0)).isTrue();
                assertThat(begin(queries, one, 40)).isFalse();
                assertThat(begin(queries, other, place)).isTrue();
                assertThat(begin(queries, other + "a", 40)).isTrue();

                assertThat(queries.table(0)).hasToString(one);
                assertThat(queries.table(1)).hasToString(other);
            }
        }
    }

    private static boolean begin(Queries queries, String name, int bytesBehind) {
        byte[] text = Arrays.copyOf(name.getBytes(UTF_8), name.length() + bytesBehind);
        Arrays.fill(text, name.length(), text.length, (byte) 'x');
        return queries.beginUnlessLast(text, 0, name.length(), 0);
    }
}
