package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.serve.Answer;
import almanac.format.Keys;
import almanac.server.http.Failures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a connection's commands and sends their replies in order, with one flush for each {@link Turn}. Commands behind one that
 * waits still run, up to a bound; at that bound, or when the client doesn't read, the connection stops reading.
 */
final class RespConnection extends ChannelInboundHandlerAdapter {
    private static final int MAX_QUEUED_REPLIES = 256;
    private static final int MAX_AWAITED_KEYS = Limits.KEYS_PER_LOOKUP;
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    /** Lookups that were already waiting are refused past this. Netty counts a TLS connection's unsent bytes in an int. */
    private static final int MAX_UNSENT_BYTES = 256 << 20;

    private static final int WRITE_BYTES = 128 << 10;

    /** A client gets between one and two of these to send its token, and to finish a command that it has begun. */
    private static final long STALL_SECONDS = 30;

    private static final long LINGER_SECONDS = 10;

    /** A place in the order of replies. It is empty while its command waits. */
    private static final class Slot {
        @Nullable
        ByteBuf reply;
    }

    private final RespParser parser = new RespParser();
    private final Deque<Slot> queue = new ArrayDeque<>();
    private final Session session;
    private final Turn turn;
    private final RespWriter out;
    private final Channel channel;
    private final Unread<RespConnection> unread;
    private @Nullable ScheduledFuture<?> stallCheck;
    private int awaitedKeys;
    private long queuedBytes;
    private boolean noted;
    private boolean heldUp;
    private boolean ending;
    private boolean ended;
    private boolean inputEnded;
    private boolean awaitsTurn;
    private boolean suspect;

