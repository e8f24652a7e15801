package almanac.engine.core;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** An error as a client sees it. {@code details} are further fields, such as {@code line}: strings or numbers. */
public record Problem(ErrorCode code, String message, Map<String, Object> details) {
    private static final int QUOTED_CHARS = 200;

    /** A user's text or list for a message, cut short if it is long. */
    public static String quote(Object text) {
        String whole = text instanceof List<?> list
                ? list.stream().map(String::valueOf).collect(Collectors.joining(", "))
                : text.toString();
        boolean tooLong = whole.codePointCount(0, whole.length()) > QUOTED_CHARS;
        return "'" + (tooLong ? whole.substring(0, whole.offsetByCodePoints(0, QUOTED_CHARS)) + "…" : whole) + "'";
    }

    /** What a purge leaves of it, since a text may quote a row. */
    public Problem withoutTexts() {
        Map<String, Object> numbers = new TreeMap<>(details);
        numbers.values().removeIf(value -> !(value instanceof Number));
        return new Problem(
                code,
                "This request was refused, and the reason went with a purge of the table. Send it with a new Idempotency-Key.",
                numbers);
    }

    public Problem with(String field, Object value) {
        Map<String, Object> more = new TreeMap<>(details);
        more.put(field, value);
        return new Problem(code, message, more);
    }
}
