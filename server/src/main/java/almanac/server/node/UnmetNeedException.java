package almanac.server.node;

/** The machine lacks something that the node can't work without. The message names it, and the cure. */
public final class UnmetNeedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnmetNeedException(String message) {
        super(message);
    }
}
