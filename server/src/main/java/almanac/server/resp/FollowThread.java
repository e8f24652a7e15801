package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.Engine;
import almanac.engine.follow.Followers;
import almanac.engine.tenant.Grant;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Supplier;

/** The event loop to which a connection moves once it follows tables, so that no lookup waits while a table is sent. */
final class FollowThread {
    final Followers followers;

    private final EventLoop loop;

    FollowThread(Engine engine, long maxBytes) {
        loop = new MultiThreadIoEventLoopGroup(
                        1,
                        new DefaultThreadFactory("followers", /* daemon= */ true),
                        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                .next();
        followers = new Followers(
                engine.node(),
                requireNonNull(engine.copies()).followed(),
                engine.tokens(),
                engine.budget(),
                maxBytes,
                loop::execute);
    }

    /**
     * On the connection's present loop. The parser is at its first command that follows. The socket must have taken all earlier replies,
     * since Netty forgets a wait to write when a channel moves.
     *
     * @param token gives the connection's grant as it is now, or throws
     */
    void takeOver(
            Channel channel, ChannelHandler former, Supplier<Grant> token, RespParser parser, boolean hasInputEnded) {
        channel.config().setAutoRead(false);
        ChannelPipeline pipeline = channel.pipeline();
        FollowConnection connection = new FollowConnection(followers, token, parser, channel);
        // Vert.x's own handler comes last, and is bound to its loop.
        pipeline.removeLast();
        pipeline.replace(former, "follow", connection);
        channel.deregister()
                .addListener(_ -> loop.register(channel)
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                        .addListener(registered -> {
                            if (registered.isSuccess()) {
                                connection.begin(hasInputEnded);
                            }
                        }));
    }
}
