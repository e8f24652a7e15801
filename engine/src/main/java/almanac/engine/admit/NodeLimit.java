package almanac.engine.admit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;

/**
 * That work never fits is the verdict of one node. Heaps differ, so another may save a write that this one can't hold. It is
 * therefore a refusal only once it is saved as the outcome of the write's key.
 */
public final class NodeLimit {
    private static final String FIELD = "node_limit_bytes";

    private NodeLimit() {}

    public static AlmanacException exceeded(long limitBytes, String message) {
        return ErrorCode.TOO_LARGE.because(message).with(FIELD, limitBytes);
    }

    public static boolean isCauseOf(Throwable failure) {
        return AlmanacException.unwrap(failure) instanceof AlmanacException e
                && e.problem().details().containsKey(FIELD);
    }

    /** What a writer is told of a failure that was not saved as its key's outcome. Under a key, this one is no refusal. */
    public static AlmanacException toldTo(Caller writer, AlmanacException failure) {
        return writer.isKeyOwn() && isCauseOf(failure)
                ? leftOpen(failure.problem().message())
                : failure;
    }

    public static AlmanacException leftOpen(String why) {
        return ErrorCode.NODE_TOO_SMALL.because(
                "This node can't tell what became of other attempts under this Idempotency-Key. " + why);
    }
}
