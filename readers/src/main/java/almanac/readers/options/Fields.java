package almanac.readers.options;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query options of a request, or the fields of a JSON object in its body. Names that aren't known are refused, so
 * that a typo can't switch a guard off. A JSON null is the same as a field left out, but for the same reason no condition may be null.
 */
public final class Fields {
    public static final Fields NONE = new Fields(Map.of());

    private static final Set<String> REPEATABLE = Set.of("rename", "key", "where", "columns");
    private static final Set<String> CONDITIONS =
            Set.of("if_match", "if_absent", "if_columns", "unchanged_since", "tenant_id", "base", "on_conflict");
    private static final int DEFAULT_PAGE_ITEMS = 100;
    private static final int MAX_PAGE_ITEMS = 10_000;

    private final Map<?, ?> values;

    private Fields(Map<?, ?> values) {
        this.values = values;
    }

    public static Fields ofQuery(@Nullable String query, List<String> known) {
        if (query == null) {
            return NONE;
        }
        Map<String, Object> values = new HashMap<>();
        Map<String, List<String>> repeated = new HashMap<>();
        for (String pair : query.replace('+', ' ').split("&")) {
            if (pair.isEmpty()) {
                continue;
            }
            int equals = pair.indexOf('=');
            String name = StrictText.percentDecoded(equals < 0 ? pair : pair.substring(0, equals));
            requireKnown("option", name, known);
            String value = equals < 0 ? "" : StrictText.percentDecoded(pair.substring(equals + 1));
            if (REPEATABLE.contains(name)) {
                List<String> all = repeated.computeIfAbsent(name, _ -> new ArrayList<>());
                all.add(value);
                values.put(name, all.size() == 1 ? value : all);
            } else if (values.put(name, value) != null) {
                throw ErrorCode.INVALID_REQUEST.because("The option " + name + " is given twice. Give it once.");
            }
        }
        return new Fields(values);
    }

    /** {@code json} is a tree of maps, lists and texts. */
    public static Fields ofObject(@Nullable Object json, String what, List<String> known) {
        Map<?, ?> values = object(json, what);
        for (Object name : values.keySet()) {
            requireKnown("field", name, known);
            if (values.get(name) == null && CONDITIONS.contains(name)) {
                throw ErrorCode.INVALID_REQUEST.because(
                        name + " is null, which is no condition. Give it a value, or leave it out."
                                + (name.equals("if_match") ? " For a row that must not exist, use if_absent." : ""));
            }
        }
        return new Fields(values);
    }

    /** A row's values by column name. */
    public static Map<String, String> row(@Nullable Object json) {
        // Sorted, so that a retry is the same request in whatever order its client writes the columns.
        Map<String, String> row = new TreeMap<>();
        object(json, "A row").forEach((column, value) -> row.put((String) column, cell(value)));
        return row;
    }

    /** These together with the request's options, for what may be given in either place. */
    public Fields and(Fields options) {
        if (options.values.isEmpty()) {
            return this;
        }
        Map<Object, Object> both = new HashMap<>(values);
        options.values.forEach((name, value) -> {
            if (both.put(name, value) != null) {
                throw ErrorCode.INVALID_REQUEST.because(name + " is in both the URL and the body. Give it once.");
            }
        });
        return new Fields(both);
    }

    public @Nullable Object get(String name) {
        return values.get(name);
    }

    /** Whether it was given as a JSON null, for the few fields in which that takes a setting away. */
    public boolean isNull(String name) {
        return values.containsKey(name) && values.get(name) == null;
    }

    public @Nullable String text(String name) {
        return switch (values.get(name)) {
            case null -> null;
            case String text -> text;
            default ->
                throw ErrorCode.INVALID_REQUEST.because(
                        name + " must be one value, not several, an array or an object.");
        };
    }

    public String requiredText(String name) {
        String text = text(name);
        if (text == null) {
            throw ErrorCode.INVALID_REQUEST.because("The request lacks " + name + ". Add it.");
        }
        return text;
    }

    public @Nullable Long number(String name) {
        String text = text(name);
        return text == null ? null : StrictText.number(name, text, 0, Long.MAX_VALUE);
    }

    public long number(String name, long otherwise) {
        return requireNonNullElse(number(name), otherwise);
    }

    public long requiredNumber(String name, long least, long most) {
        return StrictText.number(name, requiredText(name), least, most);
    }

    public @Nullable String oneOf(String name, String... choices) {
        String text = text(name);
        if (text != null && !List.of(choices).contains(text)) {
            throw ErrorCode.INVALID_REQUEST.because(
                    name + " must be " + String.join(" or ", choices) + ", not " + Problem.quote(text) + ".");
        }
        return text;
    }

    /** One of the constants, in lower case. */
    public <T extends Enum<T>> @Nullable T choice(String name, Class<T> type) {
        String text = oneOf(
                name,
                Stream.of(type.getEnumConstants())
                        .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                        .toArray(String[]::new));
        return text == null ? null : Enum.valueOf(type, text.toUpperCase(Locale.ROOT));
    }

    /** A number from 0, fractions too. */
    public @Nullable Double decimal(String name) {
        String text = text(name);
        if (text != null
                && !(text.matches("\\d+(\\.\\d+)?([eE][-+]?\\d+)?") && Double.isFinite(Double.parseDouble(text)))) {
            throw ErrorCode.INVALID_REQUEST.because(
                    name + " must be a number from 0, not " + Problem.quote(text) + ".");
        }
        return text == null ? null : Double.valueOf(text);
    }

    /** The values of an option that may be given several times. */
    public @Nullable List<String> repeated(String name) {
        return values.get(name) instanceof String one ? List.of(one) : values.containsKey(name) ? texts(name) : null;
    }

    public String requiredOneOf(String name, String... choices) {
        oneOf(name, choices);
        return requiredText(name);
    }

    public @Nullable Boolean flag(String name) {
        String text = oneOf(name, "true", "false");
        return text == null ? null : text.equals("true");
    }

    public boolean flag(String name, boolean otherwise) {
        return requireNonNullElse(flag(name), otherwise);
    }

    public List<?> list(String name) {
        if (values.get(name) instanceof List<?> list) {
            return list;
        }
        throw ErrorCode.INVALID_REQUEST.because("The request needs " + name + ", as an array.");
    }

    public List<String> texts(String name) {
        List<?> list = list(name);
        List<String> texts = new ArrayList<>(list.size());
        for (Object value : list) {
            texts.add(cell(value));
        }
        return texts;
    }

    public int pageLimit() {
        return text("limit") == null ? DEFAULT_PAGE_ITEMS : (int) requiredNumber("limit", 1, MAX_PAGE_ITEMS);
    }

    private static String cell(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case String text -> text;
            default ->
                throw ErrorCode.INVALID_REQUEST.because(
                        "Keys, values and column names are text. Send an array or object as a string.");
        };
    }

    private static Map<?, ?> object(@Nullable Object json, String what) {
        if (json instanceof Map<?, ?> object) {
            return object;
        }
        throw ErrorCode.INVALID_REQUEST.because(what + " must be a JSON object.");
    }

    private static void requireKnown(String kind, Object name, List<String> known) {
        if (!known.contains(name)) {
            throw ErrorCode.UNKNOWN_OPTION.because("There is no " + kind + " " + Problem.quote(name) + " here. "
                    + (known.isEmpty() ? "Leave it out." : "Use " + String.join(", ", known) + "."));
        }
    }
}
