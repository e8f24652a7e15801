package almanac.cli.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One of a table's two files as CSV. All its lines have one length, so any range of rows can be made or sent alone. */
record CsvFile(Dataset dataset, int table, int file) {
    private static final int CHUNK_BYTES = 4 << 20;

    byte[] header() {
        return IntStream.range(0, dataset.columns(table))
                .mapToObj(Row::columnName)
                .collect(Collectors.joining(",", "", "\n"))
                .getBytes(US_ASCII);
    }

    int rows() {
        return dataset.rows(table);
    }

    /** Where a row starts; for {@link #rows}, the size of the file. */
    long offset(long row) {
        return header().length + row * lineBytes();
    }

    byte[] bytes() {
        byte[] header = header();
        byte[] bytes = Arrays.copyOf(header, Math.toIntExact(offset(rows())));
        fill(0, rows(), bytes, header.length);
        return bytes;
    }

    void write(Path path) throws IOException, InterruptedException {
        int chunkRows = CHUNK_BYTES / lineBytes();
        try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
            writeFully(channel, header(), 0);
            Parallel.forEach(
                    Math.ceilDiv(rows(), chunkRows), Runtime.getRuntime().availableProcessors(), chunk -> {
                        int from = chunk * chunkRows;
                        int count = Math.min(chunkRows, rows() - from);
                        byte[] lines = new byte[count * lineBytes()];
                        fill(from, count, lines, 0);
                        writeFully(channel, lines, offset(from));
                    });
        }
    }

    private int lineBytes() {
        return Row.lineBytes(dataset.columns(table));
    }

    private void fill(int fromRow, int count, byte[] to, int at) {
        int first = dataset.firstKey(table, file) + fromRow;
        int columns = dataset.columns(table);
        int end = at;
        for (int key = first; key < first + count; key++) {
            end = Row.writeLine(dataset.sku(key), dataset.fileRow(table, key, file), columns, to, end);
        }
    }

    private static void writeFully(FileChannel channel, byte[] bytes, long offset) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            channel.write(buffer, offset + buffer.position());
        }
    }
}
