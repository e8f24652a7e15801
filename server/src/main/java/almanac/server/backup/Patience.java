package almanac.server.backup;

import almanac.server.identity.Rebuff;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A follower waits out any outage. But one that is turned away would wait for ever, so it ends, and its supervisor tells. */
final class Patience {
    /** Time to copy a rotated secret or a new CA to its machine. */
    private static final Duration IF_SURE = Duration.ofSeconds(30);

    private static final Duration IF_UNSURE = Duration.ofHours(1);

    /** Whether the rebuffs in a row were sure. Null after a round without one. */
    private @Nullable Boolean wereSure;

    private long sinceNanos;

    /** After each round, with what turned it away, if anything did. Throws once that has lasted. */
    void note(Optional<Rebuff> rebuff, long nowNanos) {
        if (rebuff.isEmpty()) {
            wereSure = null;
        } else if (wereSure == null || wereSure != rebuff.get().isSure()) {
            wereSure = rebuff.get().isSure();
            sinceNanos = nowNanos;
        } else if (nowNanos - sinceNanos >= (wereSure ? IF_SURE : IF_UNSURE).toNanos()) {
            throw new BackupException("the backup has stopped, as it can save nothing more. "
                    + rebuff.get().reason());
        }
    }
}
