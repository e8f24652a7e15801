package almanac.engine;

import java.util.Map;
import java.util.TreeMap;

/** An error as a client sees it. {@code details} are further fields, such as {@code line}: strings or numbers. */
public record Problem(ErrorCode code, String message, Map<String, Object> details) {
    public Problem with(String field, Object value) {
        Map<String, Object> more = new TreeMap<>(details);
        more.put(field, value);
        return new Problem(code, message, more);
    }
}
