package almanac.bench;

import static almanac.bench.Dataset.HOT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files unlike the benchmarks' own, to find what only works well on those. Each quotes no more than it must. */
enum CsvShape {
    /** A fourth cell has quotes, commas and one to four lines, each of which names the key. */
    QUOTED("sku,price,team,note") {
        @Override
        String line(long sku, String cells, int number) {
            String note = "\"\"" + sku + "\"\", boxed" + ("\n" + sku + "," + cells).repeat((int) (sku % 4));
            return sku + "," + cells + ",\"" + note + "\"";
        }
    },

    /** The keys share their first 100 bytes. */
    PREFIXED("url,price,team") {
        @Override
        String line(long sku, String cells, int number) {
            return "https://shop.example.com/catalogue/2024/departments/home-and-garden/kitchen/small-appliances/skus/n-"
                    + sku + "," + cells;
        }
    },

    KEYS("sku") {
        @Override
        String line(long sku, String cells, int number) {
            return Long.toString(sku);
        }
    },

    /** The keys count up by one. */
    SORTED("sku,price,team") {
        @Override
        String line(long sku, String cells, int number) {
            return (100_000_000_000L + number) + "," + cells;
        }
    };

    private final String header;

    CsvShape(String header) {
        this.header = header;
    }

    abstract String line(long sku, String cells, int number);

    /** Writes the rows of one of the hot table's files in this shape. */
    void write(Dataset dataset, int file, Path path) throws IOException {
        try (Writer out = Files.newBufferedWriter(path, US_ASCII)) {
            out.append(header).append('\n');
            for (int line = 0; line < dataset.rows(HOT); line++) {
                int key = dataset.keyAt(HOT, file, line);
                long row = dataset.fileRow(HOT, key, file);
                String cells = Row.narrowCells(row);
                out.append(line(dataset.sku(key), cells, key)).append('\n');
            }
        }
    }
}
