package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.keyed.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gathers rows that all have as many cells into a {@link Chunk}. One thread at a time. */
public final class ChunkBuffer {
    /** Bounds may take this much, or a little more than their text. */
    private static final int LEAST_BOUND_BYTES = 1 << 20;

    private final Buffer text = new Buffer(256);
    private byte @Nullable [] lent;
    private int[] bounds = new int[64];
    private int boundsEnd;
    private int fields;
    private int rows;

    public void clear() {
        lent = null;
        text.size = 0;
        boundsEnd = 0;
        rows = 0;
    }

    /** Adds a copy of the next field. */
    public void addField(byte[] source, int from, int to) {
        int moved = addText(source, from, to);
        addBounds(from + moved, to + moved);
    }

    /** Copies the text that holds the next fields, and returns how far it has moved. Their bounds are added by {@link #addBounds}. */
    public int addText(byte[] source, int from, int to) {
        int start = text.size;
        text.size += to - from;
        Words.copy(source, from, text.reach(text.size + Chunk.SLACK_BYTES), start, to - from);
        return start - from;
    }

    public void endRow() {
        fields = rows++ == 0 ? boundsEnd / 2 : fields;
        if (boundsEnd != 2 * rows * fields) {
            throw new IllegalArgumentException("the rows of one chunk differ in their number of cells");
        }
    }

    /** The array of bounds, with room after {@link #boundsEnd} for so many more fields. */
    public int[] reserve(int moreFields) {
        if (boundsEnd + 2 * moreFields > bounds.length) {
            bounds = Arrays.copyOf(bounds, boundsEnd + boundsEnd / 2 + 2 * moreFields);
        }
        return bounds;
    }

    public int boundsEnd() {
        return boundsEnd;
    }

    /** Adds the rows whose bounds the caller has written. Nothing is copied, so all of the chunk's rows must be in that text. */
    public void addInPlace(byte[] wholeText, int moreRows, int fieldsOfARow) {
        lent = wholeText;
        addReserved(0, moreRows, fieldsOfARow);
    }

    /** The array of text, with room after {@link #textBytes} for so many more. */
    public byte[] reserveText(int moreBytes) {
        return text.reach(text.size + moreBytes + Chunk.SLACK_BYTES);
    }

    /** Adds the rows whose text and bounds the caller has written where it had reserved them. */
    public void addReserved(int moreBytes, int moreRows, int fieldsOfARow) {
        text.size += moreBytes;
        fields = fieldsOfARow;
        rows += moreRows;
        boundsEnd += 2 * moreRows * fields;
    }

    public void add(Chunk other, int row) {
        for (int field = 0; field < other.fields(); field++) {
            addField(other.text(), other.start(row, field), other.end(row, field));
        }
        endRow();
    }

    /** The cells are in their stored form. */
    public void add(byte[] key, byte[] cells) {
        addField(key, 0, key.length);
        addCells(cells, 0, cells.length);
    }

    /** Adds the current record. */
    public void add(Records at) {
        addField(at.array(), at.keyStart(), at.valueStart());
        addCells(at.array(), at.valueStart(), at.end());
    }

    /** Adds all the records that are left. */
    public void addAll(Records records) {
        while (records.next()) {
            add(records);
        }
    }

    public int rows() {
        return rows;
    }

    /** Of the fields that it has copied. */
    public int textBytes() {
        return text.size;
    }

    /** Whether it should be emptied, because its fields are so many and so short. */
    public boolean isCrowded() {
        int textBytes = lent == null ? text.size : lent.length;
        return Integer.BYTES * boundsEnd >= Math.max(LEAST_BOUND_BYTES, textBytes + textBytes / 2);
    }

    /** Good until the next change. */
    public Chunk chunk() {
        return new Chunk(lent == null ? text.bytes : lent, bounds, fields, rows);
    }

    private void addCells(byte[] cells, int at, int end) {
        while (at < end) {
            int length = Words.number(cells, at);
            at += Encoder.numberBytes(length) + length;
            addField(cells, at - length, at);
        }
        endRow();
    }

    public void addBounds(int start, int end) {
        int[] all = reserve(1);
        all[boundsEnd++] = start;
        all[boundsEnd++] = end;
    }
}
