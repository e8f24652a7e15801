package almanac.reference;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cell that an edit holds, or its row's presence or absence. A null value is "absent".
 *
 * @param version that of the edit
 * @param previous what the previous file had. One with a declared base that repeats the edit doesn't count
 * @param before what was there before the agreement in force, or will have been before the next one
 * @param agreedMillis when the agreement in force began
 */
public record Place(
        @Nullable String value,
        long version,
        @Nullable String previous,
        @Nullable String before,
        @Nullable Long agreedMillis,
        boolean clashes) {
    /** Names the place of the row itself. No column has this name. */
    public static final String ROW = "";

    static Place written(@Nullable String value, long version, @Nullable String inFile) {
        return new Place(value, version, inFile, inFile, null, false);
    }

    static @Nullable String valueIn(@Nullable Map<String, String> row, String place) {
        return row == null ? null : place.equals(ROW) ? "present" : row.get(place);
    }

    boolean has(@Nullable String other) {
        return Objects.equals(value, other);
    }

    /** A value that the last file took over and that was saved again keeps, for its next agreement, what was there before. */
    Place succeeding(@Nullable Place met) {
        return met != null && met.version != version && met.has(value) && has(previous)
                ? new Place(value, version, previous, met.before, agreedMillis, clashes)
                : this;
    }

    /** Whether a file with this value ends the edit by the rule's first two lines. */
    boolean settles(@Nullable String inFile, long nowMillis, long settleMillis) {
        return agreedMillis != null
                && (has(inFile) ? nowMillis - agreedMillis >= settleMillis : !Objects.equals(before, inFile));
    }

    /** After a file that did not settle it. */
    Place meet(@Nullable String inFile, long nowMillis) {
        if (has(inFile)) {
            return new Place(
                    value, version, inFile, before, Objects.requireNonNullElse(agreedMillis, nowMillis), false);
        }
        boolean stands = agreedMillis == null && !clashes && Objects.equals(previous, inFile);
        return new Place(value, version, inFile, inFile, null, !stands);
    }

    /** After the upload that it raced. */
    Place outrun(@Nullable String inFile, long nowMillis) {
        return has(inFile) ? meet(inFile, nowMillis) : written(value, version, inFile);
    }
}
