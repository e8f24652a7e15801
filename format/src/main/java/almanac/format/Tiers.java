package almanac.format;

import java.util.List;

/** Chooses runs to merge by size tier, which keeps their number logarithmic in the number of entries. */
public final class Tiers {
    /** How many runs of one size make a run of the next. */
    public static final int FAN_IN = 3;

    private Tiers() {}

    /**
     * The longest tail of the runs that is due for merging and has at most {@code maxBytes}, or none. A tail is due once
     * the runs after its first outweigh that one {@code FAN_IN - 1} times.
     */
    public static List<Run> due(List<Run> runs, long maxBytes) {
        int first = runs.size();
        long newerBytes = 0;
        for (int index = runs.size() - 1; index >= 0; index--) {
            long bytes = runs.get(index).bytes();
            if (newerBytes + bytes > maxBytes) {
                break;
            }
            // An eighth of slack, so that runs of nearly one size count as a tier.
            if (newerBytes >= (bytes - bytes / 8) * (FAN_IN - 1)) {
                first = index;
            }
            newerBytes += bytes;
        }
        return List.copyOf(runs.subList(first, runs.size()));
    }
}
