package almanac.server.resp;

import almanac.engine.core.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection's replies that haven't left yet, in order. One that had to wait is written only when its turn has come, a
 * slice at a time, and no faster than the client reads. It belongs to the connection's event loop.
 */
final class Replies {
    private static final int MAX_QUEUED = 256;
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    /** A place in the order. It is empty while its command waits. */
    static final class Slot {
        private @Nullable ByteBuf written;
        private @Nullable BooleanSupplier steps;
        private Session.@Nullable Later later;
        /** Besides the first, for which it stands in the order. */
        private int furtherCommands;

        private boolean hasEnded;

        boolean hasEnded() {
            return hasEnded;
        }
    }

    private final Deque<Slot> queue = new ArrayDeque<>();
    /** Those that join the queue only once they are ready. */
    private final Set<Slot> aside = new HashSet<>(0);

    private final Channel channel;
    private final RespWriter out;
    private final Outbox outbox;

    /** Null if bytes must go through the channel's handlers, as for TLS. */
    private final @Nullable FileDescriptor socket;

    /** Its bytes in the outbox, which are only there while the channel has none. */
    private int stagedFrom;

    private int stagedTo;

    /** Whether the channel may have bytes that the socket hasn't taken. */
    private boolean channelHasBytes;

    private int awaitedKeys;
    private int furtherCommands;
    private int holdingUp;
    private long queuedBytes;

    /** How much has been written since the end of the last turn. */
    int turnBytes;

    Replies(Channel channel, RespWriter out, Outbox outbox) {
        this.socket = channel instanceof UnixChannel unix && channel.pipeline().get(SslHandler.class) == null
                ? unix.fd()
                : null;
        this.outbox = outbox;
        this.channel = channel;
        this.out = out;
    }

    boolean isEmpty() {
        return queue.isEmpty() && aside.isEmpty();
    }

    /** Whether further commands may run. */
    boolean hasRoom() {
        return holdingUp == 0
                && queue.size() + furtherCommands < MAX_QUEUED
                && awaitedKeys < Limits.KEYS_PER_LOOKUP
                && queuedBytes < MAX_QUEUED_BYTES
                && (!channelHasBytes || channel.isWritable());
    }

    /** The bytes that are written, and that the socket hasn't taken. */
    long unsentBytes() {
        if (!channelHasBytes) {
            return queuedBytes;
        }
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        return unsent == null ? 0 : queuedBytes + unsent.totalPendingWriteBytes();
    }

    /** What the command whose reply is next holds under its own charge. */
    long nextCommandBytes() {
        Slot first = queue.peek();
        return first == null || first.later == null ? 0 : first.later.charge().bytes();
    }

    /** Sends what the writer holds, or queues it behind the replies that are still to come. */
    void add() {
        turnBytes += out.size();
        if (out.size() == 0 || (queue.isEmpty() && stage())) {
            return;
        }
        if (!channel.isActive()) {
            out.truncate(0);
        } else if (queue.isEmpty()) {
            write(out.take(channel));
        } else {
            Slot slot = new Slot();
            queuedBytes += out.size();
            slot.written = out.take(channel);
            queue.add(slot);
        }
    }

    void reserve(Slot slot, Session.Later later, int commands, boolean inOrder) {
        slot.later = later;
        slot.furtherCommands = inOrder ? commands - 1 : 0;
        (inOrder ? queue : aside).add(slot);
        furtherCommands += slot.furtherCommands;
        awaitedKeys += later.keys();
        holdingUp += later.holdsUpOthers() ? 1 : 0;
    }

    /** For one of the commands of a slot that is still empty. */
    Slot reserveBefore(Slot next, Session.Later later) {
        boolean inOrder = !aside.contains(next);
        Deque<Slot> behind = new ArrayDeque<>();
        while (inOrder && !next.equals(behind.peekFirst())) {
            behind.addFirst(queue.removeLast());
        }
        Slot slot = new Slot();
        reserve(slot, later, 1, inOrder);
        queue.addAll(behind);
        return slot;
    }

    /** Each step writes a slice, and says whether more follows. */
    void fill(Slot slot, BooleanSupplier steps) {
        slot.steps = steps;
        if (aside.remove(slot)) {
            queue.add(slot);
        }
    }

    /** Sends those that are ready, up to about a slice of new writing. */
    void sendReady() {
        for (Slot first = queue.peek(); first != null; first = queue.peek()) {
            if (first.written != null) {
                queuedBytes -= first.written.readableBytes();
                write(first.written);
                queue.remove();
            } else if (first.steps == null || !channel.isWritable() || turnBytes >= Turn.SLICE_BYTES) {
                return;
            } else {
                boolean more = first.steps.getAsBoolean();
                turnBytes += out.size();
                if (out.size() > 0 && !stage()) {
                    write(out.take(channel));
                }
                if (!more) {
                    end(queue.remove());
                }
            }
        }
    }

    /** Ends a turn. Returns whether the channel needs a flush. */
    boolean sendStaged() {
        if (socket != null && stagedTo > stagedFrom && socket.isOpen()) {
            stagedFrom = outbox.send(socket, stagedFrom, stagedTo);
        }
        unstage();
        return channelHasBytes;
    }

    /** After the channel's flush. */
    void flushed() {
        channelHasBytes = unsentBytes() > queuedBytes;
    }

    void discard() {
        queue.addAll(aside);
        aside.clear();
        stagedFrom = stagedTo;
        for (Slot slot = queue.poll(); slot != null; slot = queue.poll()) {
            if (slot.written != null) {
                slot.written.release();
            }
            end(slot);
        }
    }

    /** A connection has one stretch of the outbox, and no more than its slice should be. */
    private boolean stage() {
        int from = stagedTo > stagedFrom ? stagedFrom : outbox.size();
        if (socket == null
                || channelHasBytes
                || (stagedTo > stagedFrom && stagedTo != outbox.size())
                || turnBytes > 2 * Turn.SLICE_BYTES
                || !outbox.take(out)) {
            return false;
        }
        stagedFrom = from;
        stagedTo = outbox.size();
        return true;
    }

    /** Hands its bytes in the outbox to the channel, which sends them when it is flushed. */
    void unstage() {
        if (stagedTo > stagedFrom) {
            ByteBuf staged = outbox.copy(channel, stagedFrom, stagedTo);
            stagedFrom = stagedTo;
            write(staged);
        }
    }

    private void write(ByteBuf bytes) {
        unstage();
        channelHasBytes = true;
        channel.write(bytes, channel.voidPromise());
    }

    private void end(Slot slot) {
        slot.hasEnded = true;
        furtherCommands -= slot.furtherCommands;
        if (slot.later != null) {
            awaitedKeys -= slot.later.keys();
            holdingUp -= slot.later.holdsUpOthers() ? 1 : 0;
            // The work of a reply that is discarded runs on.
            slot.later.charge().keepUntil(slot.later.reply());
        }
    }
}
