package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Reused;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Encodes RESP's values. The connections of one event loop share a writer, and each leaves it empty. */
final class RespWriter {
    private static final int KEPT_BYTES = 128 << 10;

    /** A type's byte, the digits of a long and a line break. */
    private static final int MAX_HEAD_BYTES = 22;

    private static final long NIL_OF_RESP2 = '$' | '-' << 8 | '1' << 16 | (long) Bytes.LINE_BREAK << 24;
    private static final long NIL_OF_RESP3 = '_' | Bytes.LINE_BREAK << 8;

    /** A cell's head and its line break. */
    private static final int MAX_CELL_FRAME_BYTES = 15;
    /** For each length that is stored in one byte, a line break and the head of such a bulk string. */
    private static final long[] CELL_HEADS = IntStream.range(0, 128)
            .mapToLong(length -> Words.get(Arrays.copyOf(("\r\n$" + length + "\r\n").getBytes(UTF_8), Long.BYTES), 0))
            .toArray();

    private byte[] buffer = new byte[KEPT_BYTES];
    private int size;

    int size() {
        return size;
    }

    /** Moves all that was written into a buffer for the connection. */
    ByteBuf take(Channel connection) {
        ByteBuf bytes = connection.alloc().ioBuffer(size).writeBytes(buffer, 0, size);
        empty();
        return bytes;
    }

    /** The same, to a place in a buffer. Returns how many bytes that was. */
    int moveTo(ByteBuffer target, int position) {
        int moved = size;
        target.put(position, buffer, 0, moved);
        empty();
        return moved;
    }

    /** Takes back what was written beyond an earlier size. */
    void truncate(int earlierSize) {
        size = earlierSize;
    }

    /** The bytes that some writing makes, to be written again as they are. */
    byte[] record(Runnable writing) {
        int start = size;
        writing.run();
        byte[] bytes = Arrays.copyOfRange(buffer, start, size);
        size = start;
        return bytes;
    }

    void status(String text) {
        raw(("+" + text + "\r\n").getBytes(UTF_8));
    }

    void error(Problem problem) {
        raw(("-" + lineOf(problem) + "\r\n").getBytes(UTF_8));
    }

    void error(String code, String message) {
        raw(("-" + lineOf(code, message, "") + "\r\n").getBytes(UTF_8));
    }

    static String lineOf(Problem problem) {
        Object stale = problem.details().get("stale");
        String label = stale == null ? "" : stale.equals(true) ? " stale=1" : " stale=0";
        Object droppedAt = problem.details().get(TableName.DROPPED_AT);
        return lineOf(
                problem.code().name(),
                problem.message(),
                droppedAt == null ? label : " " + TableName.DROPPED_AT + "=" + droppedAt + label);
    }

    /** A message may quote a user's text, which must not end the line. */
    private static String lineOf(String code, String message, String label) {
        return code + " " + message.replace('\r', ' ').replace('\n', ' ') + label;
    }

    void nil(boolean resp3) {
        reserve(Long.BYTES);
        Words.set(buffer, size, resp3 ? NIL_OF_RESP3 : NIL_OF_RESP2);
        size += resp3 ? 3 : 5;
    }

    /** Starts a map, which in version 2 of the protocol is an array of names and values in turn. */
    void map(int fields, boolean resp3) {
        head(resp3 ? '%' : '*', resp3 ? fields : 2L * fields);
    }

    /** Starts an array ({@code *}), or writes an integer ({@code :}). */
    void head(char type, long number) {
        reserve(MAX_HEAD_BYTES);
        size = putHead(buffer, size, type, number);
    }

    void bulk(String text) {
        bulk(text.getBytes(UTF_8));
    }

    void bulk(byte[] bytes) {
        bulk(bytes, 0, bytes.length);
    }

    void bulk(byte[] source, int from, int length) {
        reserve(MAX_HEAD_BYTES + length + Bytes.SLACK);
        byte[] out = buffer;
        int at = putHead(out, size, '$', length);
        Words.copy(source, from, out, at, length);
        Words.setShort(out, at + length, Bytes.LINE_BREAK);
        size = at + length + 2;
    }

