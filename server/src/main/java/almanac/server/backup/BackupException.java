package almanac.server.backup;

import almanac.engine.core.Levels;

/** A backup or a recovery can't go on. The message names the cause and the cure. */
public sealed class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** The cleaner may have deleted a file before it was copied. */
    static final class Overtaken extends BackupException {
        private static final long serialVersionUID = 1L;

        Overtaken(String table, Exception loss) {
            super("the store no longer has a file of " + table + " (" + loss.getMessage()
                    + "), and the backup was paused or cut off for long enough to explain that. Run it again");
        }
    }

    static final class Ousted extends BackupException {
        private static final long serialVersionUID = 1L;

        Ousted(String folder) {
            super("the lock of " + folder + " was lost, to a stall or to another backup. Run only one there at a time");
        }
    }

    static final class OfLaterRelease extends BackupException {
        private static final long serialVersionUID = 1L;

        OfLaterRelease(String file, int level) {
            super("%s is of level %d, and this release speaks %s; use the release that wrote it"
                    .formatted(file, level, Levels.OWN));
        }
    }

    BackupException(String message) {
        super(message);
    }
}
