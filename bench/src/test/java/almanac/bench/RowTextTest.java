package almanac.bench;

import static almanac.bench.Dataset.HOT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(RowStyle.class)
class RowTextTest {
    private static final int ROWS = 100_000;

    private final Dataset dataset;
    private final CsvFile file;

    RowTextTest(RowStyle style) {
        dataset = new Dataset(7, "test", Dataset.Shape.oneTable(ROWS, RowText.of(style, 1)));
        file = new CsvFile(dataset, HOT, 0);
    }

    @Test
    void cellsComeBackAsTheirRowUnlessOneIsChanged() {
        for (int key = 0; key < 2000; key++) {
            List<String> cells = new ArrayList<>(file.cells(key));
            assertThat(parse(key, cells)).isEqualTo(dataset.fileRow(HOT, key, 0));
            cells.set(key % cells.size(), cells.get(key % cells.size()) + "x");
            assertThat(parse(key, cells)).isEqualTo(Row.GARBLED);
        }
    }

    @Test
    void keysDiffer() {
        assertThat(IntStream.range(0, ROWS)
                        .mapToObj(key -> dataset.key(HOT, key))
                        .distinct()
                        .count())
                .isEqualTo(ROWS);
    }

    @Test
    void threadsWriteTheFileInOrder(@TempDir Path folder) throws Exception {
        file.write(folder.resolve("rows.csv"), 3);
        assertThat(folder.resolve("rows.csv")).hasBinaryContent(file.bytes());
    }

    private long parse(int key, List<String> cells) {
        RowText.Parser parser = new RowText.Parser();
        parser.start(dataset, HOT, key);
        cells.forEach(cell -> parser.cell(cell.getBytes(US_ASCII), 0, cell.length()));
        return parser.finish();
    }
}
