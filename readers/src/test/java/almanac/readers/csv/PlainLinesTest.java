package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Encoding.Compression;
import almanac.engine.port.RowParser.Dialect;
import almanac.format.cells.Schema;
import almanac.format.codec.Chunk;
import almanac.format.codec.ChunkBuffer;
import almanac.readers.options.CsvOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainLinesTest {
    private static final List<String> IN_CELLS =
            List.of("a", "k", "s", "0", "é", "longer than two words", " ", "\"", "\1");
    private static final List<String> ODD = List.of(
            "\"",
            "\"\"",
            ",",
            "\t",
            "\r",
            "\n",
            "\r\n",
            "\0",
            "\n\uFEFF",
            "\nk,a,b\n",
            "\n,,\n",
            "\n ",
            "k".repeat(2040),
            "x".repeat(40_000));

    private int shortcuts;

    /** Without the option, most texts end early, at a padded key, so it takes more of them. */
    @ParameterizedTest
    @CsvSource({"trim, false, 4500", "skip_lines, 0, 12000"})
    void theShortcutChangesNoRowLineOrError(String option, String value, int seeds) {
        for (int seed = 0; seed < seeds; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            String separator = seed % 5 == 0 ? "\t" : ",";
            Dialect dialect = CsvOptions.dialect(Map.of(option, value), Compression.NONE);
            byte[] top = "k,a,b\n1,2,3\n".replace(",", separator).getBytes(UTF_8);
            Header header = new HeaderSearch(dialect, 1).add(Slice.of(top), true);
            Schema schema = new Schema(seed % 4 == 0 ? List.of("b", "a", "k") : header.names(), seed % 7 / 5);
            RowReader.Columns columns = new RowReader.Columns(header, Places.of(header.names(), schema));
            byte[] text = lines(
                            random, seed % 19 == 0 ? 2000 : 30, columns.places().key()[0])
                    .replace(",", separator)
                    .getBytes(UTF_8);

            assertThat(read(columns, text, true)).as("seed %d", seed).isEqualTo(read(columns, text, false));
        }
        assertThat(shortcuts).isGreaterThan(100_000);
    }

    private List<Object> read(RowReader.Columns columns, byte[] text, boolean takesShortcut) {
        RowReader reader =
                new RowReader(columns, Arrays.copyOf(text, text.length + RowReader.PADDING_BYTES), text.length);
        ChunkBuffer rows = new ChunkBuffer();
        List<Object> seen = new ArrayList<>();
        try {
            while (reader.next()) {
                reader.addTo(rows);
                if (takesShortcut) {
                    shortcuts -= rows.rows();
                    reader.addPlain(rows);
                    shortcuts += rows.rows();
                }
            }
        } catch (CsvFault fault) {
            seen.add(fault.locate(1, 1).problem());
        }
        seen.add(reader.lines());
        Chunk chunk = rows.chunk();
        for (int cell = 0; cell < 3 * chunk.rows(); cell++) {
            seen.add(new String(chunk.field(cell / 3, cell % 3), UTF_8));
        }
        return seen;
    }

    private static String lines(SplittableRandom random, int count, int key) {
        StringBuilder text = new StringBuilder();
        // Every third text is fit for UnquotedLines, but for the odd things that are put in below.
        boolean isUnquoted = random.nextInt(3) == 0;
        double quoting = isUnquoted ? 0 : random.nextDouble();
        double returns = isUnquoted ? random.nextInt(2) : 0.5;
        int atomKinds = IN_CELLS.size() - (isUnquoted ? 2 : 0);
        for (int cell = 0; cell < 3 * count; cell++) {
            boolean isQuoted = random.nextDouble() < quoting;
            StringBuilder value = new StringBuilder(cell % 3 == key ? IN_CELLS.get(random.nextInt(5)) : "");
            for (int atoms = random.nextInt(5); atoms > 0; atoms--) {
                value.append(isQuoted && random.nextInt(5) == 0 ? "," : IN_CELLS.get(random.nextInt(atomKinds)));
            }
            String plain = value.toString();
            text.append(isQuoted || plain.startsWith("\"") ? '"' + plain.replace("\"", "\"\"") + '"' : plain);
            text.append(cell % 3 < 2 ? "," : random.nextDouble() < returns ? "\r\n" : "\n");
        }
        for (int changes = random.nextInt(3); changes > 0; changes--) {
            int at = random.nextInt(text.length());
            int lineEnd = text.indexOf("\n", at);
            text.insert(
                    lineEnd < 0 || random.nextBoolean() ? at : lineEnd + random.nextInt(2),
                    ODD.get(random.nextInt(ODD.size())));
        }
        return text.toString();
    }
}
