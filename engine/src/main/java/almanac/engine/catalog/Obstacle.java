package almanac.engine.catalog;

import java.util.List;

/**
 * Damage that may hold purged rows, under the name of a segment or of a store node's log, or as {@link #UNOWNED_FILES}. It may also be the only hope for
 * saved rows, so erasures wait until it is mended or the operator gives it up. Whoever recorded it then removes the bytes, and
 * the record.
 *
 * @param users how many tables may still use it
 * @param someUsers the first of those
 */
public record Obstacle(Loss loss, int users, List<String> someUsers, boolean isGivenUp) {
    public static final Family<Obstacle> FAMILY = Family.of("obstacle/", Obstacle.class);

    /** Starts the name of a log, which goes on with its node, a slash and its file. */
    public static final String LOGS = "log/";

    /** The name of the data files that have no deed, and that a table which can't be read may need. From level 7. */
    public static final String UNOWNED_FILES = "unowned-files";

    private static final int MOST_NAMED = 20;

    /** What goes if it is given up. */
    public enum Loss {
        /** Of a segment and its packs. */
        UNREADABLE_BLOCKS,
        /** Nothing says whose the readable parts of the damaged packs or segment are. */
        WHOLE_OBJECTS,
        /** Behind the bad sectors of a log. */
        HIDDEN_RECORDS,
        /** See {@link #UNOWNED_FILES}. */
        DATA_FILES
    }

    public static Obstacle of(Loss loss, List<String> users) {
        return new Obstacle(loss, users.size(), users.stream().limit(MOST_NAMED).toList(), false);
    }

    public static String logsOf(String node) {
        return LOGS + node + "/";
    }

    public Obstacle givenUp() {
        return new Obstacle(loss, users, someUsers, true);
    }
}
