package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import java.util.Collections;
import java.util.List;

/**
 * How the rows of a frame are packed. Any codec holds any row with its number of fields; a fitting one takes fewer bytes.
 * Immutable.
 *
 * <pre>
 * head  a bit that says whether a tail follows; each column's bits, as its {@link Form} says; zeros up to a whole byte
 * tail  its length; each cell whose code is 0, as {@link Column} says
 * </pre>
 */
public final class Codec {
    /** Where the key's code starts. */
    static final int FIRST_BIT = 1;

    private final Column[] columns;
    private final Form[] forms;

    /** For each field, the bit of the head at which its code starts, and that at which it ends. */
    private final int[] codeBounds;

    /** For each field, how many from it on are {@link Blank}, up to a run. */
    private final int[] blanks;

    private final int headBytes;

    /** The most that unpacking a head writes. */
    private final int room;

    Codec(List<Column> columns) {
        this.columns = columns.toArray(new Column[0]);
        forms = columns.stream().map(Column::form).toArray(Form[]::new);
        codeBounds = new int[2 * forms.length];
        int bit = FIRST_BIT;
        int bytes = 2 * Long.BYTES;
        for (int field = 0; field < forms.length; field++) {
            codeBounds[2 * field] = bit;
            codeBounds[2 * field + 1] = bit + forms[field].codeBits();
            bit += forms[field].bits();
            bytes += 1 + forms[field].longest();
        }
        headBytes = Math.ceilDiv(bit, Byte.SIZE);
        room = bytes;
        blanks = new int[forms.length + 1];
        for (int field = forms.length - 1; field >= 0; field--) {
            blanks[field] = forms[field] instanceof Blank ? Math.min(Blank.MAX_RUN, blanks[field + 1] + 1) : 0;
        }
    }

    /** Leaves every cell as it is. */
    static Codec plain(int fields) {
        return new Codec(Collections.nCopies(fields, new Column(Dictionary.EMPTY, Symbols.NONE)));
    }

    List<Column> columns() {
        return List.of(columns);
    }

    Column column(int field) {
        return columns[field];
    }

    public int fields() {
        return columns.length;
    }

    public int headBytes() {
        return headBytes;
    }

    /** The most that {@link #rowBytes} reads. */
    public int bytesThatTellLength() {
        return headBytes + Column.MAX_LENGTH_BYTES;
    }

    /** Puts the column that the batch has in hand into its heads. */
    void pack(Batch batch, int field) {
        forms[field].pack(batch, codeBounds[2 * field + 1]);
        batch.put(batch.codes, codeBounds[2 * field], forms[field].codeBits());
    }

    /** The length of the row at an offset. It reads the head and the tail's length. */
    public int rowBytes(byte[] row, int head) {
        if ((row[head] & 1) == 0) {
            return headBytes;
        }
        int tailBytes = Words.number(row, head + headBytes);
        return headBytes + Encoder.numberBytes(tailBytes) + tailBytes;
    }

    /** Appends a row's first fields, each with its length. */
    public void unpack(byte[] row, int head, int fields, Buffer out) {
        unpack(row, head, fields, out, out);
    }

    /** The same, with the key in one buffer and the cells in another. */
    public void unpack(byte[] row, int head, int fields, Buffer key, Buffer cells) {
        int keyAt = key.size;
        int tail = unpackKey(row, head, key);
        unpack(row, head, tail, 1, fields, cells, key.bytes, keyAt);
    }

    private int unpackKey(byte[] row, int head, Buffer out) {
        int tail = head + headBytes;
        tail += (row[head] & 1) == 0 ? 0 : Encoder.numberBytes(Words.number(row, tail));
        int code = (int) Words.bitsFrom(row, head, FIRST_BIT) & ~(-1 << (codeBounds[1] - FIRST_BIT));
        if (code != 0 && forms[0] instanceof Pattern pattern) {
            out.size = pattern.unpack(code, row, head, codeBounds[1], out.reach(out.size + room), out.size);
            return tail;
        }
        return unpack(row, head, tail, 0, 1, out, out.bytes, out.size);
    }

    /** Appends the fields between two numbers, and returns where the tail goes on. */
    private int unpack(byte[] row, int head, int tail, int first, int fields, Buffer out, byte[] key, int keyAt) {
        Form[] forms = this.forms;
        int[] codeBounds = this.codeBounds;
        int at = out.size;
        byte[] bytes = out.reach(at + room);
        for (int field = first; field < fields; field++) {
            int bit = codeBounds[2 * field];
            int codeEnd = codeBounds[2 * field + 1];
            int bits = (int) Words.bitsFrom(row, head, bit);
            int code = bits & ~(-1 << (codeEnd - bit));
            if (code == 0) {
                out.size = at;
                tail = columns[field].unpackText(row, tail, out, room);
                bytes = out.bytes;
                at = out.size;
            } else if (forms[field] instanceof Dictionary dictionary) {
                at = dictionary.unpack(code, bytes, at);
            } else if (forms[field] instanceof Pattern pattern) {
                at = pattern.unpack(code, row, head, codeEnd, bytes, at);
            } else if (blanks[field] > 0) {
                int empty = Math.min(Integer.numberOfTrailingZeros(~bits), Math.min(blanks[field], fields - field));
                Blank.unpack(bytes, at);
                at += empty;
                field += empty - 1;
            } else {
                at = SameAsKey.unpack(key, keyAt, bytes, at);
            }
        }
        out.size = at;
        return tail;
    }
}
