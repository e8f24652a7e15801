package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.port.Body;
import almanac.engine.port.RowSorter;
import almanac.format.Address;
import almanac.format.Cells;
import almanac.format.Key;
import almanac.format.KeyHash;
import almanac.format.KeyedFileBuffer;
import almanac.format.Schema;
import almanac.format.Slice;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Sorts CSV that has no quotes, in memory. */
final class FakeSorter implements RowSorter {
    private final Life life;
    private final int rowsPerFile;
    private int openSpills;

    /** Runs for each data file that it is asked for, and may throw. */
    Runnable beforeFile = () -> {};

    private boolean sound = true;

    FakeSorter(Life life, int rowsPerFile) {
        this.life = life;
        this.rowsPerFile = rowsPerFile;
    }

    /** Makes the scratch disk fail from its next use on. */
    void breakDisk() {
        beforeFile = () -> {
            sound = false;
            throw ErrorCode.UNAVAILABLE.because("The scratch disk has failed.");
        };
    }

    void mendDisk() {
        beforeFile = () -> {};
        sound = true;
    }

    @Override
    public boolean isSound() {
        return sound;
    }

    int openSpills() {
        return openSpills;
    }

    @Override
    public CompletableFuture<Source> open(Body body, Dialect dialect, int part) {
        return life.spawn(() -> new Reader(body, part));
    }

    @Override
    public Sort sort(List<Spill> spills, Duplicates duplicates) {
        int bits = Slice.bitsToSplit(spills.stream().mapToLong(Spill::rows).sum(), rowsPerFile);
        return new Sort() {
            @Override
            public int partitionBits() {
                return bits;
            }

            @Override
            public int parallelism() {
                return 2;
            }

            @Override
            public CompletableFuture<byte[]> file(int partition) {
                beforeFile.run();
                return life.compute(() -> write(spills, duplicates, new Slice(bits, partition)));
            }
        };
    }

    private static byte[] write(List<Spill> spills, Duplicates duplicates, Slice slice) {
        Map<Key, List<String>> sorted = new TreeMap<>();
        for (Spill spill : spills) {
            for (Map.Entry<Key, List<String>> row : ((Spilled) spill).read()) {
                if (slice.holds(row.getKey().hash())) {
                    sorted.merge(row.getKey(), row.getValue(), (first, last) -> choose(duplicates, first, last));
                }
            }
        }
        KeyedFileBuffer file = new KeyedFileBuffer();
        sorted.forEach((key, cells) -> file.add(key, Cells.encode(cells)));
        return ((Address.Inline) file.take(slice.bits(), false).address()).bytes();
    }

    private static List<String> choose(Duplicates duplicates, List<String> first, List<String> last) {
        if (duplicates == Duplicates.REFUSE && !first.equals(last)) {
            throw ErrorCode.DUPLICATE_KEY.because("Two rows share a key.");
        }
        return duplicates == Duplicates.LAST ? last : first;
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
        }

        @Override
        public List<String> header() {
            return header;
        }

        @Override
        public CompletableFuture<Spill> spill(Schema schema, KeyHash hash) {
            assertThat(schema.columns()).hasSameSizeAs(header);
            return life.spawn(() -> {
                String digest = readToEnd();
                return new Spilled(
                        text().lines()
                                .skip(1)
                                .map(line -> parse(line, schema, hash))
                                .toList(),
                        received.size(),
                        digest,
                        !text().endsWith("\n"));
            });
        }

        @Override
        public CompletableFuture<String> skip() {
            return life.spawn(this::readToEnd);
        }

        @Override
        public void close() {
            closed.completeExceptionally(ErrorCode.UNAVAILABLE.because("The source was closed."));
        }

        private Map.Entry<Key, List<String>> parse(String line, Schema schema, KeyHash hash) {
            List<String> values = List.of(line.split(",", -1));
            if (values.size() != header.size()) {
                throw ErrorCode.INVALID_CSV.because("A row has too few cells.").with("part", part);
            }
            Function<String, String> value = column -> values.get(Schema.indexOf(header, column));
            return Map.entry(
                    Key.of(hash, value.apply(schema.key()).getBytes(UTF_8)),
                    schema.cellNames().stream().map(value).toList());
        }

        private String text() {
            return received.toString(UTF_8);
        }

        private String readToEnd() {
            readWhile(() -> true);
            return Ids.text(new KeyHash(0).of(text().getBytes(UTF_8)));
        }

        private void readWhile(BooleanSupplier wanted) {
            while (!ended && wanted.getAsBoolean()) {
                byte[] piece = life.await(closed.applyToEither(body.next(), bytes -> bytes));
                received.writeBytes(piece);
                ended = piece.length == 0;
            }
        }
    }

    private final class Spilled implements Spill {
        private final List<Map.Entry<Key, List<String>>> rows;
        private final long bytes;
        private final String digest;
        private final boolean endsInsideLine;
        private boolean closed;

        Spilled(List<Map.Entry<Key, List<String>>> rows, long bytes, String digest, boolean endsInsideLine) {
            this.rows = rows;
            this.bytes = bytes;
            this.digest = digest;
            this.endsInsideLine = endsInsideLine;
            openSpills++;
        }

        List<Map.Entry<Key, List<String>>> read() {
            assertThat(closed).as("a spill is read after it was closed").isFalse();
            return rows;
        }

        @Override
        public long rows() {
            return rows.size();
        }

        @Override
        public long bytes() {
            return bytes;
        }

        @Override
        public String digest() {
            return digest;
        }

        @Override
        public boolean endsInsideLine() {
            return endsInsideLine;
        }

        @Override
        public void close() {
            openSpills -= closed ? 0 : 1;
            closed = true;
        }
    }
}
