package almanac.client;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What new cells of a column must be like: see {@link Table#setRules}. Immutable: start from {@link #ANY}. An empty cell passes all but {@link #required}. */
public final class ColumnRule {
    public static final ColumnRule ANY = new ColumnRule(Map.of());

    public enum Type {
        /** A sign and digits. */
        INTEGER,
        /** Also a point and an exponent. */
        NUMBER,
        /** {@code true} or {@code false}, in any case. */
        BOOLEAN,
        /** RFC 3339, or a date. */
        TIMESTAMP,
        IP
    }

    private final Map<String, Object> fields;

    private ColumnRule(Map<String, Object> fields) {
        this.fields = fields;
    }

    public ColumnRule required() {
        return with("required", true);
    }

    /** Values stay text, and are never converted. */
    public ColumnRule type(Type type) {
        return with("type", type.name().toLowerCase(Locale.ROOT));
    }

    /** For the two numeric types, as is {@link #max}. */
    public ColumnRule min(BigDecimal least) {
        return with("min", least.toString());
    }

    public ColumnRule max(BigDecimal most) {
        return with("max", most.toString());
    }

    public ColumnRule oneOf(List<String> texts) {
        return with("one_of", List.copyOf(texts));
    }

    public ColumnRule maxLength(int characters) {
        return with("max_length", characters);
    }

    Map<String, Object> fields() {
        return fields;
    }

    private ColumnRule with(String name, Object value) {
        Map<String, Object> more = new TreeMap<>(fields);
        more.put(name, value);
        return new ColumnRule(more);
    }
}
