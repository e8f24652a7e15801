package almanac.server.http;

import almanac.engine.Engine;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Vertx;

/** A node's HTTP port. */
public final class HttpApi {
    public HttpApi(ClusterConfig cluster, NodeConfig self, PeerNetwork network, Engine engine, Operations operations) {}

    /** Blocks until the node's url is bound, with one server on each of {@code loops} event loops. */
    public void listen(Vertx vertx, int loops) {
        throw new UnsupportedOperationException("the routes are not written yet");
    }
}
