package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.port.MissingObjectException;
import almanac.format.bytes.CorruptFileException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns any failure into what a client is told, over HTTP or RESP. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    /** Logs the failure if it is a bug. */
    public static Problem problemOf(Throwable failure) {
        return switch (AlmanacException.unwrap(failure)) {
            case AlmanacException expected -> expected.problem();
            case MissingObjectException _ ->
                new Problem(ErrorCode.UNAVAILABLE, "A stored file can't be read just now. Try again.", Map.of());
            case CorruptFileException damage -> {
                LOG.warn("A request met a damaged file: {}", damage.getMessage());
                yield new Problem(ErrorCode.UNAVAILABLE, "A stored file that this needs is damaged.", Map.of());
            }
            case Throwable bug -> {
                LOG.error("A request failed", bug);
                yield new Problem(ErrorCode.INTERNAL, "The node failed; its log has the cause. Try again.", Map.of());
            }
        };
    }
}
