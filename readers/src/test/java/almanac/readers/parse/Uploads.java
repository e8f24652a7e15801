package almanac.readers.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import almanac.engine.admit.Leases;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Encoding;
import almanac.engine.core.FileFormat;
import almanac.engine.port.Body;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.LineNumbers;
import almanac.engine.port.RowParser;
import almanac.engine.port.RowParser.Dialect;
import almanac.engine.port.RowParser.Source;
import almanac.engine.protocol.Duplicates;
import almanac.format.cells.Schema;
import almanac.format.codec.Chunk;
import almanac.readers.options.CsvOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/** Drives a parser as a builder does, and gathers its rows. */
final class Uploads {
    static final Dialect PLAIN = dialect(false, null, null);
    static final Dialect GZIP = dialect(true, null, null);

    /** The first column is the key. */
    record Table(List<String> columns, Map<String, List<String>> rows) {}

    private Uploads() {}

    static Dialect dialect(boolean gzip, @Nullable String delimiter, @Nullable String charset) {
        Encoding encoding = new Encoding(gzip ? Encoding.Compression.GZIP : Encoding.Compression.NONE, charset);
        return new Dialect(encoding, delimiter, CsvLayout.UNSTATED, false);
    }

    /** The options are written as in a URL, but not encoded. */
    static Dialect dialect(String options) {
        Map<String, String> query = Stream.of(options.split("&"))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        return CsvOptions.dialect(query, Encoding.Compression.NONE);
    }

    static Body body(byte[] file, IntSupplier pieceBytes) {
        ByteBuffer rest = ByteBuffer.wrap(file);
        return () -> {
            byte[] piece = new byte[Math.min(rest.remaining(), pieceBytes.getAsInt())];
            rest.get(piece);
            return CompletableFuture.completedFuture(piece);
        };
    }

    static Body body(String file) {
        return body(file.getBytes(UTF_8), () -> 4 << 20);
    }

    /** The rows of a file in order, each with its key first. */
    record Parsed(List<List<String>> rows, LineNumbers lines, RowParser.Totals totals) {}

    static Parsed parse(RowParser parser, Body body, Dialect dialect, int part) {
        try (Source source = parser.open(body, dialect, part, Long.MAX_VALUE).join()) {
            return parse(source, new Schema(source.header(), 0));
        }
    }

    static Parsed parse(Source source, Schema schema) {
        RowParser.Reading<List<List<String>>> reading = source.read(schema, Gathering::new);
        List<List<String>> rows = new ArrayList<>();
        LineNumbers lines = LineNumbers.NONE;
        for (var next = reading.next().join();
                next.isPresent();
                next = reading.next().join()) {
            assertThat(next.get().value()).hasSize(next.get().rows());
            lines = lines.then(rows.size(), next.get().lines(), 100);
            rows.addAll(next.get().value());
        }
        return new Parsed(rows, lines, reading.end().join());
    }

    static Table table(RowParser parser, Body body, Dialect dialect, Duplicates duplicates) {
        try (Source source = parser.open(body, dialect, 1, Long.MAX_VALUE).join()) {
            Map<String, List<String>> rows = new HashMap<>();
            for (List<String> row :
                    parse(source, new Schema(source.header(), 0)).rows()) {
                List<String> cells = row.subList(1, row.size());
                List<String> earlier = rows.put(row.getFirst(), cells);
                assertThat(duplicates == Duplicates.LAST || earlier == null || earlier.equals(cells))
                        .as("one row of %s", row)
                        .isTrue();
            }
            return new Table(source.header(), rows);
        }
    }

    static final class Gathering implements RowParser.Handler<List<List<String>>> {
        private final List<List<String>> rows = new ArrayList<>();

        @Override
        public void accept(Chunk chunk) {
            IntStream.range(0, chunk.rows())
                    .forEach(row -> rows.add(IntStream.range(0, chunk.fields())
                            .mapToObj(field -> new String(chunk.field(row, field), UTF_8))
                            .toList()));
        }

        @Override
        public List<List<String>> finish() {
            return rows;
        }
    }

    static AlmanacException refusal(ThrowingCallable upload) {
        Throwable failure = catchThrowable(upload);
        assertThat(failure).as("the upload's failure").isNotNull();
        assertThat(AlmanacException.unwrap(failure)).isInstanceOf(AlmanacException.class);
        return (AlmanacException) AlmanacException.unwrap(failure);
    }

    static byte[] gzip(byte[]... members) {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        for (byte[] member : members) {
            try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
                out.write(member);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return zipped.toByteArray();
    }

    static ParallelRowParser parser(int threads, long memoryBytes) {
        return parser(
                threads, memoryBytes, new Spools(Path.of(System.getProperty("java.io.tmpdir")), _ -> false, _ -> {}));
    }

    static ParallelRowParser parser(int threads, long memoryBytes, Spools spools) {
        return new ParallelRowParser(
                threads,
                name -> Thread.ofPlatform().name(name + "-", 1).daemon().factory(),
                memoryBytes,
                memoryBytes,
                new Leases(memoryBytes, 0),
                spools);
    }

    static Dialect dialect(FileFormat format, @Nullable String columns) {
        CsvLayout layout = new CsvLayout(columns, null, null, null, null, null, null, null, null, null);
        return new Dialect(new Encoding(Encoding.Compression.NONE, null, format), null, layout, false);
    }

    static void awaitEmpty(ParallelRowParser parser) throws InterruptedException {
        for (int tries = 0; parser.heldBytes() != 0 && tries < 2000; tries++) {
            Thread.sleep(10);
        }
        assertThat(parser.heldBytes()).isZero();
    }
}
