package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Sha256;
import almanac.engine.port.Body;
import almanac.engine.port.DigestKind;
import almanac.engine.port.LineNumbers;
import almanac.engine.port.RowParser;
import almanac.engine.port.SkippedLines;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.format.codec.ChunkBuffer;
import almanac.format.keyed.Records;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Parses CSV that has no quotes, a few rows at a time as they arrive. */
final class FakeParser implements RowParser {
    private final Life life;
    private final int rowsPerChunk;
    private int openSources;

    FakeParser(Life life, int rowsPerChunk) {
        this.life = life;
        this.rowsPerChunk = rowsPerChunk;
    }

    int openSources() {
        return openSources;
    }

    @Override
    public CompletableFuture<Source> open(Body body, Dialect dialect, int part, long quotaBytes) {
        return life.spawn(() -> new Reader(body, part));
    }

    @Override
    public CompletableFuture<String> digest(Body body, Encoding.Compression compression, DigestKind kind) {
        return life.spawn(() -> {
            MessageDigest hash = Sha256.start();
            for (byte[] piece = life.await(body.next()); piece.length > 0; piece = life.await(body.next())) {
                hash.update(piece);
            }
            return HexFormat.of().formatHex(hash.digest());
        });
    }

    private final class Reader implements Source {
        private final Body body;
        private final int part;
        private final ByteArrayOutputStream received = new ByteArrayOutputStream();
        private final List<String> header;
        private final CompletableFuture<byte[]> closed = new CompletableFuture<>();
        private boolean ended;

        Reader(Body body, int part) {
            this.body = body;
            this.part = part;
            readWhile(() -> !text().contains("\n"));
            if (text().isEmpty()) {
                throw ErrorCode.EMPTY_UPLOAD.because("The file is empty.");
            }
            header = List.of(text().lines().findFirst().orElseThrow().split(","));
            openSources++;
        }

        @Override
        public List<String> header() {
            return header;
        }

        @Override
        public <T> Reading<T> read(Schema schema, Supplier<Handler<T>> handlers) {
            assertThat(schema.columns()).hasSameSizeAs(header);
            List<CompletableFuture<Optional<Chunk<T>>>> chunks = new ArrayList<>(List.of(new CompletableFuture<>()));
            CompletableFuture<Totals> end = life.spawn(() -> {
                for (int line = 1; ; line += rowsPerChunk) {
                    int first = line;
                    readWhile(() -> text().chars().filter(next -> next == '\n').count() < (long) first + rowsPerChunk);
                    List<String> lines =
                            text().lines().skip(first).limit(rowsPerChunk).toList();
                    if (lines.isEmpty()) {
                        return new Totals(
                                received.size(),
                                readToEnd(),
                                readToEnd(),
                                !text().endsWith("\n"),
                                SkippedLines.OfPart.NONE,
                                null);
                    }
                    Chunk<T> chunk = life.await(life.compute(() -> parse(lines, first + 1, schema, handlers.get())));
                    chunks.add(new CompletableFuture<>());
                    chunks.get(chunks.size() - 2).complete(Optional.of(chunk));
                }
            });
            end.whenComplete((_, failure) -> {
                if (failure == null) {
                    chunks.getLast().complete(Optional.empty());
                } else {
                    chunks.getLast().completeExceptionally(failure);
                }
            });
            return new Reading<>() {
                private int taken;

                @Override
                public CompletableFuture<Optional<Chunk<T>>> next() {
                    return chunks.get(taken++);
                }

                @Override
                public CompletableFuture<Totals> end() {
                    return end;
                }

                @Override
                public void discardRest() {}
            };
        }

        @Override
        public CompletableFuture<String> skip() {
            return life.spawn(this::readToEnd);
        }

        @Override
        public void close() {
            openSources -=
                    closed.completeExceptionally(ErrorCode.UNAVAILABLE.because("The source was closed.")) ? 1 : 0;
        }

        private <T> Chunk<T> parse(List<String> lines, long firstLine, Schema schema, Handler<T> handler) {
            Encoder records = new Encoder();
            lines.forEach(line -> parse(line, schema, records));
            ChunkBuffer rows = new ChunkBuffer();
            rows.addAll(Records.of(records));
            if (rows.rows() > 0) {
                handler.accept(rows.chunk());
            }
            return new Chunk<>(
                    handler.finish(),
                    lines.size(),
                    new LineNumbers(List.of(new LineNumbers.Jump(0, firstLine)), lines.size()));
        }

        private void parse(String line, Schema schema, Encoder records) {
            List<String> values = List.of(line.split(",", -1));
            if (values.size() != header.size()) {
                throw ErrorCode.INVALID_CSV.because("A row has too few cells.").with("part", part);
            }
            Function<String, String> value = column -> values.get(Schema.indexOf(header, column));
            List<String> row = schema.columns().stream().map(value).toList();
            Records.write(schema.storedKeyOf(row), Cells.encode(schema.cellsOf(row)), records);
        }

        private String text() {
            return received.toString(UTF_8);
        }

        private String readToEnd() {
            readWhile(() -> true);
            return HexFormat.of().formatHex(Sha256.of(text()));
        }

        private void readWhile(BooleanSupplier wanted) {
            while (!ended && wanted.getAsBoolean()) {
                // A body that was taken from a stopped parser cancels its reads.
                CompletableFuture<byte[]> next = body.next();
                byte[] piece = life.await(next.isCancelled() ? closed : closed.applyToEither(next, bytes -> bytes));
                received.writeBytes(piece);
                ended = piece.length == 0;
            }
        }
    }
}
