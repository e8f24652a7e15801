package almanac.format.snapshot;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How many rows a file adds, changes and removes, against the one before it. */
public record FileChanges(long added, long changed, long removed) {
    public static final FileChanges NONE = new FileChanges(0, 0, 0);

    /** Of one key, whose stored cells are null where it has no row. */
    public static FileChanges ofRow(byte @Nullable [] before, byte @Nullable [] after) {
        return Arrays.equals(before, after)
                ? NONE
                : new FileChanges(
                        before == null ? 1 : 0, before != null && after != null ? 1 : 0, after == null ? 1 : 0);
    }

    public long total() {
        return added + changed + removed;
    }

    public FileChanges minus(FileChanges other) {
        return new FileChanges(added - other.added, changed - other.changed, removed - other.removed);
    }

    public FileChanges plus(FileChanges other) {
        return new FileChanges(added + other.added, changed + other.changed, removed + other.removed);
    }
}
