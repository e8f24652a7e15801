package almanac.server.http;

import static almanac.server.http.Reply.fields;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.ErrorCode;
import almanac.format.cells.Decimal;
import almanac.readers.options.Fields;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table's rules for columns, as JSON. */
final class RuleFields {
    private static final int MOST_BYTES = 4096;
    private static final List<String> NAMES = List.of("required", "type", "min", "max", "one_of", "max_length");

    private RuleFields() {}

    static @Nullable ColumnRules read(@Nullable Object json) {
        if (json == null) {
            return null;
        }
        if (!(json instanceof Map<?, ?> columns)) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "rules must be a JSON object, with the rules of each column under its name.");
        }
        Map<String, ColumnRule> byColumn = new TreeMap<>();
        columns.forEach((column, rule) ->
                byColumn.put((String) column, rule(Fields.ofObject(rule, "A column's rules", NAMES))));
        ColumnRules rules = new ColumnRules(byColumn);
        if (Reply.json(write(rules)).length() > MOST_BYTES) {
            throw tooLarge();
        }
        return rules;
    }

    static Map<String, Object> write(ColumnRules rules) {
        Map<String, Object> json = fields();
        rules.byColumn().forEach((column, rule) -> {
            Map<String, Object> each = fields(
                    "type", rule.type() == null ? null : rule.type().name().toLowerCase(Locale.ROOT),
                    "required", rule.required() ? true : null,
                    "min", rule.min() == null ? null : new BigDecimal(rule.min()),
                    "max", rule.max() == null ? null : new BigDecimal(rule.max()),
                    "one_of", rule.oneOf(),
                    "max_length", rule.maxLength());
            each.values().removeIf(Objects::isNull);
            json.put(column, each);
        });
        return json;
    }

    private static ColumnRule rule(Fields given) {
        return new ColumnRule(
                given.flag("required", false),
                given.choice("type", ColumnRule.Type.class),
                bound(given.text("min")),
                bound(given.text("max")),
                given.get("one_of") == null ? null : given.texts("one_of"),
                given.number("max_length"));
    }

    /** In the form in which it is shown, so that rules which are sent back are the same. */
    private static @Nullable String bound(@Nullable String text) {
        if (text != null && text.length() > MOST_BYTES) {
            throw tooLarge();
        }
        Decimal number = text == null ? null : Decimal.of(text);
        return number != null && number.isModest() ? new BigDecimal(text).toString() : text;
    }

    private static AlmanacException tooLarge() {
        return ErrorCode.TOO_LARGE.because(
                "A table's rules take at most " + MOST_BYTES + " bytes of JSON. Leave some out.");
    }
}
