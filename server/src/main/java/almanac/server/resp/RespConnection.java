package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.server.disk.Rounds;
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
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a connection's commands and sends their replies in order, with one flush for each {@link Turn}. Commands behind one that
 * waits still run, up to a bound; at that bound, or for a while if the client doesn't read, the connection stops reading. What its
 * buffers hold between turns is charged to its token's tenant, and it is ended if they grow past that one's share.
 */
final class RespConnection extends ChannelInboundHandlerAdapter {
    /** Buffers are charged in steps of this much, so that most connections never are. */
    private static final int CHARGE_STEP_BYTES = 16 << 10;

    /** A client gets between one and two of these to send its token, to finish a command, and to read on. */
    private static final long STALL_SECONDS = 30;

    private static final long LINGER_SECONDS = 10;
    private static final long FLUSH_NANOS = 50_000_000;

    /** A {@code LATER} waits this long for a reply to leave with. Most often that is its own, which saves a write. It is a fifth of the Java client's patience. */
    private static final long LATER_MILLIS = 2;

    private static final int AHEAD_BYTES = CommandAdmission.AHEAD_BYTES;

    /** Between two turns come at most that input, the read that passes it, and what TLS had kept of a record. */
    private static final int READ_BYTES = 3 * AHEAD_BYTES;

    /** Of a pipeline whose replies aren't read, a connection holds up to this part of the node's budget, and this many bytes. */
    private static final int PART_OF_BUDGET = 8;

    private static final int MOST_AHEAD_BYTES = 256 << 20;

    /** The buffers of an ordinary pipeline, which may go to a second share while this part of the budget stays free. */
    private static final int USUAL_BYTES = 1 << 20;

    private static final int PART_KEPT_FREE = 6;

    final OpenReads openReads = new OpenReads();

    /** What a key added to its last reply, by which the next is judged before it is made. */
    int bytesPerKey;

    private final RespParser parser = new RespParser();
    /** Commands that were read, and then found no room. They come before the parser's. */
    private final Deque<Supplier<Session.@Nullable Later>> putOff = new ArrayDeque<>(0);

    private final Replies replies;
    private final Session session;
    private final Turn turn;
    private final RespWriter out;
    private final Channel channel;
    private final ReadAhead readAhead;
    private final CommandAdmission admission;

    private @Nullable Future<?> stallCheck;
    private @Nullable ScheduledFuture<?> laterFlush;
    private @Nullable Charge charge;

    /** For what its payer's own share had no room for at the end of the last turn. */
    private @Nullable Charge overflow;
    /** The part of the charge that is for commands, with those of the next read. */
    private long commandRoom;
    /** Whether the socket has taken nothing of the unsent replies since the last check. */
    private boolean stuck;
    /** The parser whose command has yet to run. */
    private @Nullable RespParser waiting;

    /** When the oldest of the commands that are yet to run came, or one before it. */
    private long arrivalNanos;

    /** Whether it has run all the commands that have come. */
    private boolean drained = true;

    /** Whether it filled its slice in its last turn. */
    private boolean bulky;

    private long flushedNanos = System.nanoTime() - FLUSH_NANOS;
    private boolean reading = true;
    private boolean hasTls;
    private boolean ending;
    private boolean ended;
    private boolean inputEnded;
    private boolean awaitsTurn;
    private boolean suspect;
    /** Whether the command that waits is for the {@link FollowThread}. */
    private boolean follows;
    /** Whether its move there waits until the socket has taken its replies. */
    private boolean awaitsSocket;

    private long lastOutOfOrder;
    /** How much of what this turn has written says {@code LATER}. */
    private int laterBytes;

