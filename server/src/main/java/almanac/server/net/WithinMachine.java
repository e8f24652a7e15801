package almanac.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;

/**
 * A connection over loopback has no link to spare. Where BBR is the default, it would still set a timer for each
 * packet, which makes a byte three times as dear: see journal/main-job.md.
 */
final class WithinMachine extends ChannelOutboundHandlerAdapter {
    /** Every Linux has it, and lets any program choose it. */
    private static final byte[] UNPACED = "reno".getBytes(US_ASCII);

    static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, UNPACED.length);

    /** For a channel that has yet to listen or connect. A socket that has begun under BBR goes on pacing under any other. */
    static Channel watch(Channel channel) {
        channel.pipeline().addFirst(new WithinMachine());
        return channel;
    }

    @Override
    public void bind(ChannelHandlerContext context, SocketAddress local, ChannelPromise promise) {
        choose(context.channel(), local);
        context.bind(local, promise);
        context.pipeline().remove(this);
    }

    @Override
    public void connect(
            ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        choose(context.channel(), remote);
        context.connect(remote, local, promise);
        context.pipeline().remove(this);
    }

    private static void choose(Channel channel, SocketAddress address) {
        if (address instanceof InetSocketAddress inet
                && !inet.isUnresolved()
                && inet.getAddress().isLoopbackAddress()) {
            try {
                channel.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(UNPACED));
            } catch (ChannelException _) {
                // It is only a wish.
            }
        }
    }
}
