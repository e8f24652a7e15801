package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.Problem;
import almanac.engine.serve.Answer;
import almanac.format.Decoder;
import almanac.format.Keys;
import almanac.format.Rows;
import almanac.format.Schema;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Encodes replies. The connections of one event loop share a writer, and each leaves it empty. */
final class RespWriter {
    /** How much of a heavy answer is written before other connections have their turn. */
    static final int SLICE_BYTES = 128 << 10;

    private static final int KEPT_BYTES = 512 << 10;

    /** A type's byte, the digits of a long and a line break. */
    private static final int MAX_HEAD_BYTES = 22;

    private static final byte[] NIL_OF_RESP2 = "$-1\r\n".getBytes(UTF_8);
    private static final byte[] NIL_OF_RESP3 = "_\r\n".getBytes(UTF_8);

    private byte[] buffer = new byte[KEPT_BYTES];
    private int size;
    private @Nullable Schema lastSchema;
    private byte[] lastColumns = {};

    int size() {
        return size;
    }

    /** Moves all that was written into a buffer for the connection. */
    ByteBuf take(Channel connection) {
        ByteBuf bytes = connection.alloc().ioBuffer(size).writeBytes(buffer, 0, size);
        size = 0;
        if (buffer.length > KEPT_BYTES) {
            buffer = new byte[KEPT_BYTES];
        }
        return bytes;
    }

    /** Takes back what was written beyond an earlier size. */
    void truncate(int earlierSize) {
        size = earlierSize;
    }

    void status(String text) {
        raw(("+" + text + "\r\n").getBytes(UTF_8));
    }

    void error(Problem problem) {
        error(problem.code().name(), problem.message());
    }

    /** A message may quote a user's text, which must not end the line. */
    void error(String code, String message) {
        raw(("-" + code + " " + message.replace('\r', ' ').replace('\n', ' ') + "\r\n").getBytes(UTF_8));
    }

    /** Starts an array ({@code *}) or a map ({@code %}), or writes an integer ({@code :}). */
    void head(char type, long number) {
        reserve(MAX_HEAD_BYTES);
        size = putHead(buffer, size, type, number);
    }

    void bulk(String text) {
        bulk(text.getBytes(UTF_8));
    }

    void bulk(byte[] bytes) {
        reserve(MAX_HEAD_BYTES + bytes.length + 2);
        size = putBulk(buffer, size, bytes, 0, bytes.length);
    }

    /** The reply to a lookup of {@code count} of the keys, from {@code first} on. */
    void answer(Keys keys, int first, int count, Answer answer, boolean resp3) {
        labels(count, answer);
        for (int index = first; index < first + count; index++) {
            rowOrNil(keys, answer, index, resp3);
        }
    }

    /** The reply to a lookup in steps, each of which writes a slice and says whether more follows. */
    BooleanSupplier inSlices(Keys keys, Answer answer, boolean resp3) {
        int[] next = {0};
        return () -> {
            if (next[0] == 0) {
                labels(keys.count(), answer);
            }
            do {
                rowOrNil(keys, answer, next[0]++, resp3);
            } while (next[0] < keys.count() && size < SLICE_BYTES);
            return next[0] < keys.count();
        };
    }

    private void labels(int count, Answer answer) {
        head('*', 3L + count);
        head(':', answer.version());
        head(':', answer.stale() ? 1 : 0);
        columns(answer.schema());
    }

    private void rowOrNil(Keys keys, Answer answer, int index, boolean resp3) {
        if (answer.rows().found(index)) {
            row(keys, answer, index);
        } else {
            raw(resp3 ? NIL_OF_RESP3 : NIL_OF_RESP2);
        }
    }

    private void columns(Schema schema) {
        if (schema.equals(lastSchema)) {
            raw(lastColumns);
            return;
        }
        int start = size;
        head('*', schema.columns().size());
        schema.columns().forEach(this::bulk);
        lastColumns = Arrays.copyOfRange(buffer, start, size);
        lastSchema = schema;
    }

    private void row(Keys keys, Answer answer, int index) {
        Rows rows = answer.rows();
        int columns = answer.schema().columns().size();
        int keyIndex = answer.schema().keyIndex();
        int from = rows.start(index);
        reserve(rows.end(index) - from + keys.length(index) + (columns + 1) * MAX_HEAD_BYTES);
        byte[] out = buffer;
        int at = putHead(out, size, '*', columns);
        for (int column = 0; column < columns; column++) {
            if (column == keyIndex) {
                at = putBulk(out, at, keys.bytes(), keys.start(index), keys.length(index));
            } else {
                Decoder cell = new Decoder(rows.bytes(), from);
                int length = cell.count();
                at = putBulk(out, at, rows.bytes(), cell.position(), length);
                from = cell.position() + length;
            }
        }
        size = at;
    }

    private void raw(byte[] bytes) {
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, size, bytes.length);
        size += bytes.length;
    }

    private void reserve(int more) {
        if (more > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(size + more, size + size / 2));
        }
    }

    private static int putBulk(byte[] out, int position, byte[] source, int from, int length) {
        int at = putHead(out, position, '$', length);
        System.arraycopy(source, from, out, at, length);
        return putLineBreak(out, at + length);
    }

    private static int putHead(byte[] out, int position, char type, long number) {
        out[position] = (byte) type;
        if (number < 10) {
            out[position + 1] = (byte) ('0' + number);
            return putLineBreak(out, position + 2);
        }
        int end = position + 1;
        for (long rest = number; rest > 0; rest /= 10) {
            end++;
        }
        int at = end;
        for (long rest = number; rest > 0; rest /= 10) {
            out[--at] = (byte) ('0' + rest % 10);
        }
        return putLineBreak(out, end);
    }

    private static int putLineBreak(byte[] out, int position) {
        out[position] = '\r';
        out[position + 1] = '\n';
        return position + 2;
    }
}
