package almanac.engine.storage;

import almanac.engine.catalog.Ids;
import almanac.engine.core.TableName;

/**
 * Says whose data files an owner's objects are, for when a snapshot that may name them can't be read. It is saved before them,
 * and lasts as long as they do. The cleaner adds those that are missing, as for the files of an earlier release.
 */
public record Deed(TableName table) {
    public static final String PREFIX = "whose/";

    public static String nameOf(long owner) {
        return PREFIX + Ids.text(owner);
    }
}
