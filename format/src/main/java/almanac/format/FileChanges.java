package almanac.format;

/** How many rows a file adds, changes and removes, against the one before it. */
public record FileChanges(long added, long changed, long removed) {
    public static final FileChanges NONE = new FileChanges(0, 0, 0);
}
