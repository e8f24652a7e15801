package almanac.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import almanac.engine.core.FileFormat;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.readers.parquet.ParquetExport;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a benchmark's file as JSON Lines, or as Parquet with string columns, as an export has them. */
final class Conversions {
    private static final int CHUNK_CELLS = 200_000;

    private Conversions() {}

    static void write(CsvFile csv, FileFormat format, Path path, int threads) throws IOException, InterruptedException {
        List<String> names = IntStream.range(0, csv.dataset().columns(csv.table()))
                .mapToObj(Row::columnName)
                .toList();
        Schema schema = new Schema(names, 0);
        ParquetExport parquet = new ParquetExport(schema, 0);
        boolean isParquet = format == FileFormat.PARQUET;
        int chunkRows = Math.ceilDiv(CHUNK_CELLS / names.size(), CsvFile.BLOCK_ROWS) * CsvFile.BLOCK_ROWS;
        try (OutputStream out = Files.newOutputStream(path)) {
            out.write(isParquet ? ParquetExport.start() : new byte[0]);
            for (long start = 0; start < csv.rows(); start += (long) threads * chunkRows) {
                int from = (int) start;
                byte[][] chunks = new byte[Math.min(threads, Math.ceilDiv(csv.rows() - from, chunkRows))][];
                Parallel.forEach(chunks.length, threads, chunk -> {
                    int first = from + chunk * chunkRows;
                    List<List<String>> rows = new ArrayList<>();
                    csv.forEachKey(first, Math.min(chunkRows, csv.rows() - first), key -> rows.add(csv.cells(key)));
                    chunks[chunk] = isParquet ? pages(schema, rows) : jsonLines(rows);
                });
                for (byte[] chunk : chunks) {
                    out.write(isParquet ? parquet.add(chunk) : chunk);
                }
            }
            out.write(isParquet ? parquet.end() : new byte[0]);
        }
    }

    private static byte[] pages(Schema schema, List<List<String>> rows) {
        return ParquetExport.pages(
                schema,
                rows.stream().map(row -> row.getFirst().getBytes(US_ASCII)).toList(),
                rows.stream().map(row -> Cells.encode(schema.cellsOf(row))).toList());
    }

    private static byte[] jsonLines(List<List<String>> rows) {
        StringBuilder text = new StringBuilder();
        rows.forEach(row -> text.append(RowText.json(row, 0, row.size())).append('\n'));
        return text.toString().getBytes(US_ASCII);
    }
}
