package almanac.server.identity;

import almanac.server.config.NodeConfig;
import io.vertx.core.http.HttpClosedException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * A call that reached a node's port, and was not let in.
 *
 * @param isSure false if the connection only broke, as it also does at a proxy whose node is down
 */
public record Rebuff(String reason, boolean isSure) {
    /** Empty for a failure that only shows the node to be down, cut off or slow. */
    static Optional<Rebuff> of(NodeConfig node, Throwable failure) {
        for (Throwable cause : Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .toList()
                .reversed()) {
            if (cause instanceof Refusal) {
                return Optional.of(new Rebuff(String.valueOf(cause.getMessage()), true));
            }
            if (cause instanceof CertificateException) {
                return Optional.of(new Rebuff(
                        "The certificate of node %s is not trusted here (%s). Give this machine the cluster's current CA"
                                .formatted(node.id(), cause.getMessage()),
                        true));
            }
        }
        boolean broke = failure instanceof SSLException
                || failure instanceof HttpClosedException
                || (failure instanceof SocketException
                        && !(failure instanceof ConnectException || failure instanceof NoRouteToHostException));
        return broke
                ? Optional.of(new Rebuff(
                        "Node %s closes every connection. Give this machine the cluster's current files and release"
                                .formatted(node.id()),
                        false))
                : Optional.empty();
    }
}
