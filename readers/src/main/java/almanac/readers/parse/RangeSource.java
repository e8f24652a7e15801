package almanac.readers.parse;

import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Schema;
import almanac.format.codec.Chunk;
import almanac.format.keyed.Records;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A file of any format whose ranges of addresses are not written as prefixes. One row may become hundreds, so its chunks are
 * kept as they were written, and a chunk of {@link RangeRows} is made only when it is asked for.
 */
record RangeSource(RowParser.Source file, RowParser.Dialect dialect, int part, Executor lane, TextMemory memory)
        implements WrappedSource {
    static boolean isNeededFor(CsvLayout layout) {
        return layout.statesRanges() && !CsvLayout.NO_RANGE_END.equals(layout.rangeEnd());
    }

    @Override
    public <T> RowParser.Reading<T> read(Schema schema, Supplier<RowParser.Handler<T>> handlers) {
        RangeRows rows = new RangeRows(schema, dialect, part, memory.chunkBytes());
        return new Expanding<>(file.read(rows.asWritten(), Keeping::new), rows, handlers, lane);
    }

    private record Expanding<T>(
            RowParser.Reading<byte[]> written, RangeRows rows, Supplier<RowParser.Handler<T>> handlers, Executor lane)
            implements RowParser.Reading<T> {
        @Override
        public CompletableFuture<Optional<RowParser.Chunk<T>>> next() {
            if (rows.hasMore()) {
                return CompletableFuture.supplyAsync(() -> Optional.of(expand()), lane);
            }
            return written.next().thenCompose(chunk -> {
                chunk.ifPresent(rows::take);
                return chunk.isPresent() ? next() : CompletableFuture.completedFuture(Optional.empty());
            });
        }

        @Override
        public CompletableFuture<RowParser.Totals> end() {
            return written.end();
        }

        @Override
        public void discardRest() {
            written.discardRest();
        }

        private RowParser.Chunk<T> expand() {
            rows.startChunk();
            return ChunkParser.ofThread().parse(rows, handlers.get()).chunk();
        }
    }

    private static final class Keeping implements RowParser.Handler<byte[]> {
        private final Encoder records = new Encoder();

        @Override
        public void accept(Chunk rows) {
            for (int row = 0; row < rows.rows(); row++) {
                Records.write(rows.field(row, 0), rows.cells(row), records);
            }
        }

        @Override
        public byte[] finish() {
            return records.toBytes();
        }
    }
}
