package almanac.engine.core;

import almanac.format.cells.Decimal;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What new cells of one column must be like. A null leaves that open.
 *
 * @param min a decimal number, as is {@code max}
 * @param maxLength in code points
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ColumnRule(
        boolean required,
        @Nullable Type type,
        @Nullable String min,
        @Nullable String max,
        @Nullable List<String> oneOf,
        @Nullable Long maxLength) {

    public enum Type {
        INTEGER,
        NUMBER,
        BOOLEAN,
        TIMESTAMP,
        IP
    }

    public ColumnRule {
        if ((min != null || max != null) && type != Type.INTEGER && type != Type.NUMBER) {
            throw ErrorCode.INVALID_REQUEST.because("min and max need the type integer or number. Add that.");
        }
        Decimal least = bound("min", min);
        Decimal most = bound("max", max);
        if (least != null && most != null && least.against(most) > 0) {
            throw ErrorCode.INVALID_REQUEST.because("min is above max, so no number would pass. Swap them.");
        }
        if (oneOf != null && oneOf.isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("one_of needs at least one text. Add one, or leave it out.");
        }
    }

    private static @Nullable Decimal bound(String name, @Nullable String text) {
        Decimal number = text == null ? null : Decimal.of(text);
        if (text != null && (number == null || !number.isModest())) {
            throw ErrorCode.INVALID_REQUEST.because(name + " must be a number, not " + Problem.quote(text) + ".");
        }
        return number;
    }
}
