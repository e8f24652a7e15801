package almanac.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.codec.Chunk;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.keyed.StoredRows;
import almanac.format.rows.RowFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** Rows for tests, each as its key and cells. A field is any bytes, as a Latin-1 string. */
public final class AnyRows {
    private static final int KINDS = 12;

    private AnyRows() {}

    /** Columns that change their kind now and then, with some odd cells and some that are one bit off. */
    public static List<List<List<String>>> chunks(SplittableRandom random, int fields, int mostRows) {
        int[] kinds = random.ints(fields, 0, KINDS).toArray();
        int oddOneIn = 1 << random.nextInt(4, 20);
        List<List<List<String>>> chunks = new ArrayList<>();
        for (int left = 1 + random.nextInt(6); left > 0; left--) {
            chunks.add(new ArrayList<>());
            for (int rows = 1 + random.nextInt(mostRows); rows > 0; rows--) {
                List<String> row = new ArrayList<>();
                for (int kind : kinds) {
                    String cell = cell(
                            random,
                            random.nextInt(oddOneIn) == 0 ? random.nextInt(KINDS) : kind,
                            row.isEmpty() ? "k" + random.nextInt() : row.getFirst());
                    row.add(random.nextInt(oddOneIn) == 0 ? oneBitOff(random, cell) : cell);
                }
                chunks.getLast().add(row);
            }
            if (random.nextInt(3) == 0) {
                kinds[random.nextInt(fields)] = random.nextInt(KINDS);
            }
        }
        return chunks;
    }

    public static String cell(SplittableRandom random, int kind, String key) {
        return switch (kind) {
            case 0 -> Integer.toString(random.nextInt(100_000, 1_000_000));
            case 1 -> Long.toString(random.nextLong() >> random.nextInt(64));
            case 2 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 3 ->
                HexFormat.of().withUpperCase().toHexDigits(random.nextLong()).repeat(4);
            case 4 -> random.nextInt(20) == 0 ? "n" + random.nextInt(9999) : "";
            case 5 -> "tier".repeat(random.nextInt(8)) + "\0".repeat(random.nextInt(3));
            case 6 -> key;
            case 7 -> bytes(random, random.nextInt(20), 256);
            case 8 -> "the " + bytes(random, random.nextInt(300), 6);
            case 9 -> "ÿÿab".repeat(random.nextInt(40)) + random.nextInt(1000);
            case 10 -> "x".repeat(random.nextInt(60, 135));
            default -> "host-" + random.nextInt(1 << random.nextInt(1, 20)) + ".example.com";
        };
    }

    public static String oneBitOff(SplittableRandom random, String cell) {
        byte[] bytes = (cell.isEmpty() ? "\0" : cell).getBytes(ISO_8859_1);
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return new String(bytes, ISO_8859_1);
    }

    public static String bytes(SplittableRandom random, int length, int values) {
        return new String(random.ints(length, 0, values).toArray(), 0, length);
    }

    /** With no more slack than it must have. */
    public static Chunk chunk(List<List<String>> rows) {
        StringBuilder text = new StringBuilder();
        IntStream.Builder bounds = IntStream.builder();
        rows.forEach(row -> row.forEach(
                cell -> bounds.add(text.length()).add(text.append(cell).length())));
        byte[] bytes = text.repeat('7', Chunk.SLACK_BYTES).toString().getBytes(ISO_8859_1);
        return new Chunk(bytes, bounds.build().toArray(), rows.getFirst().size(), rows.size());
    }

    public static byte[] storedCells(List<String> row) {
        Encoder out = new Encoder();
        row.stream().skip(1).forEach(cell -> out.bytes(cell.getBytes(ISO_8859_1)));
        return out.toBytes();
    }

    public static Encoder records(List<List<String>> rows) {
        Encoder out = new Encoder();
        rows.forEach(row -> Records.write(row.getFirst().getBytes(ISO_8859_1), storedCells(row), out));
        return out;
    }

    public static List<List<String>> of(StoredRows.Batches batches) {
        List<List<String>> rows = new ArrayList<>();
        batches.forEach(at -> {
            while (at.next()) {
                rows.add(row(at.key(), at.value()));
            }
        });
        return rows;
    }

    public static List<String> row(byte[] key, byte[] cells) {
        List<String> row = new ArrayList<>(List.of(new String(key, ISO_8859_1)));
        for (Decoder in = new Decoder(cells); in.hasMore(); ) {
            row.add(new String(in.bytes(), ISO_8859_1));
        }
        return row;
    }

    /** As a listing or an export reads a row file. */
    public static List<List<String>> byWindows(FileRef file, byte[] bytes, int recordBytes) {
        StoredRows stored = RowFile.inStore(
                file,
                (offset, length) -> Arrays.copyOfRange(
                        bytes, Objects.checkFromIndexSize(offset, length, bytes.length), offset + length));
        return of(each -> {
            int place = 0;
            do {
                StoredRows.Window window = stored.window(place, recordBytes);
                window.rows().forEach(each);
                place = window.nextPlace();
            } while (place != 0);
        });
    }
}
