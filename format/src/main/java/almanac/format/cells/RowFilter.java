package almanac.format.cells;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the rows that meet some conditions, in their stored form. One thread at a time. */
public final class RowFilter {
    /** The column's cell is exactly that. */
    public record Where(int column, String value) {}

    private final Schema schema;
    private final int[] columns;
    private final byte[][] values;
    private final @Nullable TextSearch folded;
    private final long[] spans;
    private final Encoder scratch = new Encoder();

    /** @param contained a text that some cell must contain, in any case */
    public RowFilter(Schema schema, List<Where> wheres, @Nullable String contained) {
        this.schema = schema;
        columns = wheres.stream().mapToInt(Where::column).toArray();
        values = wheres.stream().map(where -> where.value().getBytes(UTF_8)).toArray(byte[][]::new);
        spans = new long[schema.columns().size()];
        byte[] text = contained == null ? null : contained.getBytes(UTF_8);
        folded = text == null ? null : new TextSearch(fold(text, Span.of(0, text.length)));
    }

    public boolean matches(byte[] key, byte[] cells) {
        return matches(key, Span.of(0, key.length), cells, 0);
    }

    public boolean matches(byte[] keys, long key, byte[] cells, int cellsStart) {
        split(key, cells, cellsStart);
        for (int where = 0; where < columns.length; where++) {
            if (!holds(where, keys, cells)) {
                return false;
            }
        }
        return folded == null || contains(keys, cells, folded);
    }

    /** Whether it meets any one of the conditions, as a patch must that makes a row match. */
    public boolean meetsAny(byte[] key, byte[] cells) {
        split(Span.of(0, key.length), cells, 0);
        for (int where = 0; where < columns.length; where++) {
            if (holds(where, key, cells)) {
                return true;
            }
        }
        return folded != null && contains(key, cells, folded);
    }

    private void split(long key, byte[] cells, int cellsStart) {
        Decoder in = new Decoder(cells, cellsStart);
        for (int column = 0; column < spans.length; column++) {
            spans[column] = column == schema.keyIndex() ? key : in.span();
        }
    }

    private boolean holds(int where, byte[] keys, byte[] cells) {
        long span = spans[columns[where]];
        int start = Span.start(span);
        byte[] from = columns[where] == schema.keyIndex() ? keys : cells;
        return Arrays.equals(from, start, start + Span.length(span), values[where], 0, values[where].length);
    }

    private boolean contains(byte[] keys, byte[] cells, TextSearch text) {
        for (int column = 0; column < spans.length; column++) {
            if (text.isIn(fold(column == schema.keyIndex() ? keys : cells, spans[column]))) {
                return true;
            }
        }
        return false;
    }

    /** A char for each byte, since the JDK searches strings with vector instructions, and arrays not at all. */
    private String fold(byte[] bytes, long span) {
        CaseFolding.fold(scratch.truncate(0).raw(bytes, Span.start(span), Span.length(span)), 0);
        return new String(scratch.array(), 0, scratch.size(), ISO_8859_1);
    }
}
