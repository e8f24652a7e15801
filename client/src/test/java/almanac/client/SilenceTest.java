package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import almanac.reference.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Behind a load balancer, probes are answered though the node that has the call is frozen. */
class SilenceTest extends FakeCluster {
    private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Connections connections = new Connections(null);
    private final long dayAgoNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
    private final HttpNode justHeardFrom = new HttpNode(connections, http.url());

    @AfterEach
    void disconnect() {
        connections.close();
    }

    @Test
    void silentExportFailsThoughProbesAreAnswered() {
        assertThat(justHeardFrom.hasStalled(dayAgoNanos, PATIENCE_NANOS)).isTrue();
        assertThat(justHeardFrom.hasStalled(System.nanoTime(), PATIENCE_NANOS)).isFalse();
    }

    @Test
    void readWhoseReplyNeverBeginsIsRepeatedThoughProbesAreAnswered() {
        AtomicInteger requests = new AtomicInteger();
        ClientOptions hasty = ClientOptions.DEFAULT.withPatience(Duration.ofMillis(150));
        try (FakeHttpNode balancer = new FakeHttpNode(
                        request -> requests.incrementAndGet() == 1 ? Answer.STALL : Answer.ok("{'nodes': []}"));
                Almanac client = Almanac.connect(List.of(balancer.url()), "secret", hasty)) {
            assertThat(client.status().has("nodes")).isTrue();
        }
    }

    @Test
    @KnownBug("clients-5")
    void writeWhoseReplyNeverBeginsMovesOnThoughProbesAreAnswered() {
        assertThat(justHeardFrom.hasFrozen(dayAgoNanos, PATIENCE_NANOS)).isTrue();
    }
}
