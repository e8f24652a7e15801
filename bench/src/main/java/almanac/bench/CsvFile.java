package almanac.bench;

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

/** One of a table's files as CSV. All its lines have one length, so any range of rows can be made or sent alone. */
record CsvFile(Dataset dataset, int table, int file) {
    private static final int CHUNK_BYTES = 4 << 20;

    /** Rows that a night adds come at the end of their block of so many lines, and not just where another row went. */
    static final int BLOCK_ROWS = 256;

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

    void write(Path path, int threads) throws IOException, InterruptedException {
        int chunkRows = Math.ceilDiv(CHUNK_BYTES / lineBytes(), BLOCK_ROWS) * BLOCK_ROWS;
        try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
            writeFully(channel, header(), 0);
            Parallel.forEach(Math.ceilDiv(rows(), chunkRows), threads, chunk -> {
                int from = chunk * chunkRows;
                int count = Math.min(chunkRows, rows() - from);
                writeFully(channel, lines(from, count), offset(from));
            });
        }
    }

    /** {@code from} is at the start of a block. */
    byte[] lines(int from, int count) {
        byte[] lines = new byte[count * lineBytes()];
        fill(from, count, lines, 0);
        return lines;
    }

    private int lineBytes() {
        return Row.lineBytes(dataset.columns(table));
    }

    private void fill(int fromRow, int count, byte[] to, int at) {
        int columns = dataset.columns(table);
        int end = at;
        int[] added = new int[BLOCK_ROWS];
        for (int block = fromRow; block < fromRow + count; block += BLOCK_ROWS) {
            int addedCount = 0;
            for (int line = block; line < Math.min(block + BLOCK_ROWS, fromRow + count); line++) {
                int key = dataset.keyAt(table, file, line);
                if (key < rows()) {
                    end = writeLine(key, columns, to, end);
                } else {
                    added[addedCount++] = key;
                }
            }
            for (int index = 0; index < addedCount; index++) {
                end = writeLine(added[index], columns, to, end);
            }
        }
    }

    private int writeLine(int key, int columns, byte[] to, int at) {
        return Row.writeLine(dataset.sku(key), dataset.fileRow(table, key, file), columns, to, at);
    }

    private static void writeFully(FileChannel channel, byte[] bytes, long offset) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            channel.write(buffer, offset + buffer.position());
        }
    }
}