    RespConnection(Session session, Turn turn, Channel channel) {
        this.replies = new Replies(channel, turn.out, turn.outbox);
        this.session = session;
        this.turn = turn;
        this.out = turn.out;
        this.channel = channel;
        this.admission = new CommandAdmission(parser, session);
        this.readAhead = new ReadAhead(channel.eventLoop(), () -> resumeSoon());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        turn.metrics.connections.incrementAndGet();
        hasTls = context.pipeline().get(SslHandler.class) != null;
        if (!hasTls) {
            channel.config().setRecvByteBufAllocator(turn.inbox);
        }
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 256 << 10));
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        EpollWatch.keep(channel);
        stallCheck =
                Rounds.repeat(channel.eventLoop(), "check a connection", 1000L * STALL_SECONDS, () -> checkStall());
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        turn.metrics.connections.decrementAndGet();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (keepsInput()) {
                admission.arrived(bytes.readableBytes(), turn.arrivalNanos());
                parser.feed(bytes);
            }
        } finally {
            bytes.release();
        }
        if (parser.unreadBytes() > admission.aheadBytes()) {
            // At least until the end of the turn, which charges it.
            setReading(false);
        }
        resumeSoon();
        if (drained) {
            drained = false;
            arrivalNanos = turn.arrivalNanos();
        }
    }

    /** Vert.x's handler has read nothing, so it needn't be told. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (hasTls && HalfClosableTls.hasInputEnded(channel)) {
            endInput();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endInput();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** A client that has closed its own side still gets the replies to what it sent. */
    private void endInput() {
        inputEnded = true;
        EpollWatch.inputEnded(channel);
        resumeSoon();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            stuck = false;
            readAhead.clientHasRead();
            resumeSoon();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ending = true;
        letGo();
        context.fireChannelInactive();
    }

    private void letGo() {
        requireNonNull(stallCheck).cancel(false);
        readAhead.clientHasRead();
        admission.reportThrottled();
        replies.discard();
        putOff.clear();
        closeOverflow();
        if (charge != null) {
            charge.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        channel.close();
    }

    /** Its last reads may be left among those gathered. */
    void runCommands() {
        awaitsTurn = false;
        if (!replies.isEmpty()) {
            turn.lendWriterTo(null);
            replies.sendReady();
        }
        session.checkToken();
        openReads.forgetEnded();
        admission.beginTurn();
        while (!putOff.isEmpty() && replies.hasRoom() && !isSpent()) {
            reply(putOff.remove());
        }
        for (boolean more = mayRun(); more && (waiting != null || nextCommand()); ) {
            suspect &= !session.hasToken();
            RespParser command = requireNonNull(waiting);
            Form form = session.isInTransaction() ? null : Form.of(command);
            CommandAdmission.Refusal refusal = form == null ? null : admission.refusalOf(form, command);
            if (refusal != null) {
                turn.answerGathered();
                if (mayRun()) {
                    refuseRun(refusal);
                }
                more = mayRun();
            } else if (form != null && turn.gather(form, command, this, session)) {
                waiting = command.equals(parser) && form.endsWithOnlyKey(command) && turn.gatherRepeats(parser)
                        ? parser
                        : null;
            } else {
                // What was gathered comes first, and its replies may leave no room for this.
                turn.answerGathered();
                if (mayRun()) {
                    waiting = null;
                    run(form, command);
                }
                more = mayRun();
            }
        }
        admission.endCommands();
    }

    /** Whether the reply to a command may be written now. */
    boolean isKeepingUp() {
        return putOff.isEmpty() && replies.hasRoom();
    }

    /** One that is ending reads on, and throws that away. Another thread may get a late answer. */
    boolean keepsInput() {
        return !ending;
    }

    /** Another thread may get a late answer. */
    String payer() {
        return session.payer();
    }

    boolean takesAnyOrder() {
        return session.takesAnyOrder();
    }

    boolean isBulky() {
        return bulky;
    }

    long arrivalNanos() {
        return arrivalNanos;
    }

    /** Runs one of those that were gathered as a command of its own. */
    void runAlone(Reads read) {
        long waitEndNanos = waitEndNanos();
        long sinceNanos = arrivalNanos;
        runOrPutOff(() -> turn.commands.runAlone(read, waitEndNanos, sinceNanos));
    }

    /** False, with nothing done, if there is no room for these reads to wait as one {@linkplain ReadRun run}. */
    boolean awaitRun(Reads run) {
        long firstNumber = session.takesAnyOrder() ? lastOutOfOrder + 1 : 0;
        long waitEndNanos = waitEndNanos();
        long sinceNanos = arrivalNanos;
        Replies.Slot slot = new Replies.Slot();
        Consumer<OpenReads> apart = open -> {
            for (int index = 0; index < run.commands.size() && !slot.hasEnded(); index++) {
                Session.Later later = turn.commands.runApart(run, index, open, waitEndNanos, sinceNanos);
                fillWhenReady(replies.reserveBefore(slot, later), later, firstNumber == 0 ? 0 : firstNumber + index);
            }
        };
        Session.Later later;
        try {
            ReadRun steps = new ReadRun(run, turn.replies, out, firstNumber, sinceNanos);
            later = turn.commands.awaitRun(run, steps, apart, channel.eventLoop());
        } catch (AlmanacException noRoom) {
            return false;
        }
        turn.lendWriterTo(this);
        for (int index = 0; firstNumber > 0 && index < run.commands.size(); index++) {
            lastOutOfOrder++;
            sayLater();
        }
        emit();
        replies.reserve(slot, later, run.commands.size(), /* inOrder= */ firstNumber == 0);
        fillWhenReady(slot, later, 0);
        return true;
    }

    void close() {
        ending = true;
        replies.discard();
        channel.close();
    }

    /** For the command that the parser is at, or one shortly before it. */
    private long waitEndNanos() {
        return admission.arrivalNanos() + TimeUnit.MILLISECONDS.toNanos(session.waitMillis());
    }

    /** Refuses the command that waits, and the reads right after it that get the same refusal. It leaves the next one waiting. */
    private void refuseRun(CommandAdmission.Refusal refusal) {
        turn.lendWriterTo(this);
        int count = 0;
        for (boolean refuses = true; refuses; ) {
            out.raw(refusal.reply());
            admission.refused(requireNonNull(waiting).commandBytes());
            count++;
            emitIfLarge();
            waiting = null;
            refuses = mayRun() && nextCommand() && isRefused(requireNonNull(waiting), refusal);
        }
        session.countRefusals(refusal.code(), count);
    }

    private boolean isRefused(RespParser command, CommandAdmission.Refusal refusal) {
        Form form = Form.of(command);
        return form != null && refusal.equals(admission.refusalOf(form, command));
    }

    private boolean mayRun() {
        return !ending && !follows && mayRunNow();
    }

    /** Whether a command would not be put off. */
    boolean mayRunNow() {
        return isKeepingUp() && !isSpent();
    }

    private boolean isSpent() {
        return replies.turnBytes >= Turn.SLICE_BYTES || admission.isSpent();
    }

    private void run(@Nullable Form form, RespParser command) {
        if (form == null && session.mayFollow() && FollowConnection.beginsWith(command)) {
            follows = true;
            waiting = command;
        } else if (form == null) {
            reply(() -> session.execute(command));
            ending = session.hasQuit();
        } else if (!turn.gather(form, command, this, session)) {
            reply(() -> turn.commands.run(form, command, this, session, waitEndNanos(), arrivalNanos));
        }
    }

    private void runOrPutOff(Supplier<Session.@Nullable Later> command) {
        if (mayRunNow()) {
            reply(command);
        } else {
            putOff.add(command);
        }
    }

    private boolean nextCommand() {
        try {
            waiting = session.next(parser);
            drained = waiting == null;
            ending = inputEnded && drained;
            return !drained;
        } catch (AlmanacException unreadable) {
            turn.answerGathered();
            runOrPutOff(() -> {
                throw unreadable;
            });
            ending = true;
            return false;
        }
    }

    private void reply(Supplier<Session.@Nullable Later> command) {
        turn.lendWriterTo(this);
        int sizeBefore = out.size();
        Session.Later later = null;
        try {
            later = command.get();
        } catch (RuntimeException e) {
            out.truncate(sizeBefore);
            session.refuse(Failures.problemOf(e));
        }
        if (later == null) {
            emitIfLarge();
        } else {
            await(later);
        }
    }

    void emitIfLarge() {
        if (replies.turnBytes + out.size() >= Turn.SLICE_BYTES) {
            emit();
        }
    }

    private void await(Session.Later later) {
        long number = session.takesAnyOrder()
                        && !later.holdsUpOthers()
                        && !later.reply().isDone()
                ? ++lastOutOfOrder
                : 0;
        if (number > 0) {
            sayLater();
        }
        emit();
        Replies.Slot slot = new Replies.Slot();
        replies.reserve(slot, later, 1, /* inOrder= */ number == 0);
        fillWhenReady(slot, later, number);
    }

    private void sayLater() {
        int sizeBefore = out.size();
        out.status("LATER");
        laterBytes += out.size() - sizeBefore;
    }

    private void fillWhenReady(Replies.Slot slot, Session.Later later, long number) {
        later.reply()
                .exceptionally(failure -> () -> {
                    session.refuseLate(Failures.problemOf(failure));
                    return false;
                })
                .thenAcceptAsync(
                        steps -> {
                            replies.fill(slot, number == 0 ? steps : announced(number, steps));
                            resumeSoon();
                        },
                        channel.eventLoop());
        if (!channel.isActive()) {
            replies.discard();
        }
    }

    private BooleanSupplier announced(long number, BooleanSupplier steps) {
        AtomicBoolean begun = new AtomicBoolean();
        return () -> {
            if (!begun.getAndSet(true)) {
                out.head(':', number);
            }
            return steps.getAsBoolean();
        };
    }

    /** Sends what the writer holds, or queues it behind the replies that are still to come. */
    void emit() {
        replies.add();
    }

    private void resumeSoon() {
        if (!awaitsTurn) {
            awaitsTurn = true;
            turn.add(this, channel.eventLoop());
        }
    }

    /** Sends what the turn has written. Returns how much that is, unless it was a whole slice. */
    int endTurn() {
        int bytes = replies.turnBytes;
        boolean spent = isSpent();
        // A turn that only waited says nothing of the size of its replies.
        bulky = spent || (bulky && bytes == 0);
        replies.turnBytes = 0;
        flush(holdsBack(bytes));
        if (spent && channel.isActive() && (!drained || !replies.isEmpty() || !putOff.isEmpty())) {
            resumeSoon();
        }
        if (follows && !ending && !awaitsTurn && replies.isEmpty() && putOff.isEmpty() && channel.isActive()) {
            handOver();
        }
        return spent ? 0 : bytes;
    }

    private void handOver() {
        channel.flush();
        if (replies.unsentBytes() > 0) {
            if (!awaitsSocket) {
                awaitsSocket = true;
                channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
                    awaitsSocket = false;
                    resumeSoon();
                });
            }
            return;
        }
        // It never has another.
        awaitsTurn = true;
        letGo();
        turn.followThread.takeOver(channel, this, session::requireCurrentToken, parser, inputEnded);
    }

    /** Whether what the turn has written may wait for the next. */
    private boolean holdsBack(int turnBytes) {
        boolean holds = turnBytes > 0 && turnBytes == laterBytes && (laterFlush == null || !laterFlush.isDone());
        laterBytes = 0;
        if (holds && laterFlush == null) {
            laterFlush = channel.eventLoop().schedule(this::resumeSoon, LATER_MILLIS, TimeUnit.MILLISECONDS);
        } else if (!holds && laterFlush != null) {
            laterFlush.cancel(false);
            laterFlush = null;
        }
        return holds;
    }

    /** The last reply is followed by a half close: a full one, with input unread, could destroy it on its way. */
    private void flush(boolean holdsBack) {
        if (holdsBack) {
            replies.unstage();
        }
        boolean needsFlush = replies.sendStaged();
        watchForDeepPipeline();
        boolean over = ending && replies.isEmpty() && putOff.isEmpty();
        if (!over) {
            // A flush is also what tells the handler of idle connections that this is none.
            if (!holdsBack && (needsFlush || arrivalNanos - flushedNanos > FLUSH_NANOS)) {
                flushedNanos = arrivalNanos;
                channel.flush();
                replies.flushed();
            }
        } else if (inputEnded) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (!ended) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        }
        chargeBuffers();
        chargeNextRead();
        admission.endTurn(drained, channel.isWritable());
        setReading(!inputEnded
                && (ending
                        || readAhead.readsOn()
                        || ((isKeepingUp() || admission.readsAhead())
                                && (drained || parser.unreadBytes() <= admission.aheadBytes()))));
        if (over && !ended && channel.isOpen()) {
            ended = true;
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void watchForDeepPipeline() {
        if (channel.isActive() && !channel.isWritable() && session.hasToken()) {
            readAhead.clientIsBehind();
        }
        if (readAhead.readsOn() && parser.unreadBytes() > mostAheadBytes()) {
            readAhead.setFull(true);
        } else if (drained || parser.unreadBytes() <= AHEAD_BYTES) {
            readAhead.setFull(false);
        }
    }

    private long mostAheadBytes() {
        return Math.min(session.budget().bytes() / PART_OF_BUDGET, MOST_AHEAD_BYTES);
    }

    /** A client that is held back may be blocked in its write, so it is told why, and gets the time to read that. */
    private void endUnread() {
        if (!readAhead.isFull() || ending) {
            drop();
        } else if (parser.unreadBytes() > mostAheadBytes()) {
            refuseRest(ErrorCode.TOO_LARGE.because("This node holds at most " + (mostAheadBytes() >> 20)
                    + " MiB of a pipeline whose replies aren't read. Send fewer commands at a time."));
        } else {
            refuseRest(session.budget().refusal());
        }
    }

    /** Drops the commands that have yet to run. Those before them get their replies, and the error comes last. */
    private void refuseRest(AlmanacException refusal) {
        parser.discard();
        session.dropTransactions();
        waiting = null;
        putOff.add(() -> {
            throw refusal;
        });
        ending = true;
        resumeSoon();
    }

    private void setReading(boolean wanted) {
        if (reading != wanted) {
            reading = wanted;
            channel.config().setAutoRead(wanted);
        }
    }

    /** The memory in which it holds commands, the running one too. */
    long commandBytes() {
        return parser.heldBytes() + session.heldBytes();
    }

    private void chargeBuffers() {
        closeOverflow();
        boolean outgrown = commandBytes() - commandRoom > Limits.LIGHT_BYTES;
        commandRoom = commandBytes();
        long unsent = replies.unsentBytes();
        long bytes = (commandRoom + unsent) / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES;
        if (bytes == (charge == null ? 0 : charge.bytes()) || !channel.isActive()) {
            return;
        }
        Charge held = payersCharge();
        long more = bytes - held.bytes();
        long workBytes = replies.nextCommandBytes();
        if (more < 0 || ending) {
            held.force(more);
        } else if (!(outgrown ? held.tryAddBehind(workBytes, more) : held.tryAddFor(workBytes, more))) {
            boolean isAhead = (readAhead.readsOn() || readAhead.isFull()) && parser.unreadBytes() > AHEAD_BYTES;
            if (admission.readsAhead()) {
                // There was room when it read that. It now reads no more until it has run what it holds.
                held.force(more);
            } else if (isAhead && !outgrown) {
                // It takes in no more until it has run what it holds.
                held.force(more);
                readAhead.setFull(true);
            } else if (bytes > USUAL_BYTES || !overflows(more)) {
                if (!isAhead && unsent > 0) {
                    drop();
                } else {
                    refuseRest(held.refusalOf(more));
                }
            }
        }
    }

    /** A tenant whose requests fill its share is to be told so by refusals, which need their connection. */
    private boolean overflows(long bytes) {
        Budget budget = session.budget();
        if (!session.hasToken() || budget.bytes() - budget.usedBytes() - bytes < budget.bytes() / PART_KEPT_FREE) {
            return false;
        }
        overflow = budget.open(Budget.connectionsOf(session.payer()));
        overflow.force(bytes);
        return true;
    }

    private void closeOverflow() {
        if (overflow != null) {
            overflow.close();
            overflow = null;
        }
    }

    /** A large buffer grows in large steps, so it reads ahead only once it has the room for the next. */
    private void chargeNextRead() {
        if (!readAhead.readsOn() || ending || inputEnded || parser.heldBytes() <= AHEAD_BYTES) {
            return;
        }
        long growth = parser.mostGrowthFor(READ_BYTES);
        if (growth == 0 || payersCharge().tryAddBehind(replies.nextCommandBytes(), growth)) {
            commandRoom += growth;
        } else {
            readAhead.setFull(true);
        }
    }

    private Charge payersCharge() {
        if (charge != null && !charge.tenant().equals(session.payer())) {
            charge.close();
            charge = null;
        }
        charge = charge != null ? charge : session.budget().open(session.payer());
        return charge;
    }

    /** Past the handlers of Vert.x and TLS, whose close waits for the client to read. */
    private void drop() {
        ending = true;
        channel.pipeline().firstContext().close();
    }

    private void checkStall() {
        if (stuck && !channel.isWritable()) {
            endUnread();
        }
        stuck = !channel.isWritable();
        boolean owesBytes = !session.hasToken() || (parser.isMidCommand() && isKeepingUp());
        if (owesBytes && suspect) {
            channel.close();
        }
        suspect = owesBytes;
    }
}
