package almanac.engine.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.snapshot.Standing;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CborTest {
    private record Row(Map<String, String> cells) {}

    /** Jackson's table of names only adds up the groups of four bytes after the twelfth. */
    @Test
    void linesOfMergesAreSentOnlyOnceThereAreAny() {
        Standing lined = Standing.NONE.on(5, 4).dropped(0.5, 4);

        assertThat(new String(Cbor.encode(Standing.NONE), ISO_8859_1)).doesNotContain("lines");
        assertThat(Cbor.decode(Cbor.encode(lined), 0, Standing.class)).isEqualTo(lined);
    }

    @Test
    void noTenantsColumnNamesKeepAnothersFromBeingRead() {
        for (int tenant = 0; tenant < 10; tenant++) {
            assertReadBack(new Row(IntStream.range(400 * tenant, 400 * (tenant + 1))
                    .mapToObj(number -> "availability"
                            + Integer.toBinaryString(4096 + number)
                                    .replace("0", "_ams_fra")
                                    .replace("1", "_fra_ams"))
                    .collect(Collectors.toMap(name -> name, name -> name))));
        }
    }

    @Test
    void namesOfAnyLengthAndScriptAreReadAsWritten() {
        for (String letter : new String[] {"a", "\0", "é", "名", "😀"}) {
            assertReadBack(new Row(IntStream.range(0, 300)
                    .mapToObj(letter::repeat)
                    .collect(Collectors.toMap(name -> name, name -> name))));
        }
    }

    private record Later(Map<String, String> cells, long guard) {}

    private record Holder(List<Object> rows) {}

    private record OfRows(List<Row> rows) {}

    @Test
    void fieldOfALaterReleaseIsRefusedAtAnyDepth() {
        Later later = new Later(Map.of(), 7);

        assertThatThrownBy(() -> Cbor.decode(Cbor.encode(later), 0, Row.class)).hasMessageContaining("guard");
        assertThatThrownBy(() -> Cbor.decode(Cbor.encode(new Holder(List.of(later))), 0, OfRows.class))
                .hasMessageContaining("guard");
    }

    @Test
    void recordFromBeforeLevelsOpensWithoutTheFieldsThatWereGivenUp() {
        byte[] stored = Cbor.encode(new Holder(List.of(new Later(Map.of("k", "v"), 7))));
        stored[0] = 1;

        assertThat(Cbor.decode(stored, 0, OfRows.class).rows()).containsExactly(new Row(Map.of("k", "v")));
    }

    private static void assertReadBack(Row row) {
        assertThat(Cbor.decode(Cbor.encode(row), 0, Row.class)).isEqualTo(row);
    }
}
