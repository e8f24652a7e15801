package almanac.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Conversions between JSON and plain values. */
final class Json {
    static final String DROPPED_AT = "dropped_at";

    /** Column names stay out of Jackson's shared table of names, which fails when too many hash alike. */
    private static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .build());

    private Json() {}

    static JsonTree parse(byte[] bytes) {
        return new JsonTree(MAPPER.readTree(bytes));
    }

    static byte[] bytes(Object value) {
        return ExactText.utf8(MAPPER.writeValueAsString(value));
    }

    static JsonTree tree(Object value) {
        return new JsonTree(MAPPER.valueToTree(value));
    }

    /** An error in the API's shape, made cheaply enough for each lookup of a missing table. */
    static JsonTree error(String code, String message, @Nullable Boolean stale) {
        return error(code, message, stale, KnownTable.UNTOLD);
    }

    static JsonTree error(String code, String message, @Nullable Boolean stale, long droppedAt) {
        ObjectNode reply = JsonNodeFactory.instance.objectNode();
        ObjectNode error = reply.putObject("error").put("code", code).put("message", message);
        if (droppedAt != KnownTable.UNTOLD) {
            error.put(DROPPED_AT, droppedAt);
        }
        return new JsonTree(stale == null ? reply : reply.put("stale", stale));
    }

    static <T> List<T> list(JsonTree array, Function<JsonTree, T> element) {
        return array.valueStream().map(element).toList();
    }

    /** A row, with its columns in the table's order; empty for a JSON null or a missing field. */
    static Optional<Map<String, String>> row(JsonTree object) {
        if (!object.isObject()) {
            return Optional.empty();
        }
        Map<String, String> row = new LinkedHashMap<>();
        object.forEachEntry((column, value) -> row.put(column, value.asString()));
        return Optional.of(Collections.unmodifiableMap(row));
    }
}
