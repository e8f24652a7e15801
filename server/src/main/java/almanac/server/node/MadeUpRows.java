package almanac.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.build.Matched;
import almanac.engine.core.Encoding;
import almanac.engine.core.FileFormat;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Schema;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** Files for a builder to rehearse on. Nothing is kept of them. */
final class MadeUpRows {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int PIECES = 6;

    /** Between them, they have each form of column. */
    static final List<Function<SplittableRandom, String>> SHAPES = List.of(
            dice -> dice.nextInt(10_000_000, 100_000_000) + "," + word(dice) + "," + dice.nextInt(1000, 2000),
            dice -> dice.nextLong(1L << 40) + "," + dice.nextInt(2000) + "," + word(dice) + word(dice),
            dice -> new UUID(dice.nextLong(), dice.nextLong()) + ",\"" + word(dice) + ", " + word(dice) + " "
                    + word(dice).repeat(dice.nextInt(30)) + "\"," + dice.nextBoolean());

    private MadeUpRows() {}

    /** Returns how many bytes they took. */
    static long pack(RowParser parser, Function<SplittableRandom, String> shape) {
        StringBuilder lines = new StringBuilder();
        for (SplittableRandom dice = new SplittableRandom(1); lines.length() < PIECE_BYTES; ) {
            lines.append(shape.apply(dice)).append('\n');
        }
        Iterator<byte[]> pieces = Stream.of(
                        List.of("key,one,other\n"), Collections.nCopies(PIECES, lines.toString()), List.of(""))
                .flatMap(List::stream)
                .map(text -> text.getBytes(US_ASCII))
                .iterator();
        RowParser.Dialect dialect = new RowParser.Dialect(
                new Encoding(Encoding.Compression.NONE, null, FileFormat.CSV), null, CsvLayout.UNSTATED, false);
        Packing packing = new Packing(new KeyHash(1));
        try (RowParser.Source source = parser.open(() -> completedFuture(pieces.next()), dialect, 1, Long.MAX_VALUE)
                .join()) {
            var reading = source.read(new Schema(source.header(), 0), () -> new Matched.Handler(packing.packer()));
            long bytes = 0;
            for (var chunk = reading.next().join();
                    chunk.isPresent();
                    chunk = reading.next().join()) {
                bytes += RowFile.seal(List.of(chunk.get().value())).length();
            }
            return bytes;
        }
    }

    private static String word(SplittableRandom dice) {
        return Integer.toString(7919 * dice.nextInt(12), Character.MAX_RADIX);
    }
}
