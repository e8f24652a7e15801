package almanac.server.sort;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import almanac.engine.AlmanacException;
import almanac.engine.port.Body;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.Encoding;
import almanac.engine.port.RowSorter;
import almanac.engine.port.RowSorter.Dialect;
import almanac.engine.port.RowSorter.Duplicates;
import almanac.engine.port.RowSorter.Sort;
import almanac.engine.port.RowSorter.Source;
import almanac.engine.port.RowSorter.Spill;
import almanac.format.Decoder;
import almanac.format.KeyHash;
import almanac.format.KeyedFile;
import almanac.format.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/** Drives a sorter as a builder does, and reads its files back. */
final class Uploads {
    static final Dialect PLAIN = dialect(false, null, null);
    static final Dialect GZIP = dialect(true, null, null);
    static final KeyHash HASH = new KeyHash(42);

    /** The first column is the key. */
    record Table(List<String> columns, Map<String, List<String>> rows) {}

    private Uploads() {}

    static Dialect dialect(boolean gzip, @Nullable String delimiter, @Nullable String charset) {
        Encoding encoding = new Encoding(gzip ? Encoding.Compression.GZIP : Encoding.Compression.NONE, charset);
        return new Dialect(encoding, delimiter, CsvLayout.UNSTATED, false);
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

    static Spill spill(RowSorter sorter, Body body, Dialect dialect, int part) {
        try (Source source = sorter.open(body, dialect, part).join()) {
            return source.spill(new Schema(source.header(), 0), HASH).join();
        }
    }

    static Table table(RowSorter sorter, Body body, Dialect dialect, Duplicates duplicates) {
        try (Source source = sorter.open(body, dialect, 1).join();
                Spill spill = source.spill(new Schema(source.header(), 0), HASH).join()) {
            return new Table(source.header(), rows(sorter.sort(List.of(spill), duplicates)));
        }
    }

    /** Also checks that each row is in the right file, in order, and can be looked up. */
    static Map<String, List<String>> rows(Sort sort) {
        Map<String, List<String>> rows = new HashMap<>();
        long lastHash = 0;
        for (int partition = 0; partition < 1 << sort.partitionBits(); partition++) {
            byte[] bytes = sort.file(partition).join();
            KeyedFile file = KeyedFile.of(bytes);
            int position = file.layout().recordsOffset();
            for (int row = 0; row < file.layout().rows(); row++) {
                Decoder lengths = new Decoder(bytes, position);
                int keyLength = lengths.count();
                int valueLength = lengths.count();
                byte[] key = Arrays.copyOfRange(bytes, lengths.position(), lengths.position() + keyLength);
                position = lengths.position() + keyLength + valueLength;
                long hash = HASH.of(key);
                boolean placed = Long.compareUnsigned(lastHash, hash) <= 0
                        && KeyHash.partition(hash, sort.partitionBits()) == partition;
                if (!placed || rows.put(new String(key, UTF_8), cells(file.get(hash, key))) != null) {
                    throw new AssertionError("misplaced or repeated: " + new String(key, UTF_8));
                }
                lastHash = hash;
            }
        }
        return rows;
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

    private static List<String> cells(byte[] stored) {
        List<String> cells = new ArrayList<>();
        for (Decoder in = new Decoder(stored); in.hasMore(); ) {
            cells.add(in.text());
        }
        return cells;
    }
}
