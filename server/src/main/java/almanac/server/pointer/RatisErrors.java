package almanac.server.pointer;

import org.apache.ratis.util.Daemon;
import org.apache.ratis.util.ExitUtils;

/** Keeps Ratis's failures from ending the process. A member mends them by starting Ratis again. */
public final class RatisErrors {
    private RatisErrors() {}

    /** Otherwise a port that is in use ends the process. The first call replaces the JVM's handler of uncaught errors. */
    public static void disableExit() {
        ExitUtils.disableSystemExit();
    }

    /** Such a thread dies of an ordinary disk error, too. */
    public static boolean isOwnThread(Thread thread) {
        return thread instanceof Daemon;
    }
}
