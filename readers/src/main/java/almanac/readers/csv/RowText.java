package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Limits;
import almanac.format.codec.ChunkBuffer;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** Gathers the text of one row's values, for files that don't hold it in place. Methods throw {@link CsvFault} for line 0. */
public final class RowText {
    /** A value up to this length is copied as two words. */
    private static final int SHORT_BYTES = 2 * Long.BYTES;

    private final Places places;
    private final int[] starts;
    private final int[] lengths;
    private final RecordWriter writer;
    private byte[] text = new byte[256];
    private int size;

    /** The columns from here on still have the last row's values. */
    private int orderedValues;

    private int valueStart;

    /** Has the bits of all the row's bytes that may be above ASCII. */
    private long seenBits;

    public RowText(Places places) {
        this.places = places;
        starts = new int[places.names().size()];
        lengths = new int[starts.length];
        writer = new RecordWriter(places, starts, lengths);
    }

    /** Starts a row whose values are all empty. */
    public void clear() {
        size = 0;
        valueStart = 0;
        seenBits = 0;
        orderedValues = 0;
    }

    /** What was appended since the last value is that of this column. */
    public void endValue(int column) {
        emptyUpTo(column);
        orderedValues = Math.max(orderedValues, column + 1);
        starts[column] = valueStart;
        lengths[column] = size - valueStart;
        valueStart = size;
    }

    private void append(ByteBuffer bytes) {
        int length = bytes.remaining();
        reserve(length);
        bytes.get(bytes.position(), text, size, length);
        noteAppended(length);
    }

    public void append(byte[] bytes, int from, int length) {
        reserve(length);
        if (length > SHORT_BYTES || from > bytes.length - SHORT_BYTES) {
            System.arraycopy(bytes, from, text, size, length);
            noteAppended(length);
            return;
        }
        long first = Words.get(bytes, from);
        long second = Words.get(bytes, from + Long.BYTES);
        Words.set(text, size, first);
        Words.set(text, size + Long.BYTES, second);
        seenBits |= Words.firstBytes(first, length) | Words.firstBytes(second, Math.max(0, length - Long.BYTES));
        size += length;
    }

    public void append(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        append(bytes, 0, bytes.length);
    }

    public void append(char[] chars, int from, int length) {
        reserve(length);
        int all = 0;
        for (int at = 0; at < length; at++) {
            all |= chars[from + at];
            text[size + at] = (byte) chars[from + at];
        }
        if (all < 0x80) {
            size += length;
            return;
        }
        try {
            append(UTF_8.newEncoder().encode(CharBuffer.wrap(chars, from, length)));
        } catch (CharacterCodingException _) {
            throw new CsvFault(0, "a value has half of a surrogate pair, which is not text. Mend it.");
        }
    }

    /** Checks the whole row, which may then be written. */
    public void finish() {
        emptyUpTo(starts.length);
        for (int column = 0; !Words.isAscii(seenBits) && column < starts.length; column++) {
            checkText(column);
        }
        String flaw = writer.measure(text);
        if (flaw != null) {
            throw new CsvFault(0, flaw);
        }
    }

    /** Returns about the bytes of its record. */
    public int addTo(ChunkBuffer rows) {
        return writer.add(text, 0, size, rows);
    }

    public static CsvFault tooLong() {
        return new CsvFault(0, "the row is over the limit of " + Limits.ROW_BYTES + " bytes. Shorten it.");
    }

    public static boolean isUtf8(byte[] text, int from, int to) {
        return Words.isAscii(text, from, to) || RecordScanner.firstInvalidByte(text, from, to) == to;
    }

    private void emptyUpTo(int column) {
        for (; orderedValues < column; orderedValues++) {
            starts[orderedValues] = 0;
            lengths[orderedValues] = 0;
        }
    }

    private void noteAppended(int length) {
        seenBits |= Words.isAscii(text, size, size + length) ? 0 : -1;
        size += length;
    }

    private void checkText(int column) {
        if (Words.isAscii(text, starts[column], starts[column] + lengths[column])) {
            return;
        }
        try {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(text, starts[column], lengths[column]));
        } catch (CharacterCodingException _) {
            throw new CsvFault(
                    0,
                    "column \"" + places.names().get(column)
                            + "\" holds bytes that are not UTF-8 text. Write binary values as hex or Base64.");
        }
    }

    private void reserve(int bytes) {
        if (bytes > Limits.ROW_BYTES - size) {
            throw tooLong();
        }
        if (size + bytes + SHORT_BYTES > text.length) {
            text = Arrays.copyOf(text, 2 * (size + bytes));
        }
    }
}
