package almanac.server.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A {@link LinkPace} for each host that this node sends bulk bytes to. Thread-safe. */
final class BulkLinks {
    private final Map<InetAddress, LinkPace> paces = new ConcurrentHashMap<>();
    private final Supplier<LinkPace> newPace;

    BulkLinks(Supplier<LinkPace> newPace) {
        this.newPace = newPace;
    }

    /** On the connection's event loop. A second call changes nothing, and neither does one within a machine. */
    void pace(Channel channel) {
        if (channel instanceof EpollSocketChannel socket
                && socket.isActive()
                && socket.pipeline().get(PacedSending.class) == null) {
            InetAddress remote = socket.remoteAddress().getAddress();
            if (crossesALink(socket.localAddress().getAddress(), remote)) {
                socket.pipeline().addFirst(new PacedSending(paces.computeIfAbsent(remote, _ -> newPace.get())));
            }
        }
    }

    static boolean crossesALink(InetAddress local, InetAddress remote) {
        return !remote.isLoopbackAddress() && !remote.equals(local);
    }
}
