package almanac.readers.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.FileFormat;
import almanac.engine.core.Problem;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.MappedReading;
import almanac.engine.port.RowParser;
import almanac.format.cells.IpPrefixes;
import almanac.format.cells.Schema;
import almanac.format.codec.Chunk;
import almanac.readers.csv.CsvFault;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file for {@code match=cidr} of which nobody has said how it writes ranges. It is refused at the first key without a
 * length that has a cell beside it which could give one, since a host and its gateway look just like a range.
 */
final class RangeQuestion {
    private static final int LONGEST_ADDRESS = 45;

    /** What a cell could be to its row's key, the likeliest first. */
    private enum Extent {
        NETMASK("its netmask", "range_prefix="),
        END("its last address", "range_end="),
        LENGTH("its length", "range_prefix="),
        COUNT("its number of addresses", null);

        private final String description;
        private final @Nullable String option;

        Extent(String description, @Nullable String option) {
            this.description = description;
            this.option = option;
        }

        static @Nullable Extent of(String key, String cell) {
            boolean isLength = !IpPrefixes.ofNetwork(key, cell).isEmpty();
            if (IpPrefixes.isAddress(cell)) {
                return isLength && cell.startsWith("255.") && !cell.endsWith(".255") ? NETMASK : END;
            }
            if (isLength) {
                return LENGTH;
            }
            // Registries give out powers of two, and runs of whole blocks of 256.
            boolean isCount = cell.length() <= 10
                    && IpPrefixes.isNumber(cell)
                    && (Long.parseLong(cell) <= 128 || (key.endsWith(".0") && Long.parseLong(cell) % 256 == 0));
            return isCount ? COUNT : null;
        }

        String question(String key, String cell, String column) {
            return key + " may be a range's first address, with " + Problem.quote(cell) + " as " + description + ". "
                    + (option == null
                            ? "If so, write each range's last address into the file, and name that column with range_end=."
                            : "Load such ranges with " + option + column + ".")
                    + " If the keys are single addresses, pass range_end=" + CsvLayout.NO_RANGE_END
                    + ". The table remembers the answer of a replace.";
        }
    }

    /** @param row in its chunk */
    private record Question(int row, String text) {}

    private record Checked<T>(T value, @Nullable Question question) {}

    private RangeQuestion() {}

    /** @param stored the schema's columns, but for one that only marks deletions */
    static <T> RowParser.Reading<T> read(
            RowParser.Source file,
            Schema schema,
            List<String> stored,
            Supplier<RowParser.Handler<T>> handlers,
            FileFormat format,
            int part) {
        Schema judged = schema.withColumns(stored);
        return new MappedReading<Checked<T>, T>(
                file.read(schema, () -> new Checker<>(judged, handlers.get())),
                chunk -> unlessInDoubt(chunk, format, part));
    }

    private static <T> T unlessInDoubt(RowParser.Chunk<Checked<T>> chunk, FileFormat format, int part) {
        Question question = chunk.value().question();
        if (question == null) {
            return chunk.value().value();
        }
        long line = chunk.lines().lineOf(question.row());
        throw (line == 0 ? CsvFault.ofFile(question.text()) : new CsvFault(0, question.text()))
                .locate(format, part, line);
    }

    private static final class Checker<T> implements RowParser.Handler<Checked<T>> {
        private final RowParser.Handler<T> next;
        private final List<String> names;
        /** The cell that has the key as it was written. */
        private final int key;

        private int rowsBefore;
        private @Nullable Question question;

        Checker(Schema schema, RowParser.Handler<T> next) {
            this.next = next;
            names = schema.cellNames();
            key = Schema.indexOf(names, schema.key().getFirst());
        }

        @Override
        public void accept(Chunk rows) {
            for (int row = 0; row < rows.rows() && question == null; row++) {
                question = hasLength(rows, row) ? null : questionOf(rows, row);
            }
            rowsBefore += rows.rows();
            next.accept(rows);
        }

        @Override
        public Checked<T> finish() {
            return new Checked<>(next.finish(), question);
        }

        private @Nullable Question questionOf(Chunk rows, int row) {
            Extent likeliest = null;
            int column = 0;
            for (int cell = 0; cell < names.size(); cell++) {
                Extent extent = cell != key && mayBeExtent(rows, row, cell)
                        ? Extent.of(textOf(rows, row, key), textOf(rows, row, cell))
                        : null;
                if (extent != null && (likeliest == null || extent.compareTo(likeliest) < 0)) {
                    likeliest = extent;
                    column = cell;
                }
            }
            return likeliest == null
                    ? null
                    : new Question(
                            rowsBefore + row,
                            likeliest.question(textOf(rows, row, key), textOf(rows, row, column), names.get(column)));
        }

        private boolean hasLength(Chunk rows, int row) {
            for (int at = rows.end(row, key + 1) - 1; at >= rows.start(row, key + 1); at--) {
                if (rows.text()[at] == '/') {
                    return true;
                }
            }
            return false;
        }

        /** Rules out most cells without making a string. */
        private static boolean mayBeExtent(Chunk rows, int row, int cell) {
            int from = rows.start(row, cell + 1);
            int to = rows.end(row, cell + 1);
            for (int at = from; at < to; at++) {
                byte next = rows.text()[at];
                if (at - from > LONGEST_ADDRESS || (Character.digit(next, 16) < 0 && ".:/ ".indexOf(next) < 0)) {
                    return false;
                }
            }
            return to > from;
        }

        private static String textOf(Chunk rows, int row, int cell) {
            return new String(rows.field(row, cell + 1), UTF_8).strip();
        }
    }
}
