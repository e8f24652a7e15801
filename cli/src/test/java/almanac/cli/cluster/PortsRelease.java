package almanac.cli.cluster;

import java.net.DatagramSocket;
import java.util.Set;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives back the ports that each test reserved, since the tests make more clusters than there are blocks of ports. A shared
 * cluster that outlives its first test keeps its block by listening there.
 */
public final class PortsRelease implements BeforeEachCallback, AfterEachCallback {
    private Set<DatagramSocket> before = Set.of();

    @Override
    public void beforeEach(ExtensionContext context) {
        before = Set.copyOf(FreePorts.RESERVATIONS);
    }

    @Override
    public void afterEach(ExtensionContext context) {
        FreePorts.RESERVATIONS.stream().filter(port -> !before.contains(port)).forEach(DatagramSocket::close);
        FreePorts.RESERVATIONS.retainAll(before);
    }
}
