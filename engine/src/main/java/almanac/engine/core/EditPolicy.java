package almanac.engine.core;

import static java.util.Objects.requireNonNullElse;

import almanac.format.rule.Terms;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How writes treat a table's edits and its last file, and what they must pass. A null leaves the choice to the next in line: see {@link #or}.
 *
 * @param maxRemovedPercent 100 holds back nothing
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record EditPolicy(
        Terms.@Nullable OnClash onClash,
        @Nullable Double settleHours,
        @Nullable Boolean allowShrink,
        @Nullable Double maxRemovedPercent,
        @Nullable ColumnRules rules) {
    public static final EditPolicy UNSET = new EditPolicy(null, null, null);
    private static final double DEFAULT_SETTLE_HOURS = 12;

    public static final double ANY_PERCENT = 100;

    public EditPolicy(Terms.@Nullable OnClash onClash, @Nullable Double settleHours, @Nullable Boolean allowShrink) {
        this(onClash, settleHours, allowShrink, null, null);
    }

    public EditPolicy with(ColumnRules next) {
        return new EditPolicy(onClash, settleHours, allowShrink, maxRemovedPercent, next);
    }

    /** An upload's options go before its table's settings, and those before the cluster's. */
    public EditPolicy or(EditPolicy next) {
        return new EditPolicy(
                onClash != null ? onClash : next.onClash,
                settleHours != null ? settleHours : next.settleHours,
                allowShrink != null ? allowShrink : next.allowShrink,
                maxRemovedPercent != null ? maxRemovedPercent : next.maxRemovedPercent,
                rules != null ? rules : next.rules);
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

    public double effectiveMaxRemovedPercent() {
        return requireNonNullElse(maxRemovedPercent, ANY_PERCENT);
    }

    public ColumnRules effectiveRules() {
        return requireNonNullElse(rules, ColumnRules.NONE);
    }
}
