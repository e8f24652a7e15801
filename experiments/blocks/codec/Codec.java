package almanac.format.block;

import almanac.format.Encoder;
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
    }

    List<Column> columns() {
        return List.of(columns);
    }

    Column column(int field) {
        return columns[field];
    }

    int fields() {
        return columns.length;
    }

    int headBytes() {
        return headBytes;
    }

    /** Puts the column that the batch has in hand into its heads. */
    void pack(Batch batch, int field) {
        forms[field].pack(batch, codeBounds[2 * field + 1]);
        batch.put(batch.codes, codeBounds[2 * field], forms[field].codeBits());
    }

    /** The length of the row at an offset. It reads the head and the tail's length. */
    int rowBytes(byte[] row, int head) {
        if ((row[head] & 1) == 0) {
            return headBytes;
        }
        int tailBytes = Words.number(row, head + headBytes);
        return headBytes + Encoder.numberBytes(tailBytes) + tailBytes;
    }

    /** Appends a row's first fields, each with its length. */
    void unpack(byte[] row, int head, int fields, Buffer out) {
        Form[] forms = this.forms;
        int[] codeBounds = this.codeBounds;
        int tail = head + headBytes;
        tail += (row[head] & 1) == 0 ? 0 : Encoder.numberBytes(Words.number(row, tail));
        int keyAt = out.size;
        int at = keyAt;
        byte[] bytes = out.reach(at + room);
        for (int field = 0; field < fields; field++) {
            int bit = codeBounds[2 * field];
            int codeEnd = codeBounds[2 * field + 1];
            int code = (int) Words.bitsFrom(row, head, bit) & ~(-1 << (codeEnd - bit));
            if (code == 0) {
                out.size = at;
                tail = columns[field].unpackText(row, tail, out, room);
                bytes = out.bytes;
                at = out.size;
            } else if (forms[field] instanceof Pattern pattern) {
                at = pattern.unpack(code, row, head, codeEnd, bytes, at);
            } else if (forms[field] instanceof Dictionary dictionary) {
                at = dictionary.unpack(code, bytes, at);
            } else {
                at = SameAsKey.unpack(bytes, keyAt, at);
            }
        }
        out.size = at;
    }
}
