package almanac.checker.nemesis;

import java.io.IOException;

/** The cluster did not become whole, or one of its commands failed. Other failures are the checker's own. */
final class BrokenClusterException extends IOException {
    private static final long serialVersionUID = 1;

    BrokenClusterException(String message) {
        super(message);
    }
}
