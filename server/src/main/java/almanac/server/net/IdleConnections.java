package almanac.server.net;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toCollection;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.server.disk.Rounds;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Charges the connections that have no request in hand, with the unfinished heads that they have sent. When they hold too
 * much, those that began with a long head are closed, and then those that have gone longest without a reply. Refusing new ones instead would let anyone who can reach
 * the port shut out the tenants, and the other nodes. Any thread.
 */
public final class IdleConnections implements AutoCloseable {
    private static final int CONNECTION_BYTES = 8 << 10;
    private static final int MOST_HEAD_BYTES = 64 << 10;
    private static final int PART_OF_BUDGET = 4;
    private static final long SWEEP_MILLIS = 100;

    private static final Comparator<Idle> CLOSING_ORDER = Comparator.comparing((Idle idle) -> !idle.hoards)
            .thenComparingLong(Idle::sinceSweep)
            .thenComparingLong(idle -> idle.connection.openedNanos);

    private record Idle(Connection connection, String payer, boolean hoards, long sinceSweep, long bytes) {
        /** Returns what that frees. */
        long close() {
            connection.closeIfIdle();
            return bytes;
        }
    }

    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Rounds.timer("idle-connections");
    private final Charge charge;
    private final Budget budget;
    private volatile long sweeps;
    /** By payer, at the last sweep that found room for all. */
    private Map<String, Long> heldWithRoom = Map.of();

    public IdleConnections(Budget budget) {
        charge = budget.open("(connections)");
        this.budget = budget;
        var _ = Rounds.repeat(timer, "sweep the connections", SWEEP_MILLIS, this::sweep);
    }

    /** {@code isIdle} is asked on another thread, where it may be out of date, and again on the channel's before it is closed. */
    public void watch(Channel channel, BooleanSupplier isIdle) {
        watch(channel, isIdle, () -> true, () -> Budget.STRANGERS);
    }

    /** For a connection that has one token, and may come to throw away what it reads. Those are asked on another thread too. */
    public void watch(Channel channel, BooleanSupplier isIdle, BooleanSupplier keepsInput, Supplier<String> payer) {
        Connection connection = new Connection(channel, isIdle, keepsInput, payer);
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
                .map(connection -> new Idle(
                        connection,
                        connection.payer.get(),
                        connection.hoards(),
                        connection.answeredAtSweep,
                        connection.heldBytes()))
                .toList();
        Map<String, Long> held = withinRoom(withinPart(idle));
        charge.force(sum(held) - charge.bytes());
    }

    /** Closes the oldest while they hold over their part of the budget, and returns the rest. */
    private List<Idle> withinPart(List<Idle> idle) {
        long excess = idle.stream().mapToLong(Idle::bytes).sum() - budget.bytes() / PART_OF_BUDGET;
        if (excess <= 0) {
            return idle;
        }
        Deque<Idle> left = idle.stream().sorted(CLOSING_ORDER).collect(toCollection(ArrayDeque::new));
        while (excess > 0) {
            excess -= left.remove().close();
        }
        return List.copyOf(left);
    }

    /**
     * While requests fill the budget, connections may grow by half of what it reserves for light work. Past that, whoever has
     * added the most loses the oldest. So no request closes a connection that was there before it. Returns what each payer holds.
     */
    private Map<String, Long> withinRoom(List<Idle> idle) {
        Map<String, Long> held = idle.stream().collect(groupingBy(Idle::payer, HashMap::new, summingLong(Idle::bytes)));
        long room = budget.bytes() - budget.reservedBytes() - (budget.usedBytes() - charge.bytes());
        if (sum(held) <= room) {
            heldWithRoom = held;
            return held;
        }
        long excess = sum(held) - Math.max(room, sum(heldWithRoom)) - budget.reservedBytes() / 2;
        if (excess > 0) {
            Map<String, Deque<Idle>> left =
                    idle.stream().sorted(CLOSING_ORDER).collect(groupingBy(Idle::payer, toCollection(ArrayDeque::new)));
            Queue<String> grownMost = new PriorityQueue<>(Comparator.comparingLong(
                    payer -> heldWithRoom.getOrDefault(payer, 0L) - held.getOrDefault(payer, 0L)));
            grownMost.addAll(held.keySet());
            while (excess > 0) {
                String payer = grownMost.remove();
                long freed = requireNonNull(left.get(payer)).remove().close();
                held.merge(payer, -freed, Long::sum);
                excess -= freed;
                grownMost.add(payer);
            }
        }
        return held;
    }

    private static long sum(Map<String, Long> bytes) {
        return bytes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Its fields are the channel's. The sweep reads them without a lock, since a late value only shifts an estimate. */
    private final class Connection extends ChannelDuplexHandler {
        final Channel channel;
        final BooleanSupplier isIdle;
        final BooleanSupplier keepsInput;
        final Supplier<String> payer;
        final long openedNanos = System.nanoTime();
        boolean wasAnswered;
        long answeredAtSweep = sweeps;
        int unansweredBytes;

        Connection(Channel channel, BooleanSupplier isIdle, BooleanSupplier keepsInput, Supplier<String> payer) {
            this.payer = payer;
            this.channel = channel;
            this.isIdle = isIdle;
            this.keepsInput = keepsInput;
        }

        int heldBytes() {
            return CONNECTION_BYTES + (keepsInput.getAsBoolean() ? unansweredBytes : 0);
        }

        boolean hoards() {
            return !wasAnswered && unansweredBytes > CONNECTION_BYTES;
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
            wasAnswered = true;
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
