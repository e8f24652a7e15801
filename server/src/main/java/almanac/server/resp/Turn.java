package almanac.server.resp;

import almanac.engine.serve.Answer;
import almanac.engine.serve.Lookups;
import almanac.format.Keys;
import almanac.server.http.Failures;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one event loop share. Once the loop has read from all that were ready, they all run their
 * commands, and then they all write. So lookups from different connections are probed together, and most writes find the
 * client's thread still awake from the last, which is a large part of their cost.
 */
final class Turn {
    /** Empty between turns. During one, a connection calls {@link #lendWriterTo} before it writes. */
    final RespWriter out = new RespWriter();

    final Gathered gathered = new Gathered();

    private final Lookups lookups;
    private List<RespConnection> due = new ArrayList<>();
    private List<RespConnection> running = new ArrayList<>();
    private @Nullable RespConnection writing;

    Turn(Lookups lookups) {
        this.lookups = lookups;
    }

    void add(RespConnection connection, EventExecutor loop) {
        if (due.isEmpty()) {
            loop.execute(this::run);
        }
        due.add(connection);
    }

    /** The connection that had the writer first takes what it wrote. */
    void lendWriterTo(@Nullable RespConnection connection) {
        if (writing != null && !writing.equals(connection)) {
            writing.emit();
        }
        writing = connection;
    }

    void answerGathered() {
        int count = gathered.count();
        Keys keys = count > 1 ? gathered.keys(0, count) : null;
        Answer all = keys == null ? null : tryTogether(keys);
        for (int lookup = 0; lookup < count; lookup++) {
            if (keys == null || all == null || !gathered.asker(lookup).isKeepingUp()) {
                gathered.asker(lookup).answerAlone(lookup);
            } else {
                int first = gathered.firstKey(lookup);
                gathered.asker(lookup).answer(keys, first, gathered.firstKey(lookup + 1) - first, all);
            }
        }
        gathered.clear();
    }

    private @Nullable Answer tryTogether(Keys keys) {
        try {
            return lookups.tryHere(gathered.table(), keys, gathered.minVersion(0, gathered.count()));
        } catch (RuntimeException _) {
            // Run one by one, each gets an error of its own.
            return null;
        }
    }

    private void run() {
        List<RespConnection> connections = due;
        due = running;
        running = connections;
        try {
            connections.forEach(RespConnection::runCommands);
            answerGathered();
            lendWriterTo(null);
            connections.forEach(RespConnection::flush);
        } catch (RuntimeException | Error failure) {
            // Any of them may have lost a reply, and would take the next for it.
            Failures.problemOf(failure);
            connections.forEach(RespConnection::close);
        } finally {
            connections.clear();
            gathered.clear();
            out.truncate(0);
            writing = null;
        }
    }
}
