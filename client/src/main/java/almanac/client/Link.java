package almanac.client;

import almanac.client.Commands.Kind;
import almanac.client.Commands.Sent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined connection to a serving node, from connecting to closed. A lookup waits in its {@link Backlog} until the {@link
 * Window} has room, and then goes in a {@code BATCH}, which never waits at the node. If the node can't answer it at once, it goes again
 * alone, as a {@code LOOKUP} whose reply may be {@link PutOff put off}. Only its lane's thread touches it.
 */
final class Link extends ChannelInboundHandlerAdapter implements Carrier {
    private static final long GREETING_MILLIS = 2000;
    /** The greeting's last two commands only help, so they may be refused. */
    private static final int OPTIONAL_GREETINGS = 2;

    private static final long FIRST_RETURN_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LAST_RETURN_NANOS = TimeUnit.SECONDS.toNanos(25);
    private static final long WATCHED_NANOS = TimeUnit.SECONDS.toNanos(40);
    private static final long FIRST_RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LAST_RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private enum State {
        /** A frozen process still accepts connections, so no lookup is sent before the greeting is answered. */
        GREETING,
        READY,
        /** It is sent nothing until it has answered all that it owes. Those lookups go elsewhere too, as far as the budget allows. */
        OVERDUE,
        CLOSED
    }

    /** Completes when the greeting is answered, and is cancelled if the link closes first. */
    final CompletableFuture<Void> ready = new CompletableFuture<>();

    private final Lane lane;
    private final Routes.Target target;
    private final LookupOptions options;
    private final Channel channel;
    private final Commands commands;
    private final RespReader reader = new RespReader();
    private final Backlog backlog = new Backlog();
    private final Window window;
    private final PutOff putOff = new PutOff();
    private final Rests rests;
    private final boolean replacesOne;
    private final Runnable flush = this::flush;

    private State state = State.GREETING;
    private int greetingsOwed;
    /** The number of the lookup that was put off and whose reply is arriving, or 0. */
    private long arriving;

    private boolean isFlushDue;
    /** A lookup that began before then has waited too long to be sent. */
    private long sendableFromNanos;

    private int silentTicks;
    private long heardAtNanos;
    private long greetedAtNanos;
    private long reconnectNanos;
    private long reconnectAtNanos;
    private @Nullable Problem failure;

