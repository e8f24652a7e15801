package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.follow.Followers;
import almanac.engine.follow.Outlet;
import almanac.engine.follow.Subscriber;
import almanac.engine.tenant.Grant;
import almanac.server.disk.Rounds;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection that follows tables, and does nothing else from then on. It reads the commands, and leaves what is sent to its {@link
 * Subscriber}. It belongs to the {@link FollowThread}.
 */
final class FollowConnection extends ChannelInboundHandlerAdapter implements Outlet {
    private static final int WRITABLE_BYTES = 32 << 10;
    private static final int BUFFER_BYTES = 1 << 10;
    private static final int COMMAND_BYTES = 1 << 10;

    /** With this much unsent, it runs no more commands, since their replies would add to it. */
    private static final int MOST_UNSENT_BYTES = 4 * WRITABLE_BYTES;

    /** Other connections have their turn after so many. */
    private static final int COMMANDS_AT_ONCE = 256;

    private static final int STALL_SECONDS = 30;
    private static final int LINGER_SECONDS = 10;
    private static final byte[] PONG = "+PONG\r\n".getBytes(UTF_8);
    private static final byte[] OK = "+OK\r\n".getBytes(UTF_8);

    private final Followers followers;
    private final Supplier<Grant> token;
    private final RespParser parser;
    private final Channel channel;

    /** Null until it has moved to its thread. */
    private @Nullable Subscriber subscriber;

    private @Nullable ByteBuf unwritten;
    private boolean isAtCommand = true;
    private boolean isEnding;
    private int stalledSeconds;

    FollowConnection(Followers followers, Supplier<Grant> token, RespParser parser, Channel channel) {
        this.followers = followers;
        this.token = token;
        this.parser = parser;
        this.channel = channel;
    }

    static boolean beginsWith(RespParser command) {
        return command.is(0, "FOLLOW") || command.is(0, "UNFOLLOW") || command.is(0, "FOLLOWINFO");
    }

    void begin(boolean hasInputEnded) {
        if (!channel.isActive()) {
            return;
        }
        try {
            subscriber = followers.subscriber(token.get(), this);
        } catch (AlmanacException _) {
            channel.close();
            return;
        }
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(WRITABLE_BYTES / 2, WRITABLE_BYTES));
        var checks = Rounds.repeat(channel.eventLoop(), "check a follower", 1000, this::check);
        channel.closeFuture().addListener(_ -> {
            checks.cancel(false);
            // Later, since a write that fails closes the channel while the subscriber is sending.
            channel.eventLoop().execute(requireNonNull(subscriber)::close);
        });
        runCommands();
        if (hasInputEnded) {
            end();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!isEnding) {
            parser.feed(bytes);
        }
        bytes.release();
        channel.config().setAutoRead(isEnding);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        runCommands();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (subscriber != null && channel.isWritable()) {
            stalledSeconds = 0;
            if (!channel.config().isAutoRead()) {
                channel.eventLoop().execute(this::runCommands);
            }
            subscriber.resume();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            channel.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        channel.close();
    }

    @Override
    public boolean isWritable() {
        return !isEnding && channel.isWritable() && (unwritten == null || unwritten.readableBytes() < WRITABLE_BYTES);
    }

    @Override
    public void write(byte[] frames) {
        if (unwritten == null) {
            unwritten = channel.alloc().ioBuffer(Math.max(BUFFER_BYTES, frames.length));
        }
        unwritten.writeBytes(frames);
    }

    @Override
    public void flush() {
        ByteBuf bytes = unwritten;
        unwritten = null;
        if (bytes != null) {
            channel.writeAndFlush(bytes, channel.voidPromise());
        }
    }

    /** With a half close, since a full one with input unread could destroy the last frame on its way. */
    @Override
    public void end() {
        if (!isEnding) {
            isEnding = true;
            flush();
            channel.config().setAutoRead(true);
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                    .addListener(_ -> ((DuplexChannel) channel).shutdownOutput())
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            channel.eventLoop().schedule(this::drop, LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void runCommands() {
        Subscriber following = subscriber;
        if (following == null || isEnding || !channel.isActive()) {
            return;
        }
        try {
            int left = COMMANDS_AT_ONCE;
            for (; left > 0 && hasRoom() && !isEnding && (isAtCommand || parser.next(COMMAND_BYTES)); left--) {
                isAtCommand = false;
                run(following);
            }
            boolean hadRoom = hasRoom();
            flush();
            if (left > 0 && hadRoom) {
                channel.config().setAutoRead(true);
            } else if (hasRoom()) {
                channel.eventLoop().execute(this::runCommands);
            }
        } catch (AlmanacException unreadable) {
            following.end(unreadable.problem());
        }
    }

    private boolean hasRoom() {
        return channel.bytesBeforeWritable() + (unwritten == null ? 0 : unwritten.readableBytes()) < MOST_UNSENT_BYTES;
    }

    private void run(Subscriber following) {
        int count = parser.count();
        switch (parser.text(0).toUpperCase(Locale.ROOT)) {
            case "FOLLOW" -> {
                boolean hasMost = count == 5 && parser.is(3, "MAXBYTES") && parser.number(4) >= 0;
                Session.expect(
                        (count == 3 || hasMost) && parser.number(2) >= 0, "FOLLOW tenant/table VERSION [MAXBYTES n]");
                following.follow(parser.text(1), parser.number(2), hasMost ? parser.number(4) : Long.MAX_VALUE);
            }
            case "UNFOLLOW" -> {
                Session.expect(count == 2, "UNFOLLOW tenant/table");
                following.unfollow(parser.text(1));
            }
            case "FOLLOWINFO" -> following.info();
            case "PING" -> write(PONG);
            case "QUIT" -> {
                following.close();
                write(OK);
                end();
            }
            default ->
                throw ErrorCode.INVALID_REQUEST.because("A connection that follows tables takes only FOLLOW, UNFOLLOW,"
                        + " FOLLOWINFO, PING and QUIT. Send other commands on another.");
        }
    }

    /** Ends it if the node may no longer answer, or the follower has stopped reading. */
    private void check() {
        stalledSeconds = channel.isWritable() ? 0 : stalledSeconds + 1;
        if (stalledSeconds > STALL_SECONDS) {
            drop();
        }
        try {
            var _ = token.get();
        } catch (AlmanacException refused) {
            requireNonNull(subscriber).end(refused.problem());
        }
    }

    /** Past the handler of TLS, whose close waits for the client to read. */
    private void drop() {
        if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
        }
    }
}
