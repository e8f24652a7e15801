package almanac.engine.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import almanac.format.cells.Decimal;
import almanac.format.cells.IpRange;
import almanac.format.cells.Schema;
import almanac.format.cells.Timestamps;
import almanac.format.codec.Chunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column's {@link ColumnRule}, ready to be held against many cells without allocating. One thread at a time. */
public final class CellCheck {
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);
    private static final Decimal ZERO = requireNonNull(Decimal.of("0"));
    private static final int VALUE_CHARS = 200;

    /** Its position among the table's columns. */
    public final int column;

    private final String name;
    private final ColumnRule rule;
    private final @Nullable Decimal min;
    private final @Nullable Decimal max;

    /** Sorted. */
    private final byte @Nullable [][] choices;

    private final long maxLength;
    private final Decimal number = new Decimal();

    private CellCheck(int column, String name, ColumnRule rule) {
        this.column = column;
        this.name = name;
        this.rule = rule;
        this.min = rule.min() == null ? null : Decimal.of(rule.min());
        this.max = rule.max() == null ? null : Decimal.of(rule.max());
        this.choices = rule.oneOf() == null
                ? null
                : rule.oneOf().stream()
                        .map(text -> text.getBytes(UTF_8))
                        .sorted(Arrays::compare)
                        .toArray(byte[][]::new);
        this.maxLength = requireNonNullElse(rule.maxLength(), Long.MAX_VALUE);
    }

    /** Of the rules that don't rest, in the order of the columns. */
    public static List<CellCheck> of(ColumnRules rules, Schema schema) {
        List<CellCheck> checks = new ArrayList<>();
        rules.byColumn().forEach((name, rule) -> {
            int column = Schema.indexOf(schema.columns(), name);
            if (column >= 0) {
                checks.add(new CellCheck(column, schema.columns().get(column), rule));
            }
        });
        checks.sort(Comparator.comparingInt(check -> check.column));
        return checks;
    }

    /** The first row between two whose cell in that field breaks a rule, or else the end. */
    public int nextBreaking(Chunk rows, int field, int first, int end) {
        boolean passesUnsigned = (rule.type() == ColumnRule.Type.INTEGER || rule.type() == ColumnRule.Type.NUMBER)
                && (min == null || min.against(ZERO) <= 0)
                && max == null
                && choices == null
                && rule.maxLength() == null;
        int mostPoints = rule.type() == ColumnRule.Type.NUMBER ? 1 : 0;
        byte[] text = rows.text();
        for (int row = first; row < end; row++) {
            int from = rows.start(row, field);
            int to = rows.end(row, field);
            if (!(passesUnsigned && Decimal.isShortAndUnsigned(text, from, to, mostPoints))
                    && brokenBy(text, from, to) != null) {
                return row;
            }
        }
        return end;
    }

    /** The name of the first rule that a cell breaks, or null. */
    public @Nullable String brokenBy(byte[] text, int from, int to) {
        if (from == to) {
            return rule.required() ? "required" : null;
        }
        if (!hasType(text, from, to)) {
            return "type";
        }
        if (min != null && number.against(min) < 0) {
            return "min";
        }
        if (max != null && number.against(max) > 0) {
            return "max";
        }
        if (choices != null && !isAmong(choices, text, from, to)) {
            return "one_of";
        }
        return to - from > maxLength && codePoints(text, from, to) > maxLength ? "max_length" : null;
    }

    /** Throws the refusal of a row's cell, if there is one. */
    public void require(String key, byte[] cell) {
        if (brokenBy(cell, 0, cell.length) != null) {
            throw refusal("Row " + Problem.quote(key), cell).with("key", key);
        }
    }

    /** @param where names the row, at the start of a sentence */
    public AlmanacException refusal(String where, byte[] cell) {
        String broken = requireNonNull(brokenBy(cell, 0, cell.length));
        String value = new String(cell, UTF_8);
        String demand = switch (broken) {
            case "required" -> "must not be empty";
            case "type" -> "must be " + describe(requireNonNull(rule.type()));
            case "min" -> "must be at least " + rule.min();
            case "max" -> "must be at most " + rule.max();
            case "one_of" -> "must be one of " + Problem.quote(requireNonNull(rule.oneOf()));
            default -> "may have at most " + maxLength + " characters";
        };
        int shown = Math.min(VALUE_CHARS, value.codePointCount(0, value.length()));
        return ErrorCode.RULE_VIOLATION
                .because(where + " has " + (value.isEmpty() ? "nothing" : Problem.quote(value)) + " in column "
                        + Problem.quote(name) + ", which " + demand + ". Correct it, or change the table's rules.")
                .with("column", name)
                .with("rule", broken)
                .with("value", value.substring(0, value.offsetByCodePoints(0, shown)));
    }

    private boolean hasType(byte[] text, int from, int to) {
        ColumnRule.Type type = rule.type();
        return type == null
                || switch (type) {
                    case INTEGER -> number.read(text, from, to) && number.isInteger();
                    case NUMBER -> number.read(text, from, to);
                    case BOOLEAN -> spells(TRUE, text, from, to) || spells(FALSE, text, from, to);
                    case TIMESTAMP -> Timestamps.isValid(text, from, to);
                    case IP -> {
                        IpRange range = IpRange.parse(text, from, to);
                        yield range != null && range.isAddress();
                    }
                };
    }

    private static String describe(ColumnRule.Type type) {
        return switch (type) {
            case INTEGER -> "an integer";
            case NUMBER -> "a number";
            case BOOLEAN -> "true or false";
            case TIMESTAMP -> "a date, or a time such as 2030-01-31T12:00:00Z";
            case IP -> "an IP address";
        };
    }

    /** In any case. */
    private static boolean spells(byte[] word, byte[] text, int from, int to) {
        boolean isSame = to - from == word.length;
        for (int at = 0; isSame && at < word.length; at++) {
            isSame = (text[from + at] | 0x20) == word[at];
        }
        return isSame;
    }

    private static boolean isAmong(byte[][] sorted, byte[] text, int from, int to) {
        for (int low = 0, high = sorted.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = Arrays.compare(sorted[middle], 0, sorted[middle].length, text, from, to);
            if (order == 0) {
                return true;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return false;
    }

    private static int codePoints(byte[] text, int from, int to) {
        int count = 0;
        for (int at = from; at < to; at++) {
            count += (text[at] & 0xc0) == 0x80 ? 0 : 1;
        }
        return count;
    }
}
