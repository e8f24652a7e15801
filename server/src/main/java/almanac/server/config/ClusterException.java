package almanac.server.config;

/** A cluster or a node could not be made, started or stopped. The message gives an operator the cause and the cure. */
public class ClusterException extends RuntimeException {
    public ClusterException(String message) {
        super(message);
    }
}
