package almanac.format.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Locale;

/** The chunks of a {@link Shape}, or of a CSV file without a header or line breaks in cells. It stands in for the parser. */
final class Input {
    static final int CHUNK_BYTES = Integer.getInteger("chunk", 4 << 20);

    private final Shape shape;
    private final Iterator<String> lines;
    private final long mostBytes;
    private final StringBuilder made = new StringBuilder();
    private final byte[] text = new byte[4 * CHUNK_BYTES + (1 << 20)];
    private final int[] bounds = new int[2 * CHUNK_BYTES + (1 << 20)];
    long rows;
    long bytes;

    Input(String name, long mostBytes) {
        this.mostBytes = mostBytes;
        shape = name.endsWith(".csv") ? null : Shape.valueOf(name.toUpperCase(Locale.ROOT));
        try {
            lines = shape == null ? Files.readAllLines(Path.of(name)).iterator() : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Null at the end. Its arrays serve the next one too. */
    Chunk next() {
        made.setLength(0);
        int count = 0;
        for (; bytes < mostBytes && made.length() < CHUNK_BYTES && (shape != null || lines.hasNext()); count++) {
            if (shape != null) {
                shape.write(made, rows + count);
            } else {
                made.append(lines.next()).append('\n');
            }
        }
        byte[] encoded = made.toString().getBytes(UTF_8);
        System.arraycopy(encoded, 0, text, 0, encoded.length);
        rows += count;
        bytes += encoded.length;
        return count == 0 ? null : new Chunk(text, bounds, scan(encoded.length) / count, count);
    }

    /** Writes the rows as the records of release 0.2.0. */
    static void records(Chunk chunk, int from, int to, Encoder out) {
        for (int row = from; row < to; row++) {
            int cellBytes = 0;
            for (int field = 1; field < chunk.fields(); field++) {
                int length = chunk.end(row, field) - chunk.start(row, field);
                cellBytes += Encoder.numberBytes(length) + length;
            }
            for (int field = 0; field < chunk.fields(); field++) {
                int length = chunk.end(row, field) - chunk.start(row, field);
                (field == 0 ? out.number(length).number(cellBytes) : out.number(length))
                        .raw(chunk.text(), chunk.start(row, field), length);
            }
        }
    }

    static byte[] cells(Chunk chunk, int row) {
        Encoder out = new Encoder();
        for (int field = 1; field < chunk.fields(); field++) {
            out.bytes(chunk.cell(row, field));
        }
        return out.toBytes();
    }

    private int scan(int length) {
        int count = 0;
        for (int at = 0; at < length; at++) {
            bounds[count++] = at;
            int end = at;
            if (text[at] == '"') {
                for (at++; text[at] != '"' || text[++at] == '"'; ) {
                    text[end++] = text[at++];
                }
            } else {
                while (text[at] != ',' && text[at] != '\n') {
                    end = ++at;
                }
            }
            bounds[count++] = end;
        }
        return count / 2;
    }
}
