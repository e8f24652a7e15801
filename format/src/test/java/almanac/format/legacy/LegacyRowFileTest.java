package almanac.format.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.bytes.Address;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.OpenRows;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.rows.Source;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A file that release 0.2.0 wrote, with three frames and every form of column. */
class LegacyRowFileTest {
    private static final int ROWS = 1500;
    private static final KeyHash HASH = new KeyHash(5);

    private final FileRef file;
    private final List<List<String>> sent = IntStream.range(0, ROWS)
            .mapToObj(row -> List.of(
                    "SKU-" + row * 7919,
                    List.of("payments", "search", "infrastructure").get(row % 3),
                    row == 1400 ? "long".repeat(50) : "note " + Integer.toString(row * row, 36) + " of the catalogue"))
            .toList();

    LegacyRowFileTest() throws IOException {
        try (InputStream in = getClass().getResourceAsStream("rows-0.2.0.bin")) {
            byte[] bytes = in.readAllBytes();
            file = new FileRef(
                    new Address.Inline(bytes), bytes.length, Words.getInt(bytes, bytes.length - 4), ROWS, 0, 75713);
        }
    }

    private byte[] upgraded() {
        Encoder bytes = new Encoder();
        RowFile.upgrade(file, file.inlineBytes(), HASH, (piece, length) -> bytes.raw(piece, 0, length));
        return bytes.toBytes();
    }

    @Test
    void isReadWholeAndByWindowsInTheOrderOfItsUpload() {
        assertThat(AnyRows.of(each -> RowFile.read(file, file.inlineBytes(), each)))
                .isEqualTo(sent);
        assertThat(AnyRows.byWindows(file, file.inlineBytes(), 0)).isEqualTo(sent);
    }

    @Test
    void everyNodeUpgradesItToTheSameBytes() {
        assertThat(upgraded()).isEqualTo(upgraded());
    }

    @Test
    void theNumbersThatItsRowsHadLeadToTheSameRowsOnceUpgraded() {
        OpenRows rows = new OpenRows(new RowSet(List.of(file)), HASH, List.of(Source.of(upgraded())));
        LongStream.Builder numbers = LongStream.builder();

        rows.renumber(0, row -> row % 7 == 0, numbers);

        assertThat(rows.keysOf(numbers.build().toArray()).stream().map(key -> new String(key, UTF_8)))
                .isEqualTo(IntStream.range(0, ROWS)
                        .filter(row -> row % 7 == 0)
                        .mapToObj(row -> sent.get(row).getFirst())
                        .toList());
        assertThat(Set.copyOf(AnyRows.of(each -> rows.forEachBatch(0, each)))).isEqualTo(Set.copyOf(sent));
    }
}
