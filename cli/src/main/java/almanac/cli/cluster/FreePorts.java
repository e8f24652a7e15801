package almanac.cli.cluster;

import almanac.server.config.ClusterException;
import almanac.server.config.Ports;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports for a cluster that lives only as long as a demo, a benchmark or a test. */
public final class FreePorts {
    static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

    private FreePorts() {}

    /** The first of 200 loopback ports that are free now, below the range that outgoing connections draw from. */
    public static int find() {
        return IntStream.generate(
                        () -> Ports.MOST_ON_A_HOST * ThreadLocalRandom.current().nextInt(50, 100))
                .limit(200)
                .filter(first -> IntStream.range(first, first + Ports.MOST_ON_A_HOST)
                        .allMatch(port -> Ports.whyUnusable(Ports.LOOPBACK, port) == null))
                .filter(FreePorts::reserve)
                .findFirst()
                .orElseThrow(() -> new ClusterException("found no 200 free ports in a row from 10000 to 19999"));
    }

    /** A cluster that is starting or stopped leaves its ports free, so this process holds the first one's UDP twin. */
    private static boolean reserve(int first) {
        try {
            return RESERVATIONS.add(new DatagramSocket(new InetSocketAddress(Ports.LOOPBACK, first)));
        } catch (SocketException taken) {
            return false;
        }
    }
}
