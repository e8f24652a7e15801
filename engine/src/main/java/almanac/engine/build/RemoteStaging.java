package almanac.engine.build;

import almanac.engine.cluster.Call;
import almanac.engine.node.Node;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells the holders in remote zones of an upload's files, so that those cross while more arrive. Nothing waits for it, and no failure
 * counts: a holder fetches what it lacks with the index, or after the commit. Tasks only.
 */
final class RemoteStaging {
    /** For each holder. Enough to keep a long link full. A cut wastes what has come of these. */
    private static final int AT_ONCE = 2;

    private static final long CALL_MILLIS = 3_600_000;

    private static final class Line {
        final Deque<Call<Boolean>> waiting = new ArrayDeque<>();
        int senders;
    }

    private final Node node;
    private final Map<String, Line> lines = new HashMap<>();

    RemoteStaging(Node node) {
        this.node = node;
    }

    /** Sends each remote one of the holders its call, after those that it has yet to get. */
    void send(List<String> holders, Function<String, Call<Boolean>> call) {
        for (String holder : holders) {
            if (node.members().sides().isRemote(holder)) {
                Line line = lines.computeIfAbsent(holder, _ -> new Line());
                line.waiting.add(call.apply(holder));
                if (line.senders < AT_ONCE) {
                    line.senders++;
                    node.scheduler().start("stage afar", () -> work(holder, line));
                }
            }
        }
    }

    /** Forgets the calls that have not been sent. */
    void clear() {
        lines.values().forEach(line -> line.waiting.clear());
    }

    private void work(String holder, Line line) {
        for (Call<Boolean> call = line.waiting.poll(); call != null; call = line.waiting.poll()) {
            if (node.members().isLive(holder)) {
                var _ = node.await(
                        node.members().callLive(holder, call, CALL_MILLIS).exceptionally(_ -> false));
            }
        }
        line.senders--;
    }
}
