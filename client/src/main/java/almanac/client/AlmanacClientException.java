package almanac.client;

/** A call that did not succeed. The subtype says what the caller may conclude. */
public abstract sealed class AlmanacClientException extends RuntimeException
        permits RefusedException, OutcomeUnknownException, UnavailableException {
    private final transient Problem problem;

    AlmanacClientException(String message, Problem problem) {
        super(message);
        this.problem = problem;
    }

    /** The error's code, such as {@code row_changed}; {@code no_reply} if no node answered. */
    public String code() {
        return problem.code();
    }

    public Problem problem() {
        return problem;
    }
}
