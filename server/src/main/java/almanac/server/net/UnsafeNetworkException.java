package almanac.server.net;

/** A node won't start, because its connections couldn't be protected. The message is for the operator. */
public final class UnsafeNetworkException extends RuntimeException {
    UnsafeNetworkException(String message) {
        super(message);
    }
}