    /** @param former the link to that target which it replaces */
    Link(
            Lane lane,
            Routes.Target target,
            Loop loop,
            Transport transport,
            LookupOptions options,
            @Nullable Link former) {
        this.lane = lane;
        this.target = target;
        this.options = options;
        this.window = new Window(options.threads());
        this.replacesOne = former != null;
        this.reconnectNanos =
                former == null ? FIRST_RECONNECT_NANOS : Math.min(2 * former.reconnectNanos, LAST_RECONNECT_NANOS);
        this.rests = new Rests(loop, this::flushSoon);
        ChannelFuture connected =
                Dialer.connect(target, loop, transport.options().tls(), this);
        channel = connected.channel();
        commands = new Commands(channel);
        connected.addListener(attempt -> loop.guard(() -> {
            if (attempt.isSuccess()) {
                greet(transport.token());
            } else {
                close("can't be reached: " + attempt.cause().getMessage());
            }
        }));
        loop.schedule(
                () -> {
                    if (state == State.GREETING) {
                        close("did not answer a new connection");
                    }
                },
                GREETING_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Another copy may have a version sooner than this one, and a lookup that waits for the disk must hold up no other. */
    private void greet(String token) {
        List<RespCommand> greeting = List.of(
                RespCommand.of("AUTH", token),
                RespCommand.of("WAITMS", "0"),
                RespCommand.of("TIMEOUTMS", Long.toString(options.deadline().toMillis())),
                RespCommand.of("ANYORDER"));
        greetingsOwed = greeting.size();
        ByteBuf bytes = channel.alloc().ioBuffer();
        greeting.forEach(command -> command.writeTo(bytes));
        channel.writeAndFlush(bytes, channel.voidPromise());
    }

    Routes.Target target() {
        return target;
    }

    @Override
    public Backlog backlog() {
        return backlog;
    }

    @Override
    public Rests rests() {
        return rests;
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean isOverdue() {
        return state == State.OVERDUE;
    }

    long roundTripNanos() {
        return window.roundTripNanos();
    }

    /** A node that has just come back has no compiled code and may still be loading, so its tables return bit by bit. */
    boolean isOnProbation(Route route) {
        return isNewerThan(FIRST_RETURN_NANOS + (long) (route.wariness * (LAST_RETURN_NANOS - FIRST_RETURN_NANOS)));
    }

    /** Whether it is ready, and on probation for no table. */
    boolean isSound(long nowNanos) {
        return state == State.READY && !(replacesOne && nowNanos - greetedAtNanos < LAST_RETURN_NANOS);
    }

    boolean cameBackBefore(Link other) {
        return greetedAtNanos - other.greetedAtNanos < 0;
    }

    private boolean isNewerThan(long nanos) {
        return replacesOne && System.nanoTime() - greetedAtNanos < nanos;
    }

    boolean isDueToBeReplaced() {
        return state == State.CLOSED && System.nanoTime() - reconnectAtNanos > 0;
    }

    /** Why it closed, if it has. */
    @Nullable
    Problem failure() {
        return failure;
    }

    @Override
    public void send(PendingLookup lookup) {
        if (backlog.isEmpty() && state == State.READY && window.hasRoom() && mayBeSent(lookup)) {
            write(lookup);
        } else {
            backlog.add(lookup);
        }
        flushSoon();
    }

    /** Returns false, and does nothing, if any of its queries might have to wait or to go elsewhere. */
    boolean trySend(SubBatch whole) {
        if (!isSound(whole.batch.startedAtNanos)
                || !backlog.isEmpty()
                || !rests.isEmpty()
                || !window.hasRoomFor(whole.keys)) {
            return false;
        }
        window.sent(whole.keys);
        commands.add(whole);
        flushSoon();
        return true;
    }

    private boolean mayBeSent(PendingLookup lookup) {
        return rests.of(lookup.tenant) == null && (!lookup.alone || putOff.hasRoomFor(lookup));
    }

    private void write(PendingLookup lookup) {
        if (lookup.alone) {
            putOff.reserve(lookup);
        }
        window.sent(lookup.keys);
        commands.add(lookup);
    }

    /** While its node works on one, it may send nothing, not even the answer to a ping. */
    boolean owesLargeLookup() {
        Stream<PendingLookup> inOrder = commands.owed.stream()
                .filter(sent -> sent.kind == Kind.LOOKUP)
                .map(sent -> sent.lookups(this).get(0));
        return Stream.concat(inOrder, putOff.all().stream()).anyMatch(lookup -> !lookup.settled && lookup.isLarge());
    }

    /** Draws an answer from a node that owes none, to learn whether it is there. */
    void ping() {
        if (state == State.READY && commands.owed.isEmpty()) {
            commands.ping();
            flushSoon();
        }
    }

    /** After the tasks that the thread has in hand, whose lookups then leave together. */
    private void flushSoon() {
        if (!isFlushDue) {
            isFlushDue = true;
            channel.eventLoop().execute(flush);
        }
    }

    private void flush() {
        isFlushDue = false;
        sendableFromNanos = System.nanoTime() - options.sendableNanos();
        while (!backlog.isEmpty() && state == State.READY && window.hasRoom()) {
            PendingLookup lookup = backlog.poll(first -> !isSendable(first), this::mayBeSent);
            if (lookup == null) {
                break;
            } else if (isSendable(lookup)) {
                write(lookup);
            } else {
                lane.shed(lookup);
            }
        }
        commands.flush();
    }

    private boolean isSendable(PendingLookup lookup) {
        return !lookup.settled && lookup.startedAtNanos() - sendableFromNanos > 0;
    }

    /**
     * Looks for a node that has fallen silent, and returns whether it still needs watching. Silence is counted in ticks, with a
     * read between any two, so a pause of this process is not held against the node.
     */
    boolean tick(long nowNanos) {
        commands.endBatch();
        Sent oldest = commands.owed.peek();
        if (oldest == null && !putOff.isCountedOn() && backlog.isEmpty()) {
            return false;
        }
        silentTicks++;
        commands.ticks++;
        // A node that has just come back may be slow without being silent.
        boolean isWatched = isNewerThan(WATCHED_NANOS);
        long patienceNanos = options.patience().toNanos();
        putOff.stopCountingOn(
                (lookup, sentAtNanos) -> isToBeResent(
                        lookup.keys,
                        nowNanos,
                        sentAtNanos,
                        silentTicks > Lane.TICKS_OF_PATIENCE || (isWatched && nowNanos - sentAtNanos > patienceNanos)),
                this::giveUp);
        if (oldest != null && state == State.READY) {
            long waitedTicks = Math.min(commands.ticks - oldest.atTick, isWatched ? Long.MAX_VALUE : silentTicks);
            if (waitedTicks > Lane.TICKS_OF_PATIENCE || nowNanos - oldest.atNanos > options.lateNanos()) {
                state = State.OVERDUE;
            }
        }
        if (oldest != null && state == State.OVERDUE) {
            workAround(nowNanos, oldest);
        } else if (!backlog.isEmpty()) {
            flushSoon();
        }
        return true;
    }

    /** Lets the lookups that it has yet to send choose their node anew, as tables have moved. */
    void reroute() {
        if (state == State.READY) {
            List<PendingLookup> unsent = new ArrayList<>();
            backlog.removeAll(unsent::add);
            unsent.forEach(lookup -> lane.sendElsewhere(this, lookup));
        }
    }

    private boolean isToBeResent(int keys, long nowNanos, long sentAtNanos, boolean isSilent) {
        return nowNanos - sentAtNanos > options.lateNanos()
                || (isSilent && lane.resends().trySpend(keys, nowNanos));
    }

    /** A node that still sends anything is only slow, and a new connection to it would be no faster. */
    private void workAround(long nowNanos, Sent oldest) {
        if (Math.min(nowNanos - heardAtNanos, nowNanos - oldest.atNanos)
                > options.deadline().toNanos()) {
            close("stopped answering");
            return;
        }
        for (Sent sent : commands.owed) {
            if (!sent.isGivenUp && isToBeResent(sent.keys, nowNanos, sent.atNanos, true)) {
                sent.isGivenUp = true;
                sent.lookups(this).forEach(this::giveUp);
            }
        }
        // The bound keeps a deep backlog from going to and fro between copies that are all overloaded.
        for (int keys = 0; keys < ResendBudget.MOST_KEYS; ) {
            PendingLookup lookup = backlog.poll(first -> lane.isBetterOffElsewhere(this, first));
            if (lookup == null) {
                break;
            }
            keys += lookup.keys;
            lane.sendElsewhere(this, lookup);
        }
    }

    private void giveUp(PendingLookup lookup) {
        if (!lookup.settled && equals(lookup.current)) {
            lookup.trouble().owedBy.add(this);
            lane.stopCountingOn(this, lookup);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        reader.append(bytes);
        bytes.release();
        silentTicks = 0;
        heardAtNanos = System.nanoTime();
        lane.heard();
        while (state != State.CLOSED && readReply()) {
            if (state == State.OVERDUE && commands.owed.isEmpty()) {
                state = State.READY;
            }
        }
        if (!backlog.isEmpty() && state == State.READY) {
            // At once, since the node may have nothing left to do.
            flush();
        }
    }

    /** Returns false until all of the next reply is here. */
    private boolean readReply() {
        Sent oldest = commands.owed.peek();
        PendingLookup alone = arriving > 0
                ? putOff.get(arriving)
                : oldest != null && oldest.kind == Kind.LOOKUP
                        ? oldest.lookups(this).get(0)
                        : null;
        int buffered = reader.buffered();
        RespReader.Answer answer = reader.next(alone == null ? null : alone.query);
        if (answer == null) {
            refuseEndlessReply(alone);
            return false;
        } else if (state == State.GREETING) {
            greeted(answer);
        } else if (answer instanceof RespReader.Next next) {
            RespCursor.check(arriving == 0 && next.number() > 0);
            arriving = next.number();
        } else if (arriving > 0) {
            answeredAlone(Objects.requireNonNull(alone), answer);
            putOff.remove(arriving);
            arriving = 0;
        } else {
            RespCursor.check(oldest != null);
            Sent sent = Objects.requireNonNull(oldest);
            answered(sent, answer);
            commands.owed.remove();
            window.answered(sent.keys, (long) sent.bytes + buffered - reader.buffered(), heardAtNanos - sent.atNanos);
        }
        return true;
    }

    private void greeted(RespReader.Answer answer) {
        if (answer instanceof RespReader.Failed failed && greetingsOwed > OPTIONAL_GREETINGS) {
            close(failed.problem());
        } else if (--greetingsOwed == 0) {
            greetedAtNanos = System.nanoTime();
            reconnectNanos = FIRST_RECONNECT_NANOS;
            state = State.READY;
            lane.linkOpened();
            ready.complete(null);
        }
    }

    private void answered(Sent sent, RespReader.Answer answer) {
        if (sent.kind == Kind.LOOKUP) {
            PendingLookup lookup = sent.lookups(this).get(0);
            boolean isPutOff = answer instanceof RespReader.Later;
            if (lookup.table != null && lookup.table.slow != isPutOff) {
                lookup.table.slow = isPutOff;
            }
            if (isPutOff) {
                putOff.add(lookup, sent.atNanos);
                lane.notePutOff();
            } else {
                answeredAlone(lookup, answer);
            }
        } else if (sent.kind == Kind.BATCH) {
            if (sent.isGivenUp) {
                sent.lookups(this).forEach(this::owesNoMore);
            }
            if (answer instanceof RespReader.Failed failed) {
                refusedWhole(sent, failed.problem());
            } else {
                RespCursor.check(answer instanceof RespReader.Results);
                answeredTogether(sent, ((RespReader.Results) answer).bytes());
            }
        } else {
            RespCursor.check(answer instanceof RespReader.Accepted || answer instanceof RespReader.Failed);
        }
    }

    /** Results name neither table nor key, so none is handed out until the whole reply has been found to fit its command. */
    private void answeredTogether(Sent sent, BinaryReader reply) {
        SubBatch whole = sent.whole;
        if (whole == null) {
            List<PendingLookup> lookups = sent.lookups(this);
            @Nullable Rows[] results = lane.results().of(reply, lookups);
            for (int place = 0; place < results.length; place++) {
                answeredInBatch(lookups.get(place), results[place]);
            }
            return;
        }
        @Nullable Rows[] results = lane.results().of(reply, whole);
        while (whole.taken < whole.size) {
            int place = whole.taken++;
            Rows rows = results[place];
            if (rows == null || !lane.tryAnswer(whole, place, rows)) {
                answeredInBatch(whole.lookup(place, this), rows);
            }
        }
    }

    /** @param rows null if the node wants a {@code LOOKUP} */
    private void answeredInBatch(PendingLookup lookup, @Nullable Rows rows) {
        if (rows != null) {
            lane.answered(this, lookup, rows);
        } else if (!lookup.settled && equals(lookup.current)) {
            lookup.alone = true;
            send(lookup);
        }
    }

    /** A busy node blames a command on its first tenant. The others only shared it, so they go again while the budget lasts. */
    private void refusedWhole(Sent sent, Problem problem) {
        int blamed = sent.lookups(this).get(0).tenant;
        boolean isBusy = problem.isTooMany();
        for (PendingLookup lookup : sent.lookups(this)) {
            if (isBusy
                    && lookup.tenant != blamed
                    && !lookup.settled
                    && equals(lookup.current)
                    && lane.resends().trySpend(lookup.keys, heardAtNanos)) {
                send(lookup);
            } else {
                lane.failed(this, lookup, problem);
            }
        }
    }

    private void answeredAlone(PendingLookup lookup, RespReader.Answer answer) {
        RespCursor.check(answer instanceof RespReader.Found || answer instanceof RespReader.Failed);
        putOff.release(lookup);
        owesNoMore(lookup);
        if (answer instanceof RespReader.Found found) {
            lane.answered(this, lookup, found.rows());
        } else if (answer instanceof RespReader.Failed failed) {
            lane.failed(this, lookup, failed.problem());
        }
    }

    private void owesNoMore(PendingLookup lookup) {
        if (lookup.trouble != null) {
            lookup.trouble.owedBy.remove(this);
        }
    }

    private void refuseEndlessReply(@Nullable PendingLookup due) {
        if (reader.buffered() > RespReader.MAX_REPLY_BYTES) {
            if (due != null) {
                lane.failed(
                        this,
                        due,
                        Problem.of(
                                0,
                                "too_large",
                                "The reply is over " + RespReader.MAX_REPLY_BYTES
                                        + " bytes. Look up fewer keys at a time."));
            }
            close("sent a reply that is too long");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close("closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        lane.loop.breakIfError(cause);
        lane.loop.guard(() -> close("failed: " + cause.getMessage()));
    }

    @Override
    public void abandonAll(Consumer<PendingLookup> settle) {
        commands.endBatch();
        backlog.removeAll(settle);
        commands.owed.forEach(sent -> sent.lookups(this).forEach(settle));
        putOff.all().forEach(settle);
    }

    void close(String reason) {
        close(Problem.noReply("Node " + target.node() + " " + reason + "."));
    }

    private void close(Problem problem) {
        if (state == State.CLOSED) {
            return;
        }
        if (state != State.GREETING) {
            lane.linkClosed();
        }
        state = State.CLOSED;
        failure = problem;
        // At random, or all clients of a cluster that restarts would come back in the same instant.
        reconnectAtNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(reconnectNanos / 2, reconnectNanos);
        channel.close();
        ready.cancel(false);
        abandonAll(lookup -> {
            owesNoMore(lookup);
            lane.stopCountingOn(this, lookup);
        });
        commands.flush();
        commands.owed.clear();
        putOff.clear();
    }
}
