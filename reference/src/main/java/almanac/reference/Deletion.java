package almanac.reference;

/**
 * What only a deletion remembers.
 *
 * @param uploadsAgainst how many uploads have had the key against it, up to two
 * @param ofNothing whether the last file lacked the key when it was saved
 */
public record Deletion(int uploadsAgainst, boolean ofNothing) {
    static final Deletion NONE = new Deletion(0, false);

    Deletion saved(boolean fileLacksKey) {
        return new Deletion(uploadsAgainst, fileLacksKey);
    }

    Deletion metByKey(boolean counts) {
        return new Deletion(Math.min(2, uploadsAgainst + (counts ? 1 : 0)), ofNothing);
    }

    boolean maySettle() {
        return uploadsAgainst < 2 && !ofNothing;
    }
}
