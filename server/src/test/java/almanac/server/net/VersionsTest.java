package almanac.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Levels;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import org.junit.jupiter.api.Test;

class VersionsTest {
    @Test
    void nodesOfDifferentReleasesTakeNoCallFromEachOther() {
        PeerNetwork network = new PeerNetwork("secret");
        Vertx loop = PeerNetwork.eventLoops(1);
        try {
            int port = loop.createHttpServer(network.serverOptions("127.0.0.1", 0))
                    .requestHandler(request -> request.response()
                            .setStatusCode(network.isFromNode(request) ? 200 : 401)
                            .end())
                    .listen()
                    .await()
                    .actualPort();
            HttpClient client = loop.createHttpClient();
            RequestOptions own = network.request(HttpMethod.GET, "127.0.0.1", port, "/");

            assertThat(status(client, own)).isEqualTo(200);
            assertThat(network.otherReleases()).isEmpty();
            assertThat(status(client, own.putHeader(Versions.HEADER, "protocol 99, format 2")))
                    .isEqualTo(401);
            assertThat(network.otherReleases()).containsExactly("127.0.0.1");
        } finally {
            loop.close().await();
        }
    }

    @Test
    void neighboursWorkTogetherUntilTheNewerKnowsThatTheLevelHasRisen() {
        Versions older = new Versions(new Levels(6, 6));
        Versions newer = new Versions(new Levels(6, 7));
        Versions finished = new Versions(newer.levels().from(7));

        assertThat(older.workWith(newer.header())).isTrue();
        assertThat(newer.workWith(older.header())).isTrue();
        assertThat(newer.workWith(finished.header())).isTrue();
        assertThat(finished.workWith(newer.header())).isTrue();
        assertThat(older.workWith(finished.header())).isFalse();
        assertThat(finished.workWith(older.header())).isFalse();
        assertThat(older.mismatch("Node a", finished.header())).contains("this one is too old");
        assertThat(older.mismatch("Node a", "protocol 5, format 5")).contains("Stop all nodes");
    }

    private static int status(HttpClient client, RequestOptions options) {
        return client.request(options)
                .compose(request -> request.send().map(HttpClientResponse::statusCode))
                .await();
    }
}
