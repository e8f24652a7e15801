package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import java.util.concurrent.TimeUnit;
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
    @KnownBug("clients-5")
    void callWhoseReplyNeverBeginsMovesOnThoughProbesAreAnswered() {
        assertThat(justHeardFrom.hasFrozen(dayAgoNanos, PATIENCE_NANOS)).isTrue();
    }
}
