package almanac.cli.cluster;

/** A cluster or a node could not be made, started or stopped. The message gives an operator the cause and the cure. */
public final class ClusterException extends RuntimeException {
    public ClusterException(String message) {
        super(message);
    }
}
