package almanac.engine.commit;

import almanac.engine.ErrorCode;
import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.history.History;
import almanac.engine.quota.Shares;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Answers {@link Write}s. It keeps a {@link TableWriter} for each busy table, and for the most recent idle ones. */
public final class Committer {
    /** About what an idle writer holds: its snapshot and its base. */
    private static final int WRITER_BYTES = 3000;

    private static final long MAX_WAITING_BYTES = 128 << 20;

    private final Node node;
    private final Packs packs;
    private final History history;
    private final LinkedHashMap<TableName, TableWriter> writers = new LinkedHashMap<>(1024, 0.75f, true);
    private final Shares waitingBytes = new Shares(MAX_WAITING_BYTES);
    private final FloodGate gate;
    private final AtomicInteger compactionDebt = new AtomicInteger();

    public Committer(Node node, History history) {
        this.node = node;
        this.history = history;
        this.packs = new Packs(node);
        this.gate = new FloodGate(node::nowMillis, MAX_WAITING_BYTES, this::start);
    }

    public void start() {
        packs.start();
        node.calls().answerLater(Write.class, this::write);
    }

    /** How many runs the tables that this node writes have beyond what their merges should leave. */
    public int compactionDebt() {
        return compactionDebt.get();
    }

    private CompletableFuture<Outcome> write(Write write) {
        // Outcomes and commits age from the mirror's revision, so an old mirror would have them expire early.
        if (!node.catalog().isFollowing()) {
            throw ErrorCode.UNAVAILABLE.because("Node " + node.id() + " is starting, or cut off. Try again.");
        }
        Waiting waiting = Waiting.of(write, node.nowMillis());
        String tenant = waiting.tenant();
        if (!waitingBytes.hasRoomFor(tenant) && !waiting.mayOvertake()) {
            throw ErrorCode.TOO_MANY_REQUESTS.because(
                    "Too many of this tenant's writes are waiting. Slow down and try again.");
        }
        if (waiting.isEdit()) {
            gate.admit(waiting);
        } else {
            start(waiting);
        }
        waitingBytes.take(tenant, waiting.bytes());
        // Only a task completes an outcome, so this callback may touch the shares.
        return waiting.outcome().whenComplete((_, _) -> waitingBytes.giveBack(tenant, waiting.bytes()));
    }

    private void start(Waiting waiting) {
        writers.computeIfAbsent(
                        waiting.write().table(),
                        table -> new TableWriter(node, packs, history, table, new Merges(node, table, compactionDebt)))
                .add(waiting);
        forgetIdleWriter();
    }

    private void forgetIdleWriter() {
        if (writers.size() > node.settings().cacheBytes() / WRITER_BYTES) {
            Map.Entry<TableName, TableWriter> eldest = writers.pollFirstEntry();
            if (!eldest.getValue().isIdle()) {
                writers.put(eldest.getKey(), eldest.getValue());
            }
        }
    }
}
