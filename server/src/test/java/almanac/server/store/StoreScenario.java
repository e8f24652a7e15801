package almanac.server.store;

import static almanac.engine.port.ObjectStore.Lane.BULK;
import static almanac.engine.port.ObjectStore.Lane.PROMPT;
import static almanac.server.store.ObjectStoreContract.contentOf;
import static almanac.server.store.ObjectStoreContract.streamed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.server.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of store nodes, and what a test has saved in it. */
@Timeout(120)
abstract class StoreScenario {
    static final int LARGE = 700_000;

    final Map<String, Integer> saved = new TreeMap<>();

    @TempDir
    Path folder;

    StoreCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    void start(int nodes, Map<String, String> settings) {
        cluster = new StoreCluster(folder, nodes, settings);
        cluster.startAll();
    }

    /** Recent objects are served from memory, which a restart empties. */
    void forgetMemory() {
        cluster.stopAll();
        cluster.startAll();
    }

    void put(String name, int length, Lane lane) {
        cluster.client().put(name, contentOf(name, length), lane).join();
        saved.put(name, length);
    }

    void putSome(String prefix) {
        for (int i = 0; i < 12; i++) {
            put(prefix + "/" + i, i % 3 == 2 ? LARGE : 1 + 3000 * i, i % 2 == 0 ? PROMPT : BULK);
        }
    }

    /** What a failed put can leave behind. */
    void putOnlyAt(int node, String name, byte[] content) {
        try (ReplicatedObjectStore client = clientOf(node)) {
            client.put(name, content, PROMPT).join();
        }
    }

    /** A client that knows of no other node. */
    ReplicatedObjectStore clientOf(int node) {
        var alone = new ClusterConfig(folder, List.of(cluster.config().nodes().get(node)), Map.of());
        return new ReplicatedObjectStore(alone, StoreCluster.NETWORK);
    }

    void assertAllReadable() {
        assertContents();
        assertThat(cluster.client().list("", "", 1000).join())
                .isEqualTo(saved.entrySet().stream()
                        .map(object -> new Listed(object.getKey(), object.getValue()))
                        .toList());
    }

    void assertContents() {
        saved.forEach((name, length) -> {
            byte[] content = contentOf(name, length);
            assertThat(streamed(cluster.client(), name, length)).isEqualTo(content);
            assertThat(cluster.client().get(name, 0, length, PROMPT).join()).isEqualTo(content);
        });
    }

    void assertMissing(String name) {
        assertThatThrownBy(cluster.client().get(name, 0, 1, PROMPT)::join)
                .hasCauseInstanceOf(MissingObjectException.class);
        assertThatThrownBy(() -> streamed(cluster.client(), name, 1)).hasCauseInstanceOf(MissingObjectException.class);
    }

    static void assertFails(CompletableFuture<?> call, ErrorCode code) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
