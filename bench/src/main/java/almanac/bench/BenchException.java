package almanac.bench;

/** A run could not be carried through. */
final class BenchException extends RuntimeException {
    BenchException(String message) {
        super(message);
    }

    BenchException(String message, Throwable cause) {
        super(message, cause);
    }

    /** For a failure that was caught on another thread. */
    static BenchException from(Throwable failure) {
        return failure instanceof BenchException known ? known : new BenchException(failure.toString(), failure);
    }
}
