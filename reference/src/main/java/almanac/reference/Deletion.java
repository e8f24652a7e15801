package almanac.reference;

/**
 * What only a deletion remembers.
 *
 * @param uploadsAgainst how many uploads have had the key against it, up to two
 * @param ofNothing whether the last file lacked the key when it was saved
 * @param spent whether nothing but the history's length still keeps such a deletion
 */
public record Deletion(int uploadsAgainst, boolean ofNothing, boolean spent) {
    static final Deletion NONE = new Deletion(0, false, false);

    Deletion saved(boolean fileLacksKey) {
        return new Deletion(uploadsAgainst, fileLacksKey, fileLacksKey);
    }

    Deletion metByKey(boolean counts) {
        return new Deletion(Math.min(2, uploadsAgainst + (counts ? 1 : 0)), ofNothing, false);
    }

    Deletion outlived() {
        return new Deletion(uploadsAgainst, ofNothing, ofNothing);
    }

    boolean isPermanent() {
        return uploadsAgainst == 2;
    }
}
