package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.cells.InertCells;
import almanac.format.cells.Schema;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class InertCellsTest {
    @Test
    void formulaBehindWhatASpreadsheetSkipsOrSplitsAtIsMarkedAsText() {
        assertThat(InertCells.of("see =1+1 there", false)).isEqualTo("see '=1+1 there");
        assertThat(InertCells.of("\0=1+1", false)).isEqualTo("\0'=1+1");
        assertThat(InertCells.of("x;=1+1;y", false)).isEqualTo("x;'=1+1;y");
        assertThat(InertCells.of("x\n\" @a\t-1", false)).isEqualTo("x\n\" '@a\t'-1");
    }

    @Test
    void harmlessTextStaysAsItIs() {
        for (String cell : List.of("", "-1.5", "+3e-2", "a = b - c", "40.7,-74.0", "me@example.com", "a;b")) {
            assertThat(InertCells.of(cell, false)).isEqualTo(cell);
        }
    }

    @Test
    void addedApostrophesCanBeToldFromACellsOwn() {
        assertThat(InertCells.of("5'-0\" or '-'", false)).isEqualTo("5'-0\" or ''-'");
        Random random = new Random(2);
        String alphabet = "=-＠;,\n\"''' \u00a0aé1";
        for (int round = 0; round < 20_000; round++) {
            String cell = random.ints(random.nextInt(8), 0, alphabet.length())
                    .mapToObj(at -> alphabet.substring(at, at + 1))
                    .collect(Collectors.joining());
            String inert = InertCells.of(cell, random.nextBoolean());
            assertThat(inert.replaceAll("(?<![A-Za-z0-9'])'(?='*[-=＠])", "")).isEqualTo(cell);
        }
    }

    @Test
    void noOtherSeparatorFindsAFormulaInALine() {
        Random random = new Random(1);
        String alphabet = "=+-@;,|\t\r\n\"' \0a1";
        for (int round = 0; round < 20_000; round++) {
            List<String> cells = random.ints(2, 1, 6)
                    .mapToObj(length -> random.ints(length, 0, alphabet.length())
                            .mapToObj(at -> alphabet.substring(at, at + 1))
                            .collect(Collectors.joining()))
                    .toList();
            List<String> inert = List.of(InertCells.of(cells.get(0), true), InertCells.of(cells.get(1), false));
            String line = new String(CsvExport.header(new Schema(inert, 0)), UTF_8);
            assertThat(line).doesNotContainPattern("(^|[;|\t\r\n])[\0\" ]*[-=+@]");
            assertThat(line).doesNotContainPattern(" [\0\"]*[-=+@](?! |1+\"\n$)");
        }
    }
}
