package almanac.readers.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.FileFormat;
import almanac.engine.port.RowParser;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.codec.Chunk;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.RangeColumn;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A file of any format that says nothing of ranges. It is refused if one of its columns is a {@link RangeColumn}. Each is judged by
 * the first rows that bear on it, so the outcome doesn't depend on the chunks.
 */
record RangeDoubts(RowParser.Source file, FileFormat format, int part) implements WrappedSource {
    /** @param columns for each of a row's cells, with its rows counted from 0 in place of their lines */
    private record Noted<T>(T value, List<RangeColumn> columns) {}

    @Override
    public <T> RowParser.Reading<T> read(Schema schema, Supplier<RowParser.Handler<T>> handlers) {
        return schema.match() == KeyKind.Match.CIDR
                ? new Judging<>(file.read(schema, () -> new Noting<>(schema, handlers.get())), schema)
                : file.read(schema, handlers);
    }

    private static List<RangeColumn> columnsOf(Schema schema) {
        return schema.cellNames().stream().map(RangeColumn::new).toList();
    }

    private final class Judging<T> implements RowParser.Reading<T> {
        private final RowParser.Reading<Noted<T>> noted;
        private final List<RangeColumn> columns;

        Judging(RowParser.Reading<Noted<T>> noted, Schema schema) {
            this.noted = noted;
            columns = columnsOf(schema);
        }

        @Override
        public CompletableFuture<Optional<RowParser.Chunk<T>>> next() {
            return noted.next().thenApply(next -> {
                if (next.isEmpty()) {
                    refuseAny(columns.stream());
                }
                return next.map(this::take);
            });
        }

        @Override
        public CompletableFuture<RowParser.Totals> end() {
            return noted.end();
        }

        @Override
        public void discardRest() {
            noted.discardRest();
        }

        private RowParser.Chunk<T> take(RowParser.Chunk<Noted<T>> chunk) {
            for (int cell = 0; cell < columns.size(); cell++) {
                columns.get(cell).addAll(chunk.value().columns().get(cell), chunk.lines()::lineOf);
            }
            refuseAny(columns.stream().filter(RangeColumn::isFull));
            return new RowParser.Chunk<>(chunk.value().value(), chunk.rows(), chunk.lines());
        }

        private void refuseAny(Stream<RangeColumn> judged) {
            Optional<CsvFault> doubt =
                    judged.flatMap(column -> Stream.ofNullable(column.doubt())).findFirst();
            if (doubt.isPresent()) {
                throw doubt.get().locate(format, part, 1);
            }
        }
    }

    private static final class Noting<T> implements RowParser.Handler<Noted<T>> {
        private final RowParser.Handler<T> next;
        private final List<RangeColumn> columns;
        /** The cell that has the key as it was written. */
        private final int key;

        private int rowsBefore;

        Noting(Schema schema, RowParser.Handler<T> next) {
            this.next = next;
            columns = columnsOf(schema);
            key = Schema.indexOf(schema.cellNames(), schema.key().getFirst());
        }

        @Override
        public void accept(Chunk rows) {
            for (int row = 0; row < rows.rows(); row++) {
                String address = null;
                for (int cell = 0; cell < columns.size(); cell++) {
                    RangeColumn column = columns.get(cell);
                    if (cell != key
                            && !column.isFull()
                            && RangeColumn.mayBear(rows.text(), rows.start(row, cell + 1), rows.end(row, cell + 1))) {
                        address = address == null ? textOf(rows, row, key) : address;
                        column.add(address, textOf(rows, row, cell), rowsBefore + row);
                    }
                }
            }
            rowsBefore += rows.rows();
            next.accept(rows);
        }

        @Override
        public Noted<T> finish() {
            return new Noted<>(next.finish(), columns);
        }

        private static String textOf(Chunk rows, int row, int cell) {
            return new String(rows.field(row, cell + 1), UTF_8).strip();
        }
    }
}
