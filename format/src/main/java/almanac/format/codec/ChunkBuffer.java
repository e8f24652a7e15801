package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.keyed.Records;
import java.util.Arrays;

/** Gathers rows that all have as many cells into a {@link Chunk}. One thread at a time. */
public final class ChunkBuffer {
    private final Buffer text = new Buffer(256);
    private int[] bounds = new int[64];
    private int boundsEnd;
    private int fields;
    private int rows;

    /** Adds all the records that are left. */
    public void addAll(Records records) {
        int from = records.end();
        int length = records.limit() - from;
        int at = text.size;
        byte[] bytes = text.reach(at + length + Chunk.SLACK_BYTES);
        System.arraycopy(records.array(), from, bytes, at, length);
        text.size += length;
        while (at < text.size) {
            int keyBytes = Words.number(bytes, at);
            at += Encoder.numberBytes(keyBytes);
            int cellBytes = Words.number(bytes, at);
            at += Encoder.numberBytes(cellBytes);
            addField(at, at + keyBytes);
            at = addCells(at + keyBytes, cellBytes);
        }
    }

    /** The cells are in their stored form. */
    public void add(byte[] key, byte[] cells) {
        addField(append(key, 0, key.length), text.size);
        addCells(append(cells, 0, cells.length), cells.length);
    }

    public void add(Chunk other, int row) {
        for (int field = 0; field < other.fields(); field++) {
            addField(append(other.text(), other.start(row, field), other.end(row, field)), text.size);
        }
        endRow();
    }

    public int rows() {
        return rows;
    }

    /** What its text and its bounds take. */
    public int bytes() {
        return text.size + Integer.BYTES * boundsEnd;
    }

    /** Good until the next change. */
    public Chunk chunk() {
        return new Chunk(text.bytes, bounds, fields, rows);
    }

    public void clear() {
        text.size = 0;
        boundsEnd = 0;
        rows = 0;
    }

    private int append(byte[] source, int from, int to) {
        int start = text.size;
        text.size += to - from;
        System.arraycopy(source, from, text.reach(text.size + Chunk.SLACK_BYTES), start, to - from);
        return start;
    }

    private int addCells(int at, int bytes) {
        for (int end = at + bytes; at < end; ) {
            int length = Words.number(text.bytes, at);
            at += Encoder.numberBytes(length) + length;
            addField(at - length, at);
        }
        endRow();
        return at;
    }

    private void addField(int start, int end) {
        if (boundsEnd == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * boundsEnd);
        }
        bounds[boundsEnd++] = start;
        bounds[boundsEnd++] = end;
    }

    private void endRow() {
        fields = rows++ == 0 ? boundsEnd / 2 : fields;
        if (boundsEnd != 2 * rows * fields) {
            throw new IllegalArgumentException("the rows of one chunk differ in their number of cells");
        }
    }
}
