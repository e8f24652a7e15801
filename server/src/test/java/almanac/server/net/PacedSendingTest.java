package almanac.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;

@Timeout(60)
@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class PacedSendingTest {
    private static final int NO_LIMIT = -1;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final Channel sender = new Bootstrap()
            .group(loops)
            .channel(EpollSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(server.getLocalSocketAddress())
            .syncUninterruptibly()
            .channel();
    private final Socket receiver = server.accept();

    PacedSendingTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        receiver.close();
        server.close();
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void kernelIsGivenARateThatGrowsWhileNothingQueues() throws IOException {
        sender.pipeline().addFirst(new PacedSending(new LinkPace()));
        transfer(1);
        int first = sender.config().getOption(PacedSending.MOST_RATE);
        assertThat(first).isPositive();
        while (sender.config().getOption(PacedSending.MOST_RATE) <= first) {
            transfer(4 << 20);
        }
        assertThat(sender.config().getOption(PacedSending.MOST_RATE)).isGreaterThan(first);
    }

    @Test
    void nothingIsPacedWithinAMachine() throws IOException {
        new BulkLinks(LinkPace::new).pace(sender);
        transfer(1 << 20);
        assertThat(sender.config().getOption(PacedSending.MOST_RATE)).isEqualTo(NO_LIMIT);

        InetAddress own = InetAddress.ofLiteral("192.0.2.1");
        assertThat(BulkLinks.crossesALink(own, own)).isFalse();
        assertThat(BulkLinks.crossesALink(own, InetAddress.ofLiteral("192.0.2.2")))
                .isTrue();
    }

    private void transfer(int bytes) throws IOException {
        var _ = sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[bytes]));
        receiver.getInputStream().skipNBytes(bytes);
    }
}
