package almanac.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CodingErrorAction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds some fields in one line's object. Of all else it heeds only quotes and brackets. A JSON parser would refuse the whole line for
 * an odd escape, number or depth anywhere, which lets whoever can put text into an event keep it from being looked up.
 */
final class EventScanner {
    private static final int END = -1;

    private final byte[] line;
    private final Set<String> paths;
    private final Set<String> replaced;
    private final Map<String, EventValue> values = new HashMap<>();

    /** The line up to {@link #copied}, without the fields that are replaced. */
    private final ByteArrayOutputStream kept = new ByteArrayOutputStream(0);

    private int copied;
    private int at;

    /**
     * @param paths of the values to note, and of the objects that those are in
     * @param replaced the names of the fields to take out
     */
    EventScanner(byte[] line, Set<String> paths, Set<String> replaced) {
        this.line = line;
        this.paths = paths;
        this.replaced = replaced;
    }

    EventLine read() {
        boolean hasMark = line.length > 2 && line[0] == (byte) 0xef && line[1] == (byte) 0xbb && line[2] == (byte) 0xbf;
        at = hasMark ? 3 : 0;
        boolean isBlank = peek() == END;
        if (peek() != '{' || !readObject("") || peek() != END) {
            return new EventLine(line, null, isBlank);
        }
        if (copied == 0) {
            return new EventLine(line, values, false);
        }
        cut(line.length, line.length);
        return new EventLine(kept.toByteArray(), values, false);
    }

    /** From its opening brace. This and the methods below return false if the text is malformed. */
    private boolean readObject(String prefix) {
        int fieldStart = ++at;
        if (take('}')) {
            return true;
        }
        for (boolean followsKept = false; peek() == '"'; fieldStart = at) {
            int nameStart = at;
            String name = skipString() ? stringFrom(nameStart) : null;
            if (!take(':') || !readValue(name == null || prefix.isEmpty() ? name : prefix + name)) {
                return false;
            }
            int next = peek();
            if (!prefix.isEmpty() || name == null || !replaced.contains(name)) {
                followsKept = true;
            } else if (followsKept) {
                cut(fieldStart - 1, at);
            } else {
                cut(fieldStart, next == ',' ? at + 1 : at);
            }
            if (!take(',')) {
                return take('}');
            }
        }
        return false;
    }

    private boolean readValue(@Nullable String path) {
        int first = peek();
        int start = at;
        if (path == null || !paths.contains(path)) {
            return skipValue(first);
        }
        if (first == '{') {
            values.put(path, EventValue.NO_KEY);
            return readObject(path + ".");
        }
        if (!skipValue(first)) {
            return false;
        }
        if (first == '[') {
            values.put(path, EventValue.NO_KEY);
            paths.stream()
                    .filter(inner -> inner.startsWith(path + ".") || inner.startsWith(path + "["))
                    .forEach(inner -> values.putIfAbsent(inner, EventValue.NO_KEY));
        } else {
            values.put(
                    path, first == '"' ? EventValue.ofString(stringFrom(start)) : EventValue.ofBare(decode(start, at)));
        }
        return true;
    }

    private boolean skipValue(int first) {
        if (first == '"') {
            return skipString();
        }
        if (first == '{' || first == '[') {
            return skipNested();
        }
        int start = at;
        while (at < line.length && " \t\r,:{}[]\"".indexOf(line[at]) < 0) {
            at++;
        }
        return at > start;
    }

    private boolean skipNested() {
        for (int depth = 0; at < line.length; ) {
            byte next = line[at];
            if (next == '"') {
                var _ = skipString();
                continue;
            }
            at++;
            if (next == '{' || next == '[') {
                depth++;
            } else if ((next == '}' || next == ']') && --depth == 0) {
                return true;
            }
        }
        return false;
    }

    private boolean skipString() {
        for (int next = at + 1; next < line.length; next++) {
            if (line[next] == '"') {
                at = next + 1;
                return true;
            }
            if (line[next] == '\\') {
                next++;
            }
        }
        at = line.length;
        return false;
    }

    /** Of the string that was just skipped. Null if it has an escape that JSON lacks. */
    private @Nullable String stringFrom(int quote) {
        String text = decode(quote + 1, at - 1);
        try {
            return text.indexOf('\\') < 0 ? text : JsonMapper.shared().readValue('"' + text + '"', String.class);
        } catch (JacksonException _) {
            return null;
        }
    }

    /** Bytes that aren't UTF-8 become half of a surrogate pair, which no row's key has. One may well have U+FFFD. */
    private String decode(int from, int to) {
        String text = new String(line, from, to - from, UTF_8);
        if (text.indexOf('\uFFFD') < 0) {
            return text;
        }
        try {
            return UTF_8.newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .replaceWith("\uDC00")
                    .decode(ByteBuffer.wrap(line, from, to - from))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalStateException(e);
        }
    }

    private void cut(int from, int to) {
        kept.write(line, copied, from - copied);
        copied = to;
    }

    private boolean take(char expected) {
        boolean isNext = peek() == expected;
        at += isNext ? 1 : 0;
        return isNext;
    }

    /** Moves past white space. */
    private int peek() {
        while (at < line.length && EventLine.isSpace(line[at])) {
            at++;
        }
        return at < line.length ? line[at] & 0xff : END;
    }
}
