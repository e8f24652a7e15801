package almanac.reference;

import almanac.reference.Incoming.Upload;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A cell that an edit holds, or its row's presence or absence. A null value is "absent".
 *
 * @param version that of the edit
 * @param previous what the previous file had. One with a declared base that repeats the edit doesn't count
 * @param before what was there before the agreement in force, or will have been before the next one
 * @param agreedMillis when the agreement in force began
 * @param agreed the senders whose files have agreed, since the last file that went back to one of {@code former}
 * @param former what was there before each of their agreements. It may hold null
 * @param remembers whether {@code before} is from the last file that met it, and a later one has left it alone
 */
public record Place(
        @Nullable String value,
        long version,
        @Nullable String previous,
        @Nullable String before,
        @Nullable Long agreedMillis,
        boolean clashes,
        Set<String> agreed,
        Set<String> former,
        boolean remembers) {
    /** Names the place of the row itself. No column has this name. */
    public static final String ROW = "";

    /** Begins the name of a place in a removed column. No file meets it, and an undo may give it a name again. */
    public static final String REMOVED = "\0";

    public static boolean isRemoved(String name) {
        return name.startsWith(REMOVED);
    }

    static Place written(@Nullable String value, long version, @Nullable String inFile) {
        return new Place(value, version, inFile, inFile, null, false, Set.of(), new HashSet<>(), false);
    }

    static @Nullable String valueIn(@Nullable Map<String, String> row, String place) {
        return row == null ? null : place.equals(ROW) ? "present" : row.get(place);
    }

    boolean has(@Nullable String other) {
        return Objects.equals(value, other);
    }

    /** A value that the last file took over and that was saved again keeps, for its next agreement, what was there before. */
    Place succeeding(@Nullable Place met) {
        return met != null && succeeds(met)
                ? new Place(value, version, previous, met.before, agreedMillis, clashes, agreed, former, remembers)
                : this;
    }

    boolean succeeds(@Nullable Place met) {
        return met != null && met.version != version && (met.has(value) || met.remembers) && has(previous);
    }

    /** Whether a file with this value ends the edit by the rule's first two lines. */
    boolean settles(@Nullable String inFile, Upload upload) {
        return has(inFile)
                ? agreedMillis != null && upload.nowMillis() - agreedMillis >= upload.settleMillis()
                : agreed.contains(upload.sender()) && !former.contains(inFile);
    }

    /** After a file that did not settle it. */
    Place meet(@Nullable String inFile, Upload upload) {
        if (has(inFile)) {
            long since = Objects.requireNonNullElse(agreedMillis, upload.nowMillis());
            return new Place(
                    value,
                    version,
                    inFile,
                    before,
                    since,
                    false,
                    with(agreed, upload.sender()),
                    with(former, before),
                    false);
        }
        boolean stands = agreedMillis == null && !clashes && Objects.equals(previous, inFile);
        return former.contains(inFile)
                ? new Place(value, version, inFile, inFile, null, true, Set.of(), new HashSet<>(), false)
                : new Place(value, version, inFile, inFile, null, !stands, agreed, former, false);
    }

    /** After a file that has left it as it is. */
    Place leftAlone(@Nullable String inFile) {
        boolean differs = remembers || clashes || !Objects.equals(previous, inFile);
        return new Place(value, version, previous, before, agreedMillis, clashes, agreed, former, differs);
    }

    /** After the file's cell has changed without meeting it, as when a merge brings or takes the row while the column is removed. */
    Place passedBy(@Nullable String was, @Nullable String inFile) {
        return agreedMillis == null && !remembers && Objects.equals(previous, was) && !Objects.equals(was, inFile)
                ? new Place(value, version, inFile, inFile, null, clashes, agreed, former, false)
                : this;
    }

    Place notSettledBy(@Nullable String other) {
        return new Place(
                value, version, previous, before, agreedMillis, clashes, agreed, with(former, other), remembers);
    }

    /** After the upload that it raced. */
    Place outrun(@Nullable String inFile, Upload upload) {
        return has(inFile) ? meet(inFile, upload) : written(value, version, inFile);
    }

    private static Set<String> with(Set<String> some, @Nullable String another) {
        Set<String> all = new HashSet<>(some);
        all.add(another);
        return all;
    }
}
