package almanac.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import java.security.MessageDigest;

/** The one place that sets up connections between nodes, so that all of them authenticate in the same way. */
public final class PeerNetwork {
    private static final String SECRET_HEADER = "almanac-node-secret";

    private final String secret;
    private final byte[] secretBytes;

    public PeerNetwork(String secret) {
        this.secret = secret;
        this.secretBytes = secret.getBytes(UTF_8);
    }

    /** Event loops for one lane of traffic. Lanes that mustn't wait for each other get separate ones. */
    public static Vertx eventLoops(int count) {
        return Vertx.vertx(new VertxOptions()
                .setPreferNativeTransport(true)
                .setEventLoopPoolSize(count)
                .setWorkerPoolSize(1)
                .setInternalBlockingPoolSize(1));
    }

    public HttpServerOptions serverOptions(String host, int port) {
        return new HttpServerOptions()
                .setHost(host)
                .setPort(port)
                .setTcpNoDelay(true)
                .setReuseAddress(true);
    }

    public HttpClientOptions clientOptions() {
        return new HttpClientOptions().setTcpNoDelay(true).setKeepAlive(true).setConnectTimeout(1000);
    }

    /** A request that the other node will trust. */
    public RequestOptions request(HttpMethod method, String host, int port, String uri) {
        return new RequestOptions()
                .setMethod(method)
                .setHost(host)
                .setPort(port)
                .setURI(uri)
                .putHeader(SECRET_HEADER, secret);
    }

    public boolean isFromNode(HttpServerRequest request) {
        String given = request.getHeader(SECRET_HEADER);
        return given != null && MessageDigest.isEqual(secretBytes, given.getBytes(UTF_8));
    }
}
