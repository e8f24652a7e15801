package almanac.server.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.Limits;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.util.Iterator;

/**
 * The scanner on FastCSV, in its cheapest form: a callback that makes no strings for ASCII cells. It writes each cell
 * back as UTF-8 over text that the library has already taken. Enough to time valid files; its errors are not worded.
 */
final class RecordScanner {
    static final int PADDING_BYTES = 32;
    static final int RECORD_TEXT_BYTES = 2 * Limits.ROW_BYTES + (64 << 10);
    static final String ROW_TOO_LONG = "the row is too long";

    final int[] starts;
    final int[] lengths;

    private final byte[] text;
    private final Iterator<Object> records;
    private int written;
    private int cells;
    private int lines;

    RecordScanner(byte[] text, int end, byte separator, int maxCells) {
        this.text = text;
        starts = new int[maxCells];
        lengths = new int[maxCells];
        var handler = new AbstractBaseCsvCallbackHandler<Object>() {
            @Override
            protected void handleField(int cell, char[] chars, int offset, int length, boolean quoted) {
                store(cell, chars, offset, length);
            }

            @Override
            protected Object buildRecord() {
                cells = getFieldCount();
                lines = (int) getStartingLineNumber();
                return this;
            }
        };
        records = CsvReader.builder()
                .fieldSeparator((char) separator)
                .allowUnclosedQuote(false)
                .build(handler, new InputStreamReader(new ByteArrayInputStream(text, 0, end), UTF_8.newDecoder()))
                .iterator();
    }

    boolean next() {
        written = 0;
        try {
            return records.hasNext() && records.next() != null;
        } catch (CsvParseException e) {
            throw fault(e.getMessage());
        }
    }

    private void store(int cell, char[] chars, int offset, int length) {
        int all = 0;
        int bytes = length;
        for (int index = 0; index < length; index++) {
            all |= chars[offset + index];
            text[written + index] = (byte) chars[offset + index];
        }
        if (all > 127) {
            byte[] encoded = new String(chars, offset, length).getBytes(UTF_8);
            bytes = encoded.length;
            System.arraycopy(encoded, 0, text, written, bytes);
        }
        if (cell < starts.length) {
            starts[cell] = written;
            lengths[cell] = bytes;
        }
        written += bytes;
    }

    int cells() {
        return cells;
    }

    int lines() {
        return lines;
    }

    String cell(int index) {
        return new String(text, starts[index], lengths[index], UTF_8);
    }

    boolean isBlank() {
        return written == 0;
    }

    CsvFault fault(String message) {
        return new CsvFault(lines, message);
    }
}
