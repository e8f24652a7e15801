package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A whole reply. Its body is the first {@code length} bytes of the array. */
record Reply(int status, String contentType, Map<String, String> headers, byte[] body, int length) {
    static final String JSON_TYPE = "application/json";

    /** Stands for a reply that its handler has streamed by itself. */
    static final Reply STREAMED = of(0, "", new byte[0]);

    private static final JsonMapper JSON = new JsonMapper();

    static Reply of(int status, String contentType, byte[] body) {
        return new Reply(status, contentType, Map.of(), body, body.length);
    }

    static Reply json(Object value) {
        return json(200, value);
    }

    static Reply json(int status, Object value) {
        return of(status, JSON_TYPE, JSON.writeValueAsBytes(value));
    }

    static Reply version(long version) {
        return version(version, Map.of());
    }

    static Reply version(long version, Map<String, String> headers) {
        byte[] body = ("{\"version\":" + version + "}").getBytes(UTF_8);
        return new Reply(200, JSON_TYPE, headers, body, body.length);
    }

    static Reply error(Problem problem) {
        Map<String, Object> body = fields("error", errorFields(problem));
        if (problem.code() == ErrorCode.VERSION_NOT_REACHED || problem.code() == ErrorCode.TABLE_NOT_FOUND) {
            body.putAll(problem.details());
        }
        Reply reply = json(problem.code().status(), body);
        return switch (reply.status) {
            case 401 -> reply.with("WWW-Authenticate", "Bearer");
            case 429, 503 ->
                reply.with("Retry-After", String.valueOf(problem.details().getOrDefault("retry_after_seconds", 1)));
            default -> reply;
        };
    }

    static Map<String, Object> errorFields(Problem problem) {
        Map<String, Object> error = fields("code", problem.code().code(), "message", problem.message());
        error.putAll(problem.details());
        return error;
    }

    /** Null for 0, which stands for never. */
    static @Nullable String time(long millis) {
        return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
    }

    /** A JSON object, from names and values in turn. It keeps their order, and nulls. */
    static Map<String, Object> fields(@Nullable Object... namesAndValues) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int index = 0; index < namesAndValues.length; index += 2) {
            fields.put((String) namesAndValues[index], namesAndValues[index + 1]);
        }
        return fields;
    }

    Reply with(String header, String value) {
        Map<String, String> more = new LinkedHashMap<>(headers);
        more.put(header, value);
        return new Reply(status, contentType, more, body, length);
    }
}
