package almanac.engine.core;

import static java.util.Objects.requireNonNullElse;

import almanac.format.rule.Terms;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** How uploads treat a table's edits and its last file. A null leaves the choice to the next in line: see {@link #or}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record EditPolicy(
        Terms.@Nullable OnClash onClash,
        @Nullable Double settleHours,
        @Nullable Boolean allowShrink) {
    public static final EditPolicy UNSET = new EditPolicy(null, null, null);
    private static final double DEFAULT_SETTLE_HOURS = 12;

    /** An upload's options go before its table's settings, and those before the cluster's. */
    public EditPolicy or(EditPolicy next) {
        return new EditPolicy(
                onClash != null ? onClash : next.onClash,
                settleHours != null ? settleHours : next.settleHours,
                allowShrink != null ? allowShrink : next.allowShrink);
    }

    public Terms.OnClash effectiveOnClash() {
        return requireNonNullElse(onClash, Terms.OnClash.EDIT);
    }

    public double effectiveSettleHours() {
        return requireNonNullElse(settleHours, DEFAULT_SETTLE_HOURS);
    }

    public boolean allowsShrink() {
        return requireNonNullElse(allowShrink, false);
    }
}
