package almanac.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;

/**
 * A connection within one machine has no link to spare. Where BBR is the default, it would still set a timer for each
 * packet, which makes a byte three times as dear: see journal/main-job.md.
 */
final class WithinMachine {
    /** Every Linux has it, and lets any program choose it. */
    private static final byte[] UNPACED = "reno".getBytes(US_ASCII);

    static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, UNPACED.length);

    private WithinMachine() {}

    /** Leaves any other connection as it is. */
    static void stopPacing(Channel channel) {
        if (channel instanceof EpollSocketChannel socket
                && socket.isActive()
                && !BulkLinks.crossesALink(
                        socket.localAddress().getAddress(),
                        socket.remoteAddress().getAddress())) {
            try {
                socket.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(UNPACED));
            } catch (ChannelException _) {
                // It has closed, or a route fixes its algorithm.
            }
        }
    }
}