    RespConnection(Session session, Turn turn, Channel channel, Unread<RespConnection> unread) {
        this.unread = unread;
        this.session = session;
        this.turn = turn;
        this.out = turn.out;
        this.channel = channel;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 1 << 20));
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        stallCheck = channel.eventLoop()
                .scheduleWithFixedDelay(() -> checkStall(), STALL_SECONDS, STALL_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (!ending) {
                parser.feed(bytes);
            }
        } finally {
            bytes.release();
        }
        resumeSoon();
    }

    /** Vert.x's handler has read nothing, so it needn't be told. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    /** A client that has closed its own side still gets the replies to what it sent. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            resumeSoon();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            resumeSoon();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ending = true;
        requireNonNull(stallCheck).cancel(false);
        for (Slot slot : queue) {
            if (slot.reply != null) {
                slot.reply.release();
            }
        }
        queue.clear();
        unread.note(this, 0);
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        channel.close();
    }

    /** Its last lookups may be left among those gathered. */
    void runCommands() {
        awaitsTurn = false;
        session.checkToken();
        while (!ending && hasRoom() && nextCommand()) {
            suspect &= !session.hasToken();
            if (!parser.is(0, "LOOKUP") || !gather()) {
                turn.answerGathered();
                reply(() -> session.execute(parser));
                ending = session.hasQuit();
            }
        }
    }

    void answer(Keys keys, int first, int count, Answer answer) {
        turn.lendWriterTo(this);
        session.write(keys, first, count, answer);
        emitIfLarge();
    }

    void answerAlone(int lookup) {
        reply(() -> session.answer(turn.gathered, lookup));
    }

    void close() {
        channel.close();
    }

    /** Ends the connection, unless its client has caught up meanwhile. Any thread. */
    void shed() {
        if (channel.eventLoop().inEventLoop()) {
            closeIfBehind();
        } else {
            channel.eventLoop().execute(this::closeIfBehind);
        }
    }

    /** Past the handlers of Vert.x and TLS, whose close waits for the client to read. */
    private void closeIfBehind() {
        if (unreadBytes() > 0) {
            ending = true;
            channel.pipeline().firstContext().close();
        }
    }

    private long unreadBytes() {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        return unsent == null ? 0 : queuedBytes + unsent.totalPendingWriteBytes();
    }

    /** A connection whose replies are small and leave at once never takes the shared lock. */
    private void noteUnread() {
        long bytes = unreadBytes();
        if (bytes > 0 || noted) {
            noted = bytes > 0;
            unread.note(this, bytes);
        }
    }

    private boolean hasRoom() {
        return !heldUp
                && queue.size() < MAX_QUEUED_REPLIES
                && awaitedKeys < MAX_AWAITED_KEYS
                && queuedBytes < MAX_QUEUED_BYTES
                && channel.isWritable();
    }

    private boolean nextCommand() {
        try {
            boolean more = parser.next(session.maxCommandBytes());
            ending = inputEnded && !more;
            return more;
        } catch (AlmanacException unreadable) {
            turn.answerGathered();
            turn.lendWriterTo(this);
            out.error(unreadable.problem());
            ending = true;
            return false;
        }
    }

    private boolean gather() {
        if (session.gather(this, parser, turn.gathered)) {
            return true;
        }
        turn.answerGathered();
        return session.gather(this, parser, turn.gathered);
    }

    private void reply(Supplier<Session.@Nullable Later> command) {
        turn.lendWriterTo(this);
        int sizeBefore = out.size();
        Session.Later later = null;
        try {
            later = command.get();
        } catch (RuntimeException e) {
            out.truncate(sizeBefore);
            out.error(Failures.problemOf(e));
        }
        if (later == null) {
            emitIfLarge();
        } else {
            emit();
            await(later);
        }
    }

    private void emitIfLarge() {
        if (out.size() >= WRITE_BYTES) {
            emit();
        }
    }

    private void await(Session.Later later) {
        Slot slot = new Slot();
        queue.add(slot);
        awaitedKeys += later.keys();
        heldUp = later.holdsUpOthers();
        later.reply()
                .exceptionally(failure -> () -> out.error(Failures.problemOf(failure)))
                .thenAcceptAsync(write -> fill(slot, later, write), channel.eventLoop())
                .exceptionally(bug -> {
                    Failures.problemOf(bug);
                    channel.close();
                    return null;
                });
    }

    private void fill(Slot slot, Session.Later later, Runnable write) {
        if (!channel.isActive()) {
            return;
        }
        try {
            if (later.keys() > 0 && queuedBytes + channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
                out.error(ErrorCode.TOO_MANY_REQUESTS
                        .because("This connection has over " + (MAX_UNSENT_BYTES >> 20)
                                + " MiB of replies unread. Pipeline fewer large lookups.")
                        .problem());
            } else {
                write.run();
            }
            hold(slot, out.take(channel));
        } finally {
            out.truncate(0);
        }
        awaitedKeys -= later.keys();
        heldUp &= !later.holdsUpOthers();
        for (Slot first = queue.peek(); first != null && first.reply != null; first = queue.peek()) {
            queue.remove();
            queuedBytes -= first.reply.readableBytes();
            channel.write(first.reply, channel.voidPromise());
        }
        noteUnread();
        resumeSoon();
    }

    /** Sends what the writer holds, or queues it behind the replies that are still to come. */
    void emit() {
        int bytes = out.size();
        if (bytes == 0 || !channel.isActive()) {
            out.truncate(0);
            return;
        }
        if (queue.isEmpty()) {
            channel.write(out.take(channel), channel.voidPromise());
        } else {
            queue.add(new Slot());
            hold(queue.getLast(), out.take(channel));
        }
        if (bytes >= WRITE_BYTES) {
            noteUnread();
        }
    }

    private void hold(Slot slot, ByteBuf reply) {
        slot.reply = reply;
        queuedBytes += reply.readableBytes();
    }

    private void resumeSoon() {
        if (!awaitsTurn) {
            awaitsTurn = true;
            turn.add(this, channel.eventLoop());
        }
    }

    /** The last reply is followed by a half close: a full one, with input unread, could destroy it on its way. */
    void flush() {
        channel.config().setAutoRead(ending || hasRoom());
        if (!ending || !queue.isEmpty()) {
            channel.flush();
        } else if (inputEnded) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (!ended) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        }
        noteUnread();
        if (ending && queue.isEmpty() && !ended && channel.isOpen()) {
            ended = true;
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void checkStall() {
        boolean owesBytes = !session.hasToken() || (parser.isMidCommand() && hasRoom());
        if (owesBytes && suspect) {
            channel.close();
        }
        suspect = owesBytes;
    }
}
