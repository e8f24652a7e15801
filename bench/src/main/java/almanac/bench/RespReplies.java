package almanac.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses one connection's replies where they lie. A general codec would make an object for every cell. */
final class RespReplies {
    /** Ends the parsing of a reply whose last bytes have yet to come. It is parsed again from its start. */
    private static final class Incomplete extends Exception {
        Incomplete() {
            super(null, null, false, false);
        }
    }

    @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace or other state.
    private static final Incomplete INCOMPLETE = new Incomplete();

    private static final int MOST_BYTES = 64 << 20;

    private final Dataset dataset;
    private final RowText.Parser parser = new RowText.Parser();
    private final byte[][] columnNames;
    private byte[] bytes = new byte[16 << 10];
    private int start;
    private int position;
    private int end;
    private long[] rows = new long[100];
    private long version;
    private @Nullable String error;

    RespReplies(Dataset dataset) {
        this.dataset = dataset;
        columnNames = new byte[dataset.columns(Dataset.HOT)][];
        Arrays.setAll(columnNames, column -> Row.columnName(column).getBytes(ISO_8859_1));
    }

    void append(ByteBuf received) {
        int length = received.readableBytes();
        System.arraycopy(bytes, start, bytes, 0, end - start);
        end -= start;
        start = 0;
        if (end + length > bytes.length) {
            require(end + length <= MOST_BYTES, "a shorter reply");
            bytes = Arrays.copyOf(bytes, 2 * (end + length));
        }
        received.readBytes(bytes, end, length);
        end += length;
    }

    /**
     * Takes the reply to {@code lookup}, or with null to AUTH, if all of it has come.
     *
     * @throws BenchException if it has the wrong shape
     */
    boolean next(@Nullable Lookup lookup) {
        if (start == end) {
            return false;
        }
        position = start;
        try {
            error = bytes[position] == '-'
                    ? line().substring(1).split(" ", 2)[0].toLowerCase(Locale.ROOT)
                    : null;
            if (error == null && lookup == null) {
                require(line().equals("+OK"), "+OK");
            } else if (error == null && lookup != null) {
                answer(lookup);
            }
        } catch (Incomplete e) {
            return false;
        }
        start = position;
        return true;
    }

    @Nullable
    String error() {
        return error;
    }

    long version() {
        return version;
    }

    long[] rows() {
        return rows;
    }

    private void answer(Lookup lookup) throws Incomplete {
        int[] keys = lookup.keys();
        int columns = dataset.columns(lookup.table());
        require(number('*') == 3 + keys.length, "a row or nil for each key");
        version = number(':');
        number(':');
        require(number('*') == columns, "the table's columns");
        for (int column = 0; column < columns; column++) {
            int from = bulk();
            byte[] name = columnNames[column];
            require(Arrays.equals(name, 0, name.length, bytes, from, position - 2), "the table's columns");
        }
        if (rows.length < keys.length) {
            rows = new long[keys.length];
        }
        for (int i = 0; i < keys.length; i++) {
            rows[i] = row(lookup.table(), keys[i]);
        }
    }

    private long row(int table, int key) throws Incomplete {
        if (peek() == '$') {
            require(number('$') == -1, "nil or an array");
            return Row.ABSENT;
        }
        long cells = number('*');
        if (cells == -1) {
            return Row.ABSENT;
        }
        parser.start(dataset, table, key);
        for (long cell = 0; cell < cells; cell++) {
            int from = bulk();
            parser.cell(bytes, from, position - 2 - from);
        }
        return parser.finish();
    }

    /** Steps over a bulk string, and returns where its text starts. */
    private int bulk() throws Incomplete {
        long length = number('$');
        require(length >= 0, "a string");
        if (length + 2 > end - position) {
            throw INCOMPLETE;
        }
        int from = position;
        position += (int) length + 2;
        return from;
    }

    private long number(char type) throws Incomplete {
        require(take() == type, "another type");
        boolean negative = peek() == '-';
        position += negative ? 1 : 0;
        long number = 0;
        for (byte digit = take(); digit != '\r'; digit = take()) {
            require(digit >= '0' && digit <= '9', "a number");
            number = number * 10 + digit - '0';
        }
        take();
        return negative ? -number : number;
    }

    private String line() throws Incomplete {
        int from = position;
        while (peek() != '\n') {
            position++;
        }
        return new String(bytes, from, ++position - from, ISO_8859_1).strip();
    }

    private byte take() throws Incomplete {
        byte taken = peek();
        position++;
        return taken;
    }

    private byte peek() throws Incomplete {
        if (position >= end) {
            throw INCOMPLETE;
        }
        return bytes[position];
    }

    private void require(boolean holds, String expected) {
        if (!holds) {
            String reply = new String(bytes, start, Math.min(200, end - start), ISO_8859_1).replace("\r\n", " ");
            throw new BenchException("expected %s near byte %d of: %s".formatted(expected, position - start, reply));
        }
    }
}