    /**
     * For a bulk string that is written straight into {@link #array}, from the place that this returns. It should have that length,
     * but may have fewer bytes, and its writer may touch so many more. Nothing counts as written before {@link #endBulk}.
     */
    int beginBulk(int length, int spareBytes) {
        reserve(MAX_HEAD_BYTES + length + spareBytes);
        return putHead(buffer, size, '$', length);
    }

    byte[] array() {
        return buffer;
    }

    void endBulk(int start, int expectedLength, int length) {
        if (length == expectedLength) {
            Words.setShort(buffer, start + length, Bytes.LINE_BREAK);
            size = start + length + 2;
        } else {
            bulk(Arrays.copyOfRange(buffer, start, start + length));
        }
    }

    /** A number that isn't negative, as a bulk string. */
    void bulkOfDigits(long number) {
        reserve(2 * MAX_HEAD_BYTES);
        int end = Bytes.putDigits(buffer, putHead(buffer, size, '$', Bytes.digits(number)), number);
        Words.setShort(buffer, end, Bytes.LINE_BREAK);
        size = end + 2;
    }

    /** An array of the stored cells in a span, with the key among them unless {@code keyIndex} is -1. */
    void row(byte[] keys, int keyStart, int keyLength, byte[] cells, long span, int columns, int keyIndex) {
        reserve(Span.length(span) + keyLength + MAX_CELL_FRAME_BYTES * columns + MAX_HEAD_BYTES + Bytes.SLACK);
        byte[] out = buffer;
        int position = Span.start(span);
        // Each line break is written with the head that follows it.
        int at = putHead(out, size, '*', columns) - 2;
        for (int column = 0; column < columns; column++) {
            if (column == keyIndex) {
                at = putCell(out, at, keys, keyStart, keyLength);
            } else {
                int length = Words.number(cells, position);
                position += length < CELL_HEADS.length ? 1 : Encoder.numberBytes(length);
                at = putCell(out, at, cells, position, length);
                position += length;
            }
        }
        Words.setShort(out, at, Bytes.LINE_BREAK);
        size = at + 2;
    }

    /** A line break, and then a bulk string without its last. */
    private static int putCell(byte[] out, int position, byte[] source, int from, int length) {
        int at;
        if (length < CELL_HEADS.length) {
            long head = CELL_HEADS[length];
            Words.set(out, position, head);
            at = position + Long.BYTES - (Long.numberOfLeadingZeros(head) >>> 3);
        } else {
            Words.setShort(out, position, Bytes.LINE_BREAK);
            at = putLongHead(out, position + 2, '$', length);
        }
        Words.copy(source, from, out, at, length);
        return at + length;
    }

    void raw(byte[] bytes) {
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, size, bytes.length);
        size += bytes.length;
    }

    private void empty() {
        Reused.spoil(buffer, size);
        size = 0;
        if (buffer.length > KEPT_BYTES) {
            buffer = new byte[KEPT_BYTES];
        }
    }

    private void reserve(int more) {
        if (more > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(size + more, size + size / 2));
        }
    }

    private static int putHead(byte[] out, int position, char type, long number) {
        if (number < 10) {
            Words.set(out, position, type | ('0' + number) << 8 | (long) Bytes.LINE_BREAK << 16);
            return position + 4;
        }
        if (number < 100) {
            long digits = '0' + number / 10 | ('0' + number % 10) << 8;
            Words.set(out, position, type | digits << 8 | (long) Bytes.LINE_BREAK << 24);
            return position + 5;
        }
        return putLongHead(out, position, type, number);
    }

    private static int putLongHead(byte[] out, int position, char type, long number) {
        out[position] = (byte) type;
        int end = Bytes.putDigits(out, position + 1, number);
        Words.setShort(out, end, Bytes.LINE_BREAK);
        return end + 2;
    }
}
