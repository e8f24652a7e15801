package almanac.engine.core;

import static java.util.Objects.requireNonNullElse;

import almanac.format.rule.Terms;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How writes treat a table's edits and its last file, and what they must pass. A null leaves the choice to the next in line: see {@link #or}.
 *
 * @param maxRemovedPercent 100 holds back nothing
 * @param deletionsExpireIn the seconds for which deletions of keys that the last file lacks are held, or {@link #NEVER}
 * @param mergeHours how long a merged row stands against replaces
 * @param maxChangedPercent added rows count too, so it may pass 100. {@link #ANY_CHANGE} holds back nothing
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record EditPolicy(
        Terms.@Nullable OnClash onClash,
        @Nullable Double settleHours,
        @Nullable Boolean allowShrink,
        @Nullable Double maxRemovedPercent,
        @Nullable ColumnRules rules,
        @Nullable Long deletionsExpireIn,
        @Nullable Double mergeHours,
        @Nullable Double maxChangedPercent) {
    public static final EditPolicy UNSET = new EditPolicy(null, null, null);
    private static final double DEFAULT_SETTLE_HOURS = 12;
    private static final double DEFAULT_MERGE_HOURS = 12;

    public static final double ANY_PERCENT = 100;
    public static final double ANY_CHANGE = Double.MAX_VALUE;
    public static final long NEVER = 0;

    public EditPolicy(Terms.@Nullable OnClash onClash, @Nullable Double settleHours, @Nullable Boolean allowShrink) {
        this(onClash, settleHours, allowShrink, null, null, null, null, null);
    }

    public EditPolicy with(ColumnRules next) {
        return new EditPolicy(
                onClash,
                settleHours,
                allowShrink,
                maxRemovedPercent,
                next,
                deletionsExpireIn,
                mergeHours,
                maxChangedPercent);
    }

    public EditPolicy withMergeHours(@Nullable Double hours) {
        return new EditPolicy(
                onClash,
                settleHours,
                allowShrink,
                maxRemovedPercent,
                rules,
                deletionsExpireIn,
                hours,
                maxChangedPercent);
    }

    public EditPolicy withMaxChangedPercent(@Nullable Double percent) {
        return new EditPolicy(
                onClash, settleHours, allowShrink, maxRemovedPercent, rules, deletionsExpireIn, mergeHours, percent);
    }

    /** An upload's options go before its table's settings, and those before the cluster's. */
    public EditPolicy or(EditPolicy next) {
        return new EditPolicy(
                onClash != null ? onClash : next.onClash,
                settleHours != null ? settleHours : next.settleHours,
                allowShrink != null ? allowShrink : next.allowShrink,
                maxRemovedPercent != null ? maxRemovedPercent : next.maxRemovedPercent,
                rules != null ? rules : next.rules,
                deletionsExpireIn != null ? deletionsExpireIn : next.deletionsExpireIn,
                mergeHours != null ? mergeHours : next.mergeHours,
                maxChangedPercent != null ? maxChangedPercent : next.maxChangedPercent);
    }

    public Terms.OnClash effectiveOnClash() {
        return requireNonNullElse(onClash, Terms.OnClash.EDIT);
    }

    public double effectiveSettleHours() {
        return requireNonNullElse(settleHours, DEFAULT_SETTLE_HOURS);
    }

    public double effectiveMergeHours() {
        return requireNonNullElse(mergeHours, DEFAULT_MERGE_HOURS);
    }

    public boolean allowsShrink() {
        return requireNonNullElse(allowShrink, false);
    }

    public double effectiveMaxRemovedPercent() {
        return requireNonNullElse(maxRemovedPercent, ANY_PERCENT);
    }

    /** Null if there is no limit. */
    public @Nullable Double changeLimit() {
        return maxChangedPercent == null || maxChangedPercent == ANY_CHANGE ? null : maxChangedPercent;
    }

    public ColumnRules effectiveRules() {
        return requireNonNullElse(rules, ColumnRules.NONE);
    }

    public long effectiveDeletionsExpireIn() {
        return requireNonNullElse(deletionsExpireIn, NEVER);
    }
}
