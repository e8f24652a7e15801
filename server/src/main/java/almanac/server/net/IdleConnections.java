package almanac.server.net;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Charges the connections that have no request in hand, with the unfinished heads that they have sent. When they hold too
 * much, those that have gone longest without a reply are closed. Refusing new ones instead would let anyone who can reach
 * the port shut out the tenants, and the other nodes. Any thread.
 */
public final class IdleConnections implements AutoCloseable {
    private static final int CONNECTION_BYTES = 8 << 10;
    private static final int MOST_HEAD_BYTES = 64 << 10;
    private static final int PART_OF_BUDGET = 4;
    private static final long SWEEP_MILLIS = 100;

    private record Idle(Connection connection, long sinceSweep, long bytes) {}

    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("idle-connections").factory());
    private final Charge charge;
    private final Budget budget;
    private volatile long sweeps;

    public IdleConnections(Budget budget) {
        charge = budget.open("(connections)");
        this.budget = budget;
        timer.scheduleWithFixedDelay(this::sweep, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** {@code isIdle} is asked on another thread, where it may be out of date, and again on the channel's before it is closed. */
    public void watch(Channel channel, BooleanSupplier isIdle) {
        watch(channel, isIdle, () -> true);
    }

    /** For a connection that may come to throw away what it reads. {@code keepsInput} is asked on another thread too. */
    public void watch(Channel channel, BooleanSupplier isIdle, BooleanSupplier keepsInput) {
        Connection connection = new Connection(channel, isIdle, keepsInput);
        channel.pipeline().addFirst(connection);
        connections.add(connection);
        channel.closeFuture().addListener(_ -> connections.remove(connection));
    }

    @Override
    public void close() {
        timer.close();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the timer writes it.
    private void sweep() {
        sweeps++;
        List<Idle> idle = connections.stream()
                .filter(connection -> connection.isIdle.getAsBoolean())
                .map(connection -> new Idle(connection, connection.answeredAtSweep, connection.heldBytes()))
                .toList();
        long bytes = idle.stream().mapToLong(Idle::bytes).sum();
        long mostBytes = budget.bytes() / PART_OF_BUDGET;
        if (bytes > mostBytes) {
            for (Idle oldest : idle.stream()
                    .sorted(Comparator.comparingLong(Idle::sinceSweep))
                    .toList()) {
                if (bytes > mostBytes) {
                    oldest.connection().closeIfIdle();
                    bytes -= oldest.bytes();
                }
            }
        }
        charge.force(bytes - charge.bytes());
    }

    /** Its fields are the channel's. The sweep reads them without a lock, since a late value only shifts an estimate. */
    private final class Connection extends ChannelDuplexHandler {
        final Channel channel;
        final BooleanSupplier isIdle;
        final BooleanSupplier keepsInput;
        long answeredAtSweep = sweeps;
        int unansweredBytes;

        Connection(Channel channel, BooleanSupplier isIdle, BooleanSupplier keepsInput) {
            this.channel = channel;
            this.isIdle = isIdle;
            this.keepsInput = keepsInput;
        }

        int heldBytes() {
            return CONNECTION_BYTES + (keepsInput.getAsBoolean() ? unansweredBytes : 0);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof ByteBuf bytes) {
                unansweredBytes = Math.min(MOST_HEAD_BYTES, unansweredBytes + bytes.readableBytes());
            }
            context.fireChannelRead(message);
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            answeredAtSweep = sweeps;
            unansweredBytes = 0;
            context.flush();
        }

        void closeIfIdle() {
            channel.eventLoop().execute(() -> {
                if (channel.isOpen() && channel.isWritable() && isIdle.getAsBoolean()) {
                    channel.pipeline().firstContext().close();
                }
            });
        }
    }
}
