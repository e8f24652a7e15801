package almanac.engine.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** An expected failure. Any other exception is a bug. */
public final class AlmanacException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient Problem problem;

    public AlmanacException(Problem problem) {
        super(problem.code().code() + ": " + problem.message(), null, false, false);
        this.problem = problem;
    }

    /** The failure itself, without the wrappers that futures put around it. */
    public static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean wrapped = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapped && cause != null ? unwrap(cause) : failure;
    }

    public Problem problem() {
        return problem;
    }

    public ErrorCode code() {
        return problem.code();
    }

    public AlmanacException with(String field, Object value) {
        return new AlmanacException(problem.with(field, value));
    }
}
