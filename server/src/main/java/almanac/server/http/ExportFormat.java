package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.core.ErrorCode;
import almanac.format.cells.Cells;
import almanac.format.cells.InertCells;
import almanac.format.cells.Schema;
import almanac.readers.csv.CsvExport;
import almanac.readers.parquet.ParquetExport;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the bytes of one export. {@link #format} runs on any thread, and the other methods in the file's order. */
sealed interface ExportFormat {
    static ExportFormat of(Exchange exchange) {
        boolean isParquet = "parquet".equals(exchange.options().oneOf("format", "csv", "parquet"));
        boolean forSpreadsheet = exchange.options().flag("spreadsheet", false);
        if (isParquet && forSpreadsheet) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "An export for a spreadsheet is CSV. Leave out one of the two options.");
        }
        return isParquet ? new Parquet(exchange.charge()) : new Csv(forSpreadsheet);
    }

    String contentType();

    String extension();

    byte[] start(long version, Schema schema);

    byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells);

    /** What can be sent once these rows are known, which may be nothing yet. */
    default byte[] next(byte[] formatted) {
        return formatted;
    }

    default byte[] end() {
        return new byte[0];
    }

    record Csv(boolean forSpreadsheet) implements ExportFormat {
        @Override
        public String contentType() {
            return "text/csv; charset=utf-8";
        }

        @Override
        public String extension() {
            return "csv";
        }

        @Override
        public byte[] start(long version, Schema schema) {
            return CsvExport.header(forSpreadsheet ? inert(schema) : schema);
        }

        @Override
        public byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells) {
            if (!forSpreadsheet) {
                return CsvExport.rows(schema, keys, cells);
            }
            boolean firstRunsOn = schema.columns().size() > 1;
            boolean keyIsFirst = schema.keyIndex() == 0;
            return CsvExport.rows(
                    inert(schema),
                    keys.stream()
                            .map(key -> InertCells.of(new String(key, UTF_8), firstRunsOn && keyIsFirst)
                                    .getBytes(UTF_8))
                            .toList(),
                    cells.stream()
                            .map(row -> Cells.encode(inert(Cells.decode(row), firstRunsOn && !keyIsFirst)))
                            .toList());
        }

        private static Schema inert(Schema schema) {
            return schema.withColumns(inert(schema.columns(), true));
        }

        private static List<String> inert(List<String> cells, boolean firstRunsOn) {
            return IntStream.range(0, cells.size())
                    .mapToObj(at -> InertCells.of(cells.get(at), firstRunsOn && at == 0))
                    .toList();
        }
    }

    final class Parquet implements ExportFormat {
        private final Charge charge;
        private @Nullable ParquetExport file;
        private long chargedBytes;

        Parquet(Charge charge) {
            this.charge = charge;
        }

        @Override
        public String contentType() {
            return "application/vnd.apache.parquet";
        }

        @Override
        public String extension() {
            return "parquet";
        }

        @Override
        public byte[] start(long version, Schema schema) {
            file = new ParquetExport(schema, version);
            return ParquetExport.start();
        }

        @Override
        public byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells) {
            return ParquetExport.pages(schema, keys, cells);
        }

        @Override
        public byte[] next(byte[] formatted) {
            byte[] ready = requireNonNull(file).add(formatted);
            long more = Math.max(0, file.heldBytes() - chargedBytes);
            charge.force(more);
            chargedBytes += more;
            return ready;
        }

        @Override
        public byte[] end() {
            return requireNonNull(file).end();
        }
    }
}
