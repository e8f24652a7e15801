package almanac.reference;

/**
 * What only a deletion remembers.
 *
 * @param uploadsAgainst how many uploads have had the key against it, up to two
 * @param ofNothing whether the last file lacked the key when it was saved
 * @param since the put or clear before it, which ended any earlier deletion, or 0
 */
public record Deletion(int uploadsAgainst, boolean ofNothing, long since) {
    static final Deletion NONE = endedAt(0);

    static Deletion endedAt(long version) {
        return new Deletion(0, false, version);
    }

    Deletion saved(boolean fileLacksKey) {
        return new Deletion(uploadsAgainst, fileLacksKey, since);
    }

    Deletion metByKey(boolean counts) {
        return new Deletion(Math.min(2, uploadsAgainst + (counts ? 1 : 0)), ofNothing, since);
    }

    boolean maySettle() {
        return uploadsAgainst < 2 && !ofNothing;
    }
}
