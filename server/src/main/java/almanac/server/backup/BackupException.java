package almanac.server.backup;

/** A backup or a recovery can't go on. The message names the cause and the cure. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    BackupException(String message) {
        super(message);
    }
}
