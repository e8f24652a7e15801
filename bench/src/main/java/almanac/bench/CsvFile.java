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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One of a table's files as CSV. Each line is a row. */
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

    byte[] bytes() {
        byte[] header = header();
        ByteBuffer lines = lines(0, rows(), new byte[0]);
        return ByteBuffer.allocate(header.length + lines.remaining())
                .put(header)
                .put(lines)
                .array();
    }

    void write(Path path, int threads) throws IOException, InterruptedException {
        int chunkRows = Math.ceilDiv(CHUNK_BYTES / dataset.text(table).meanLineBytes(), BLOCK_ROWS) * BLOCK_ROWS;
        int chunks = Math.ceilDiv(rows(), chunkRows);
        List<CompletableFuture<Long>> starts =
                Stream.generate(CompletableFuture<Long>::new).limit(chunks + 1L).toList();
        starts.getFirst().complete((long) header().length);
        try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
            writeFully(channel, ByteBuffer.wrap(header()), 0);
            Parallel.forEach(chunks, threads, chunk -> {
                try {
                    int from = chunk * chunkRows;
                    ByteBuffer lines = lines(from, Math.min(chunkRows, rows() - from), new byte[CHUNK_BYTES * 9 / 8]);
                    long start = starts.get(chunk).join();
                    starts.get(chunk + 1).complete(start + lines.remaining());
                    writeFully(channel, lines, start);
                } finally {
                    starts.get(chunk + 1).cancel(false);
                }
            });
        }
    }

    /** The keys of so many lines, in order. {@code from} is at the start of a block. */
    void forEachKey(int from, int count, IntConsumer action) {
        int[] added = new int[BLOCK_ROWS];
        for (int block = from; block < from + count; block += BLOCK_ROWS) {
            int addedCount = 0;
            for (int line = block; line < Math.min(block + BLOCK_ROWS, from + count); line++) {
                int key = dataset.keyAt(table, file, line);
                if (key < rows()) {
                    action.accept(key);
                } else {
                    added[addedCount++] = key;
                }
            }
            for (int index = 0; index < addedCount; index++) {
                action.accept(added[index]);
            }
        }
    }

    List<String> cells(int key) {
        return dataset.text(table).cells(dataset.sku(key), dataset.fileRow(table, key, file));
    }

    private ByteBuffer lines(int from, int count, byte[] room) {
        RowText text = dataset.text(table);
        byte[][] bytes = {room};
        int[] end = {0};
        forEachKey(from, count, key -> {
            if (end[0] + text.mostLineBytes() > bytes[0].length) {
                bytes[0] = Arrays.copyOf(bytes[0], Math.toIntExact(end[0] * 3L / 2 + 2L * text.mostLineBytes()));
            }
            end[0] = text.writeLine(dataset.sku(key), dataset.fileRow(table, key, file), bytes[0], end[0]);
        });
        return ByteBuffer.wrap(bytes[0], 0, end[0]);
    }

    private static void writeFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
        while (buffer.hasRemaining()) {
            channel.write(buffer, offset + buffer.position());
        }
    }
}
