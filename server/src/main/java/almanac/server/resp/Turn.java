package almanac.server.resp;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Pass;
import almanac.engine.lookup.Queries;
import almanac.engine.lookup.Queries.Later;
import almanac.server.http.Failures;
import almanac.server.resp.Reads.Read;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one event loop share. Once the loop has read from all that were ready, they all run their
 * commands, and then they all write. So lookups from different connections are probed together, and most writes find the
 * client's thread still awake from the last, which is a large part of their cost.
 *
 * <p>A connection writes about a slice in a turn. Those that fill theirs stand in a line, from which a turn takes one, and
 * one more for each slice that the other connections wrote. So however many there are, they add little to the others' wait.
 */
final class Turn {
    static final int SLICE_BYTES = 32 << 10;

    /** Enough for the misses to overlap, and so few that what is loaded ahead stays in the cache. */
    private static final int GATHERED_KEYS = 256;

    private static final int GATHERED_BYTES = 32 << 10;

    private record Asked(RespConnection asker, TableName table) {}

    /** Empty between turns. During one, a connection calls {@link #lendWriterTo} before it writes. */
    final RespWriter out = new RespWriter();

    final Outbox outbox = new Outbox();
    final Inbox inbox = new Inbox();
    private final Reads gathered = new Reads(GATHERED_KEYS, GATHERED_KEYS, GATHERED_BYTES);
    final ReadCommands commands;
    final RespMetrics metrics;
    final FollowThread followThread;

    final ReadReplies replies;

    /** Its buffers have no lock, so no connection may reach them from another thread. */
    private final Thread owner = Thread.currentThread();

    private final Pass pass;
    private final Meter meter;
    private final Runnable run = this::run;
    private final Deque<RespConnection> line = new ArrayDeque<>();
    private List<RespConnection> due = new ArrayList<>();
    private List<RespConnection> running = new ArrayList<>();
    /** While the gathered reads are answered, the tables in which a connection has had to look again. */
    private Set<Asked> lookedAnew = new HashSet<>();

    private @Nullable RespConnection writing;
    private boolean isComing;
    private long startNanos;
    private long smallBytes;

    Turn(Engine engine, RespMetrics metrics, FollowThread followThread) {
        this.followThread = followThread;
        this.metrics = metrics;
        pass = engine.lookups().newPass();
        meter = metrics.newMeter();
        replies = new ReadReplies(out, meter, metrics);
        commands = new ReadCommands(engine, pass, replies, new BatchCommand(pass, out, meter, metrics));
    }

    /** Whether more may join those that are gathered. */
    static boolean hasRoom(Reads gathered, int keys, int bytes) {
        Queries queries = gathered.queries;
        return gathered.expectedBytes < SLICE_BYTES
                && queries.keyCount() + keys <= GATHERED_KEYS
                && queries.keyStart(queries.keyCount()) + bytes <= GATHERED_BYTES;
    }

    /** False if there is no room for it, or it is to be refused. */
    boolean gather(Form form, RespParser command, RespConnection asker, Session session) {
        long replyBytes = (long) form.keys(command) * asker.bytesPerKey;
        // A reply of more than a slice is made alone, and what was found for it here would be looked up again.
        if (form == Form.BATCH
                || replyBytes > SLICE_BYTES
                || !hasRoom(gathered, form.keys(command), command.commandBytes())) {
            return false;
        }
        try {
            ReadParser.add(gathered, form, command, asker, session);
        } catch (AlmanacException _) {
            return false;
        }
        gathered.expectedBytes += replyBytes;
        return true;
    }

    /** After a command with one key has been gathered. See {@link ReadParser#addRepeats}. */
    boolean gatherRepeats(RespParser command) {
        return ReadParser.addRepeats(gathered, command);
    }

    void add(RespConnection connection, EventExecutor loop) {
        if (!owner.equals(Thread.currentThread())) {
            throw new WrongThreadException("a connection of " + owner.getName() + " was run on another thread");
        }
        if (connection.isBulky()) {
            if (line.isEmpty()) {
                runAfterReading(loop);
            }
            line.add(connection);
            return;
        }
        if (!isComing) {
            isComing = true;
            startNanos = System.nanoTime();
            loop.execute(run);
        }
        due.add(connection);
    }

    /** When the loop began to read for the next turn. */
    long arrivalNanos() {
        return isComing ? startNanos : System.nanoTime();
    }

