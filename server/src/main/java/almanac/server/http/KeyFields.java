package almanac.server.http;

import almanac.engine.core.KeyChoice;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.readers.options.Fields;
import java.util.List;
import java.util.Map;

/** A table's key in requests and replies: {@code key} is one name, or an array of several, and {@code match} goes with it. */
final class KeyFields {
    private KeyFields() {}

    static KeyChoice read(Fields given) {
        return new KeyChoice(given.repeated("key"), given.choice("match", KeyKind.Match.class));
    }

    /** Adds the key and the columns. */
    static Map<String, Object> write(Schema schema, Map<String, Object> reply) {
        List<String> key = schema.key();
        reply.put("key", key.size() == 1 ? key.getFirst() : key);
        reply.put("match", schema.match().option());
        reply.put("columns", schema.columns());
        return reply;
    }
}
