package almanac.server.resp;

import almanac.engine.Engine;
import almanac.server.config.NodeConfig;
import io.vertx.core.Vertx;

/** A serving node's RESP port. */
public final class RespServer {
    public RespServer(NodeConfig self, Engine engine) {}

    /** Blocks until the port is bound, with one server on each of {@code loops} event loops. */
    public void listen(Vertx vertx, int loops) {
        throw new UnsupportedOperationException("the commands are not written yet");
    }
}