    /** The connection that had the writer first takes what it wrote. */
    void lendWriterTo(@Nullable RespConnection connection) {
        if (!Objects.equals(writing, connection)) {
            if (writing != null) {
                writing.emit();
            }
            if (out.size() > 0) {
                throw new IllegalStateException("the writer has bytes that belong to no connection");
            }
            writing = connection;
        }
    }

    void answerGathered() {
        if (!gathered.commands.isEmpty()) {
            gathered.queries.setLater(gathered.commands.size() > 1 ? Later.GATHERED : Later.SUBMITTED);
            pass.answer(gathered.queries);
            if (gathered.commands.size() > 1) {
                meter.load(gathered.queries);
            }
            long nowNanos = System.nanoTime();
            for (int command = 0; command < gathered.commands.size(); ) {
                Read read = gathered.commands.get(command);
                RespConnection asker = read.asker();
                int endOfRun = gathered.endOfRun(command);
                if (endOfRun > command
                        && mayWaitInRun(read)
                        && asker.awaitRun(gathered.copyOf(command, endOfRun, true))) {
                    command = endOfRun;
                    continue;
                }
                command++;
                if (!asker.isKeepingUp() || !mayBeAnswered(read) || !answerWhole(read, nowNanos)) {
                    gathered.tablesOf(read).forEach(table -> lookedAnew.add(new Asked(asker, table)));
                    asker.runAlone(gathered.copyOf(command - 1, command, asker.mayRunNow()));
                } else if (gathered.commands.isRepeat(command) && asker.isKeepingUp()) {
                    command = replies.writeLike(gathered, command, nowNanos - asker.arrivalNanos());
                    asker.emitIfLarge();
                }
            }
            if (!lookedAnew.isEmpty()) {
                lookedAnew = new HashSet<>();
            }
        }
        gathered.clear();
    }

    private boolean mayWaitInRun(Read read) {
        return read.asker().mayRunNow()
                && (lookedAnew.isEmpty()
                        || !lookedAnew.contains(
                                new Asked(read.asker(), gathered.queries.table(gathered.firstQuery(read)))));
    }

    /** Whether what was found for it is there, and no older than what its connection's earlier reads of those tables find. */
    private boolean mayBeAnswered(Read read) {
        RespConnection asker = read.asker();
        return gathered.isSettled(read)
                && ((asker.openReads.isEmpty() && lookedAnew.isEmpty())
                        || gathered.tablesOf(read).stream()
                                .noneMatch(table ->
                                        asker.openReads.has(table) || lookedAnew.contains(new Asked(asker, table))));
    }

    /** False, with nothing written, if the reply has more than a slice. */
    private boolean answerWhole(Read read, long nowNanos) {
        lendWriterTo(read.asker());
        int sizeBefore = out.size();
        if (replies.write(gathered, read, 0) != ReadReplies.DONE) {
            out.truncate(sizeBefore);
            return false;
        }
        replies.count(gathered, read, nowNanos - read.asker().arrivalNanos());
        read.asker().emitIfLarge();
        return true;
    }

    /** A loop runs the tasks that its tasks add before it looks at its sockets again, but not the timers that they set. */
    private void runAfterReading(EventExecutor loop) {
        loop.schedule(() -> admitBulky(loop), 1, TimeUnit.NANOSECONDS);
    }

    /** It comes after the small connections' turn, so their replies have left. */
    private void admitBulky(EventExecutor loop) {
        if (isComing) {
            run();
        }
        for (long more = 1 + smallBytes / SLICE_BYTES; more > 0 && !line.isEmpty(); more--) {
            due.add(line.remove());
        }
        if (!line.isEmpty()) {
            runAfterReading(loop);
        }
        run();
        smallBytes = 0;
    }

    private void run() {
        List<RespConnection> connections = due;
        due = running;
        running = connections;
        isComing = false;
        smallBytes = line.isEmpty() ? 0 : smallBytes;
        try {
            for (RespConnection connection : connections) {
                connection.runCommands();
            }
            answerGathered();
            lendWriterTo(null);
            for (RespConnection connection : connections) {
                smallBytes += connection.endTurn();
            }
        } catch (RuntimeException | Error failure) {
            // Any of them may have lost a reply, and would take the next for it.
            Failures.problemOf(failure);
            connections.forEach(RespConnection::close);
        } finally {
            connections.clear();
            gathered.clear();
            outbox.clear();
            out.truncate(0);
            writing = null;
        }
    }
}
