package almanac.server.resp;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;

/**
 * What the connections of one event loop share. Once the loop has read from all that were ready, they all run their
 * commands, and then they all write. Writes that follow each other closely mostly find the client's thread awake, and
 * waking it is a large part of a write's cost.
 */
final class Turn {
    final RespWriter out = new RespWriter();
    final Gathered gathered = new Gathered();

    private List<RespConnection> due = new ArrayList<>();
    private List<RespConnection> running = new ArrayList<>();

    void add(RespConnection connection, EventExecutor loop) {
        if (due.isEmpty()) {
            loop.execute(this::run);
        }
        due.add(connection);
    }

    private void run() {
        List<RespConnection> connections = due;
        due = running;
        running = connections;
        for (RespConnection connection : connections) {
            connection.takeTurn();
        }
        for (RespConnection connection : connections) {
            connection.flush();
        }
        connections.clear();
    }
}
