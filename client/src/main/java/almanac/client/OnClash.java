package almanac.client;

import java.util.Locale;

/** Who wins where a file brings a new value for a place that an earlier edit holds. */
public enum OnClash {
    /** The edit stands. This is the default. */
    EDIT,
    /** The file's value is taken, and the edit ends. */
    FILE,
    /** The upload is refused with {@code conflict}. */
    REFUSE;

    /** As the HTTP API spells it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
