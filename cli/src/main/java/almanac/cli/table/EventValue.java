package almanac.cli.table;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A field of an event, as a cell of a key.
 *
 * @param text as it is written, since the number 10.10 is another key than 10.1. Null if it can be no key, as a list can't
 * @param integer its other spelling, if it is a whole number that is written as a float
 * @param mayBeRounded whether it is a float so large that it may stand for any of several integers
 */
record EventValue(@Nullable String text, @Nullable String integer, boolean mayBeRounded) {
    static final EventValue EMPTY = ofString("");
    static final EventValue NO_KEY = ofString(null);

    private static final Pattern FLOAT = Pattern.compile("-?\\d{1,400}+(?=.)(\\.\\d{1,400})?([eE][-+]?\\d{1,4})?");
    private static final double EXACT_BELOW = 0x1p53;

    static EventValue ofString(@Nullable String text) {
        return new EventValue(text, null, false);
    }

    /** Of a value without quotes. */
    static EventValue ofBare(String text) {
        if (!FLOAT.matcher(text).matches()) {
            return text.equals("null") ? EMPTY : ofString(text);
        }
        if (Math.abs(Double.parseDouble(text)) >= EXACT_BELOW) {
            return new EventValue(text, null, true);
        }
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        return new EventValue(text, number.scale() <= 0 ? number.toPlainString() : null, false);
    }
}
