package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.AlmanacException;
import almanac.engine.Limits;
import almanac.engine.serve.Lookups;
import almanac.server.http.Failures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DuplexChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a connection's commands and sends their replies in order, with one flush for each read. Commands behind one that
 * waits still run, up to a bound; at that bound, or when the client doesn't read, the connection stops reading.
 */
final class RespConnection extends ChannelInboundHandlerAdapter {
    private static final int MAX_QUEUED_REPLIES = 256;
    private static final int MAX_AWAITED_KEYS = Limits.KEYS_PER_LOOKUP;
    private static final int MAX_QUEUED_BYTES = 4 << 20;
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
    private final Gathered gathered = new Gathered();
    private final Deque<Slot> queue = new ArrayDeque<>();
    private final Session session;
    private final RespWriter out;
    private @Nullable ScheduledFuture<?> stallCheck;
    private int awaitedKeys;
    private long queuedBytes;
    private boolean heldUp;
    private boolean ending;
    private boolean ended;
    private boolean resumeScheduled;
    private boolean suspect;

    RespConnection(Session session, RespWriter out) {
        this.session = session;
        this.out = out;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext channel) {
        channel.channel().config().setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 1 << 20));
        stallCheck = channel.executor()
                .scheduleWithFixedDelay(() -> checkStall(channel), STALL_SECONDS, STALL_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext channel, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (!ending) {
                parser.feed(bytes);
            }
        } finally {
            bytes.release();
        }
        runCommands(channel);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext channel) {
        flush(channel);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext channel) {
        if (channel.channel().isWritable()) {
            resumeSoon(channel);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext channel) {
        ending = true;
        requireNonNull(stallCheck).cancel(false);
        for (Slot slot : queue) {
            if (slot.reply != null) {
                slot.reply.release();
            }
        }
        queue.clear();
        channel.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext channel, Throwable failure) {
        channel.close();
    }

    private void runCommands(ChannelHandlerContext channel) {
        session.checkToken();
        while (!ending && hasRoom(channel) && nextCommand(channel)) {
            suspect &= !session.hasToken();
            if (parser.is(0, "LOOKUP")) {
                gather(channel);
            } else {
                answerGathered(channel);
                reply(channel, () -> session.execute(parser));
                ending = session.hasQuit();
            }
        }
        answerGathered(channel);
        emit(channel);
        channel.channel().config().setAutoRead(ending || hasRoom(channel));
    }

    private boolean hasRoom(ChannelHandlerContext channel) {
        return !heldUp
                && queue.size() < MAX_QUEUED_REPLIES
                && awaitedKeys < MAX_AWAITED_KEYS
                && queuedBytes < MAX_QUEUED_BYTES
                && channel.channel().isWritable();
    }

    private boolean nextCommand(ChannelHandlerContext channel) {
        try {
            return parser.next(session.maxCommandBytes());
        } catch (AlmanacException unreadable) {
            answerGathered(channel);
            out.error(unreadable.problem());
            ending = true;
            return false;
        }
    }

    private void gather(ChannelHandlerContext channel) {
        Lookups.Lookup lookup;
        try {
            lookup = session.readLookup(parser);
        } catch (AlmanacException refusal) {
            answerGathered(channel);
            reply(channel, () -> {
                throw refusal;
            });
            return;
        }
        if (!gathered.accepts(lookup)) {
            answerGathered(channel);
        }
        gathered.add(lookup);
    }

    private void answerGathered(ChannelHandlerContext channel) {
        if (gathered.lookups().size() > 1 && answeredTogether()) {
            emitIfLarge(channel);
        } else {
            for (Lookups.Lookup lookup : gathered.lookups()) {
                reply(channel, () -> session.answer(lookup));
            }
        }
        gathered.clear();
    }

    private boolean answeredTogether() {
        int sizeBefore = out.size();
        try {
            return session.answerTogether(gathered);
        } catch (RuntimeException _) {
            // Run one by one, each gets an error of its own.
            out.truncate(sizeBefore);
            return false;
        }
    }

    private void reply(ChannelHandlerContext channel, Supplier<Session.@Nullable Later> command) {
        int sizeBefore = out.size();
        Session.Later later = null;
        try {
            later = command.get();
        } catch (RuntimeException e) {
            out.truncate(sizeBefore);
            out.error(Failures.problemOf(e));
        }
        if (later == null) {
            emitIfLarge(channel);
        } else {
            emit(channel);
            await(channel, later);
        }
    }

    private void emitIfLarge(ChannelHandlerContext channel) {
        if (out.size() >= WRITE_BYTES) {
            emit(channel);
        }
    }

    private void await(ChannelHandlerContext channel, Session.Later later) {
        Slot slot = new Slot();
        queue.add(slot);
        awaitedKeys += later.keys();
        heldUp = later.holdsUpOthers();
        later.reply()
                .exceptionally(failure -> () -> out.error(Failures.problemOf(failure)))
                .thenAcceptAsync(write -> fill(channel, slot, later, write), channel.executor())
                .exceptionally(bug -> {
                    Failures.problemOf(bug);
                    channel.close();
                    return null;
                });
    }

    private void fill(ChannelHandlerContext channel, Slot slot, Session.Later later, Runnable write) {
        if (!channel.channel().isActive()) {
            return;
        }
        try {
            write.run();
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
        resumeSoon(channel);
    }

    /** Sends what the writer holds, or queues it behind the replies that are still to come. */
    private void emit(ChannelHandlerContext channel) {
        if (out.size() == 0) {
            return;
        }
        if (queue.isEmpty()) {
            channel.write(out.take(channel), channel.voidPromise());
        } else {
            queue.add(new Slot());
            hold(queue.getLast(), out.take(channel));
        }
    }

    private void hold(Slot slot, ByteBuf reply) {
        slot.reply = reply;
        queuedBytes += reply.readableBytes();
    }

    /** As a task of its own, so that replies which arrive together share a flush, and no call is re-entered. */
    private void resumeSoon(ChannelHandlerContext channel) {
        if (!resumeScheduled) {
            resumeScheduled = true;
            channel.executor().execute(() -> {
                resumeScheduled = false;
                runCommands(channel);
                flush(channel);
            });
        }
    }

    /** The last reply is followed by a half close: a full one, with input unread, could destroy it on its way. */
    private void flush(ChannelHandlerContext channel) {
        if (ending && queue.isEmpty() && !ended) {
            ended = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                    .addListener(_ -> ((DuplexChannel) channel.channel()).shutdownOutput());
            channel.executor().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        } else {
            channel.flush();
        }
    }

    private void checkStall(ChannelHandlerContext channel) {
        boolean owesBytes = !session.hasToken() || (parser.isMidCommand() && hasRoom(channel));
        if (owesBytes && suspect) {
            channel.close();
        }
        suspect = owesBytes;
    }
}
