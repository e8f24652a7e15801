package almanac.cli.table;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A line of JSON Lines. Its own bytes are kept, since writing it anew would round its numbers and lose what isn't UTF-8.
 *
 * @param values some of its fields, by their paths. Null if it is no JSON object
 */
record EventLine(byte[] bytes, @Nullable Map<String, EventValue> values, boolean isBlank) {
    static boolean isSpace(byte next) {
        return next == ' ' || next == '\t' || next == '\r';
    }

    boolean isEvent() {
        return values != null;
    }

    /** Empty if it has no such field. */
    EventValue value(String path) {
        return values == null ? EventValue.EMPTY : values.getOrDefault(path, EventValue.EMPTY);
    }

    /** With those fields at its end, and a line feed. */
    void write(Map<String, @Nullable Object> more, OutputStream out) throws IOException {
        if (more.isEmpty()) {
            out.write(bytes);
        } else {
            int close = lastBefore(bytes.length);
            out.write(bytes, 0, close);
            if (bytes[lastBefore(close)] != '{') {
                out.write(',');
            }
            byte[] object = JsonMapper.shared().writeValueAsBytes(more);
            out.write(object, 1, object.length - 1);
        }
        out.write('\n');
    }

    /** The last byte before that place which is no white space. */
    private int lastBefore(int end) {
        int at = end - 1;
        while (isSpace(bytes[at])) {
            at--;
        }
        return at;
    }
}
