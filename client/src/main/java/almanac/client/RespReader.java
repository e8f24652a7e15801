package almanac.client;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Cuts one connection's bytes into replies. It resumes a long reply at its last whole row. Not thread-safe. */
final class RespReader {
    /** A reply: {@code Found} for a LOOKUP, {@code Results} for a BATCH, {@code Accepted} for any other command, or {@code Failed}. */
    sealed interface Answer {}

    record Found(Rows rows) implements Answer {}

    /** Its bytes last until more are appended. */
    record Results(BinaryReader bytes) implements Answer {}

    record Accepted() implements Answer {}

    /** Stands in the place of a reply that will come out of order. These are numbered from 1. */
    record Later() implements Answer {}

    /** The next reply is the one for which that {@link Later} stood. */
    record Next(long number) implements Answer {}

    record Failed(Problem problem) implements Answer {}

    static final int MAX_REPLY_BYTES = 256 << 20;
    private static final int IDLE_BYTES = 128 << 10;
    private static final int LABELS = 3;
    private static final Pattern DROPPED = Pattern.compile(" " + Json.DROPPED_AT + "=([0-9]{1,18})$");
    private static final String STALE = " stale=1";
    private static final String FRESH = " stale=0";
    private static final int REMEMBERED_HEADERS = 256;
    private static final int REMEMBERED_HEADER_BYTES = 4 << 10;

    private record Header(byte[] bytes, Columns columns) {}

    /** A reply whose rows are still arriving. Offsets count from its first byte. */
    private static final class Partial {
        final long version;
        final boolean stale;
        final Columns columns;
        final int[] rowAt;
        final BinaryWriter cells;
        int rowsRead;
        int bytesRead;
        int cellBytes;

        Partial(long version, boolean stale, Columns columns, int keys, int bytesRead) {
            this.version = version;
            this.stale = stale;
            this.columns = columns;
            this.rowAt = new int[keys];
            this.cells = new BinaryWriter(32 * keys);
            this.bytesRead = bytesRead;
        }
    }

    /** Every reply repeats its column names, so recent ones are decoded only once. */
    private final @Nullable Header[] headers = new Header[REMEMBERED_HEADERS];

    private byte[] buffer = new byte[IDLE_BYTES];
    private int start;
    private int end;
    private @Nullable Partial partial;

    void append(ByteBuf bytes) {
        assert spoilConsumed();
        int length = bytes.readableBytes();
        if (start == end || end + length > buffer.length) {
            int needed = buffered() + length;
            boolean resize = needed > buffer.length || (needed <= IDLE_BYTES && buffer.length > 8 * IDLE_BYTES);
            byte[] target = resize ? new byte[Math.max(IDLE_BYTES, needed + needed / 2)] : buffer;
            System.arraycopy(buffer, start, target, 0, buffered());
            buffer = target;
            end -= start;
            start = 0;
        }
        bytes.readBytes(buffer, end, length);
        end += length;
    }

    /** Only with assertions on, so that tests notice a reader that keeps a part of the buffer. */
    private boolean spoilConsumed() {
        Arrays.fill(buffer, 0, start, (byte) 0xa5);
        return true;
    }

    int buffered() {
        return end - start;
    }

    /**
     * The next reply, or null until all of it is here.
     *
     * @param asked what it answers, if that is a LOOKUP
     */
    @Nullable
    Answer next(@Nullable Query asked) {
        if (start == end) {
            return null;
        }
        try {
            if (partial == null) {
                RespCursor cursor = new RespCursor(buffer, start, end);
                if (cursor.peek() == ':') {
                    Next next = new Next(cursor.number(':'));
                    start = cursor.position();
                    return next;
                }
                if (cursor.peek() == '$') {
                    Results results = new Results(cursor.binary());
                    start = cursor.position();
                    return results;
                }
                if (cursor.peek() != '*') {
                    return status(cursor);
                }
                RespCursor.check(asked != null);
                partial = labels(cursor, Objects.requireNonNull(asked).keys().size());
            }
            return rows(partial, Objects.requireNonNull(asked));
        } catch (RespCursor.Incomplete moreToCome) {
            return null;
        }
    }

    private Answer status(RespCursor cursor) {
        byte type = cursor.peek();
        RespCursor.check(type == '+' || type == '-');
        String line = cursor.line();
        start = cursor.position();
        if (type == '+') {
            return line.equals("LATER") ? new Later() : new Accepted();
        }
        return new Failed(problem(line));
    }

    /** @param line an error without its dash */
    static Problem problem(String line) {
        int space = line.indexOf(' ');
        String code = space < 0 ? line : line.substring(0, space);
        boolean stale = line.endsWith(STALE);
        boolean labelled = code.equals("TABLE_NOT_FOUND") && (stale || line.endsWith(FRESH));
        int messageEnd = line.length() - (labelled ? STALE.length() : 0);
        String message = line.substring(Math.min(space + 1, messageEnd), messageEnd);
        long droppedAt = KnownTable.UNTOLD;
        Matcher dropped = DROPPED.matcher(message);
        if (labelled && dropped.find()) {
            droppedAt = Long.parseLong(dropped.group(1));
            message = message.substring(0, dropped.start());
        }
        return new Problem(0, Json.error(code.toLowerCase(Locale.ROOT), message, labelled ? stale : null, droppedAt));
    }

    private Partial labels(RespCursor cursor, int keys) {
        RespCursor.check(cursor.number('*') == LABELS + (long) keys);
        long version = cursor.number(':');
        boolean stale = cursor.number(':') != 0;
        int headerAt = cursor.position();
        cursor.skipStrings(cursor.number('*'));
        return new Partial(version, stale, columns(headerAt, cursor.position()), keys, cursor.position() - start);
    }

    private Columns columns(int from, int to) {
        int hash = 0;
        for (int at = from; at < to; at++) {
            hash = 31 * hash + buffer[at];
        }
        int slot = Math.floorMod(hash, headers.length);
        Header known = headers[slot];
        if (known != null && Arrays.equals(known.bytes(), 0, known.bytes().length, buffer, from, to)) {
            return known.columns();
        }
        RespCursor cursor = new RespCursor(buffer, from, to);
        String[] names = new String[(int) cursor.number('*')];
        Arrays.setAll(names, unused -> cursor.string());
        Columns columns = Columns.whole(List.of(names));
        if (to - from <= REMEMBERED_HEADER_BYTES) {
            headers[slot] = new Header(Arrays.copyOfRange(buffer, from, to), columns);
        }
        return columns;
    }

    private Answer rows(Partial reply, Query asked) {
        RespCursor cursor = new RespCursor(buffer, start + reply.bytesRead, end);
        reply.cells.cutTo(reply.cellBytes);
        while (reply.rowsRead < reply.rowAt.length) {
            // Nil may be written as a string or as an array.
            boolean array = cursor.peek() == '*';
            long values = cursor.number(array ? '*' : '$');
            RespCursor.check(values == -1 || (array && values == reply.columns.cellsInRow()));
            reply.rowAt[reply.rowsRead] = values == -1 ? Rows.ABSENT : reply.cellBytes;
            for (long cell = 0; cell < values; cell++) {
                cursor.copyString(reply.cells);
            }
            reply.rowsRead++;
            reply.bytesRead = cursor.position() - start;
            reply.cellBytes = reply.cells.length();
        }
        start = cursor.position();
        partial = null;
        return new Found(new Rows(asked, reply.version, reply.stale, reply.columns, reply.cells.array(), reply.rowAt));
    }
}
