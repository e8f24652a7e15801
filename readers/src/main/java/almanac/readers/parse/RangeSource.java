package almanac.readers.parse;

import almanac.engine.core.RangeAnswer;
import almanac.engine.port.RowParser;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.codec.Chunk;
import almanac.format.keyed.Records;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file of any format, whose ranges of addresses may not be written as prefixes. One row may then become hundreds, so its chunks are
 * kept as they were written, and a chunk of {@link RangeRows} is made only when it is asked for.
 *
 * @param recalled what its table remembers of earlier files, or the file's own answer if it is known to be a changed export
 */
record RangeSource(
        RowParser.Source file,
        RowParser.Dialect dialect,
        @Nullable RangeAnswer recalled,
        int part,
        Executor lane,
        TextMemory memory)
        implements RowParser.Source {
    @Override
    public RowParser.Source recalling(RangeAnswer answer) {
        return new RangeSource(file, dialect, answer, part, lane, memory);
    }

    @Override
    public <T> RowParser.Reading<T> read(Schema schema, Supplier<RowParser.Handler<T>> handlers) {
        List<String> stored = schema.columns().subList(0, schema.columns().size() - (dialect.marksDeletions() ? 1 : 0));
        RangeAnswer answer = dialect.layout().rangesOf(stored);
        boolean isRecalled = answer == null || answer.equals(recalled);
        if (answer == null && schema.match() == KeyKind.Match.CIDR) {
            if (recalled == null || !recalled.holdsFor(stored)) {
                return RangeQuestion.read(
                        file, schema, stored, handlers, dialect.encoding().format(), part);
            }
            answer = recalled;
        }
        if (answer == null || !answer.namesColumn()) {
            return file.read(schema, handlers);
        }
        RangeRows rows =
                new RangeRows(schema, answer, isRecalled, dialect.encoding().format(), part, memory.chunkBytes());
        return new Expanding<>(file.read(rows.asWritten(), Keeping::new), rows, handlers, lane);
    }

    @Override
    public List<String> header() {
        return file.header();
    }

    @Override
    public List<String> headerFor(Supplier<List<String>> tableColumns) {
        return file.headerFor(tableColumns);
    }

    @Override
    public CompletableFuture<String> skip() {
        return file.skip();
    }

    @Override
    public void close() {
        file.close();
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
