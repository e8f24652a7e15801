package almanac.checker.verify;

/** A check that failed, with all of its evidence. Each kind fails the run. */
public record Finding(Kind kind, Promise promise, String evidence) {
    public enum Kind {
        /** A wrong answer or a loss, which no overload excuses. */
        WRONG,
        /** A difference from the model, which a write of unknown outcome may explain. */
        DOUBTFUL,
        /** Something was refused, or didn't happen in time. */
        UNANSWERED,
        /** The record lacks a reply that the check needs. */
        UNCHECKED
    }

    @Override
    public String toString() {
        return kind + " " + promise + ": " + evidence;
    }
}
