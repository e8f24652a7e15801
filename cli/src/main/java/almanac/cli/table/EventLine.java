package almanac.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CodingErrorAction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * A line of JSON Lines. Its own bytes are kept, since writing it anew would round its numbers and lose what isn't UTF-8.
 *
 * @param texts some of its plain values as they are written, by their paths. Null if it is no JSON object
 */
record EventLine(byte[] bytes, @Nullable Map<String, String> texts) {
    /** @param paths of the values to note, and of the objects that those are in */
    static EventLine of(byte[] bytes, Set<String> paths) {
        try (JsonParser parser = JsonMapper.shared().createParser(decode(bytes))) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return new EventLine(bytes, null);
            }
            Map<String, String> texts = new HashMap<>();
            readObject(parser, "", paths, texts);
            return new EventLine(bytes, parser.nextToken() == null ? texts : null);
        } catch (JacksonException _) {
            return new EventLine(bytes, null);
        }
    }

    boolean isEvent() {
        return texts != null;
    }

    boolean isBlank() {
        return decode(bytes).isBlank();
    }

    /** Empty if it has no such plain value. The number 10.10 is another key than 10.1. */
    String text(String path) {
        return texts == null ? "" : texts.getOrDefault(path, "");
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
        while (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r') {
            at--;
        }
        return at;
    }

    /** Bytes that aren't UTF-8 become half of a surrogate pair, which no row's key has. One may well have U+FFFD. */
    private static String decode(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        if (text.indexOf('\uFFFD') >= 0) {
            try {
                text = UTF_8.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .replaceWith("\uDC00")
                        .decode(ByteBuffer.wrap(bytes))
                        .toString();
            } catch (CharacterCodingException e) {
                throw new IllegalStateException(e);
            }
        }
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    private static void readObject(JsonParser parser, String prefix, Set<String> paths, Map<String, String> texts) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            String path = prefix.isEmpty() ? name : prefix + name;
            JsonToken value = parser.nextToken();
            if (!paths.contains(path)) {
                parser.skipChildren();
            } else if (value == JsonToken.START_OBJECT) {
                readObject(parser, path + ".", paths, texts);
            } else {
                texts.put(path, value.isStructStart() || value == JsonToken.VALUE_NULL ? "" : parser.getString());
                parser.skipChildren();
            }
        }
    }
}
