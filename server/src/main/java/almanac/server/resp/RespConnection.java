package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.AlmanacException;
import almanac.engine.admit.Charge;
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
 * waits still run, up to a bound; at that bound, or when the client doesn't read, the connection stops reading. What its
 * buffers hold between turns is charged to its token's tenant, and it is ended if they grow past that one's share.
 */
final class RespConnection extends ChannelInboundHandlerAdapter {
    /** Buffers are charged in steps of this much, so that most connections never are. */
    private static final int CHARGE_STEP_BYTES = 16 << 10;

    /** A client gets between one and two of these to send its token, to finish a command, and to read on. */
    private static final long STALL_SECONDS = 30;

    private static final long LINGER_SECONDS = 10;

    private final RespParser parser = new RespParser();
    /** Commands that were read, and then found no room. They come before the parser's. */
    private final Deque<Supplier<Session.@Nullable Later>> putOff = new ArrayDeque<>(0);

    private final Replies replies;
    private final Session session;
    private final Turn turn;
    private final RespWriter out;
    private final Channel channel;

    private @Nullable ScheduledFuture<?> stallCheck;
    private @Nullable Charge charge;
    /** Whether the socket has taken nothing of the unsent replies since the last check. */
    private boolean stuck;
    /** Whether the parser's command has yet to run. */
    private boolean commandWaits;

    private boolean ending;
    private boolean ended;
    private boolean inputEnded;
    private boolean awaitsTurn;
    private boolean suspect;

    RespConnection(Session session, Turn turn, Channel channel) {
        this.replies = new Replies(channel, turn.out);
        this.session = session;
        this.turn = turn;
        this.out = turn.out;
        this.channel = channel;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 256 << 10));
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
            stuck = false;
            resumeAfterOthers();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ending = true;
        requireNonNull(stallCheck).cancel(false);
        replies.discard();
        putOff.clear();
        if (charge != null) {
            charge.close();
        }
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        channel.close();
    }

    /** Its last lookups may be left among those gathered. */
    void runCommands() {
        awaitsTurn = false;
        if (!replies.isEmpty()) {
            turn.lendWriterTo(null);
            if (replies.sendReady()) {
                resumeAfterOthers();
            }
        }
        session.checkToken();
        while (!putOff.isEmpty() && replies.hasRoom()) {
            reply(putOff.remove());
        }
        while (!ending && isKeepingUp() && (commandWaits || nextCommand())) {
            suspect &= !session.hasToken();
            boolean looksUp = parser.is(0, "LOOKUP");
            commandWaits = !looksUp || !gather();
            if (commandWaits) {
                turn.answerGathered();
                runUnlessBehind(looksUp);
            }
        }
    }

    /** Whether a command may run now. */
    boolean isKeepingUp() {
        return putOff.isEmpty() && replies.hasRoom();
    }

    void answer(Keys keys, int first, int count, Answer answer) {
        turn.lendWriterTo(this);
        session.write(keys, first, count, answer);
        emitIfLarge();
    }

    void answerAlone(int lookup) {
        runOrPutOff(session.alone(turn.gathered, lookup));
    }

    void close() {
        channel.close();
    }

    private void runUnlessBehind(boolean looksUp) {
        if (isKeepingUp()) {
            commandWaits = false;
            if (!looksUp || !gather()) {
                reply(() -> session.execute(parser));
                ending = session.hasQuit();
            }
        }
    }

    private void runOrPutOff(Supplier<Session.@Nullable Later> command) {
        if (isKeepingUp()) {
            reply(command);
        } else {
            putOff.add(command);
        }
    }

    private boolean nextCommand() {
        try {
            boolean more = parser.next(session.maxCommandBytes());
            ending = inputEnded && !more;
            return more;
        } catch (AlmanacException unreadable) {
            turn.answerGathered();
            runOrPutOff(() -> {
                throw unreadable;
            });
            ending = true;
            return false;
        }
    }

    private boolean gather() {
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
        if (out.size() >= RespWriter.SLICE_BYTES) {
            emit();
        }
    }

    private void await(Session.Later later) {
        Replies.Slot slot = replies.reserve(later);
        later.reply()
                .exceptionally(failure -> () -> {
                    out.error(Failures.problemOf(failure));
                    return false;
                })
                .thenAcceptAsync(
                        steps -> {
                            slot.fill(steps);
                            resumeSoon();
                        },
                        channel.eventLoop());
        if (!channel.isActive()) {
            replies.discard();
        }
    }

    /** Sends what the writer holds, or queues it behind the replies that are still to come. */
    void emit() {
        replies.add();
    }

    /** A loop runs the tasks that its tasks add before it looks at its sockets again, but not the timers that they set. */
    private void resumeAfterOthers() {
        channel.eventLoop().schedule(this::resumeSoon, 1, TimeUnit.NANOSECONDS);
    }

    private void resumeSoon() {
        if (!awaitsTurn) {
            awaitsTurn = true;
            turn.add(this, channel.eventLoop());
        }
    }

    /** The last reply is followed by a half close: a full one, with input unread, could destroy it on its way. */
    void flush() {
        channel.config().setAutoRead(ending || isKeepingUp());
        boolean over = ending && replies.isEmpty() && putOff.isEmpty();
        if (!over) {
            channel.flush();
        } else if (inputEnded) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (!ended) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        }
        chargeBuffers();
        if (over && !ended && channel.isOpen()) {
            ended = true;
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void chargeBuffers() {
        long unsent = replies.unsentBytes();
        long bytes = (parser.heldBytes() + unsent) / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES;
        if (bytes == (charge == null ? 0 : charge.bytes()) || !channel.isActive()) {
            return;
        }
        if (charge != null && !charge.tenant().equals(session.payer())) {
            charge.close();
            charge = null;
        }
        charge = charge != null ? charge : session.budget().open(session.payer());
        long more = bytes - charge.bytes();
        if (more < 0 || ending) {
            charge.force(more);
        } else if (!charge.tryAdd(more)) {
            if (unsent > 0) {
                drop();
            } else {
                parser.discard();
                commandWaits = false;
                putOff.add(() -> {
                    throw session.budget().refusal();
                });
                ending = true;
                resumeSoon();
            }
        }
    }

    /** Past the handlers of Vert.x and TLS, whose close waits for the client to read. */
    private void drop() {
        ending = true;
        channel.pipeline().firstContext().close();
    }

    private void checkStall() {
        if (stuck && !channel.isWritable()) {
            drop();
        }
        stuck = !channel.isWritable();
        boolean owesBytes = !session.hasToken() || (parser.isMidCommand() && isKeepingUp());
        if (owesBytes && suspect) {
            channel.close();
        }
        suspect = owesBytes;
    }
}
