package almanac.server.store;

import almanac.engine.cluster.Delays;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.ObjectNames;
import almanac.server.disk.ObjectRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One lane's ranged gets. Each store node has a few requests in flight, and the gets that gather meanwhile travel as
 * the next one, so batches grow with the load and no get waits for a timer. When a request is late, its gets are also
 * asked of the next node. All but {@link #get} and {@link #close} runs on the line's event loop.
 */
final class RangeReads {
    private static final int MAX_OPEN_GETS = 1 << 20;
    private static final int REQUESTS_IN_FLIGHT = 4;
    private static final int BATCH_GETS = 1024;
    private static final int BATCH_BYTES = 1 << 20;

    private static final class Get {
        final Wire.Range range;
        final Search search;
        /** Since when it has waited for an answer: from the call, and again from when it was first sent. */
        long sinceNanos;

        boolean sent;
        final CompletableFuture<byte[]> result = new CompletableFuture<>();
        /** How many nodes have this get, queued or sent, and how many of those are not late with it. */
        int asking;

        int awaited;

        Get(Wire.Range range, Search search, long sinceNanos) {
            this.sinceNanos = sinceNanos;
            this.range = range;
            this.search = search;
        }
    }

    private static final class Batch {
        final List<Get> gets = new ArrayList<>();
        final long sentNanos;
        boolean late;

        Batch(long sentNanos) {
            this.sentNanos = sentNanos;
        }
    }

    private static final class Outbox {
        final ArrayDeque<Get> waiting = new ArrayDeque<>();
        /** Gets that have moved on to other nodes, and that only this node may be able to answer. */
        final ArrayDeque<Get> overtaken = new ArrayDeque<>();

        int inFlight;
        int lateInFlight;
    }

    private final Line line;
    private final Lane lane;
    private final Supplier<Placement> placement;
    private final Map<Replica, Outbox> outboxes = new HashMap<>();
    private final Set<Get> open = ConcurrentHashMap.newKeySet();
    private final Queue<Get> submitted = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean wakeUpPending = new AtomicBoolean();
    private final Delays delays = new Delays();
    private long usualNanos;
    private long lastAnswerNanos;
    private volatile boolean closed;

    RangeReads(Line line, Lane lane, Supplier<Placement> placement) {
        this.line = line;
        this.lane = lane;
        this.placement = placement;
        lastAnswerNanos = line.nanos();
        line.every(250, this::expire);
    }

    CompletableFuture<byte[]> get(Wire.Range range) {
        if (open.size() >= MAX_OPEN_GETS) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because("too many reads wait; try again"));
        }
        Get get = new Get(range, new Search(placement.get(), range.name()), line.nanos());
        open.add(get);
        submitted.add(get);
        if (closed) {
            close();
        } else if (wakeUpPending.compareAndSet(false, true)) {
            line.execute(this::takeSubmitted);
        }
        return get.result;
    }

    void close() {
        closed = true;
        submitted.clear();
        open.forEach(get -> fail(get, ErrorCode.UNAVAILABLE.because("this node is stopping")));
    }

    private void takeSubmitted() {
        long nowMillis = line.nanos() / 1_000_000;
        for (int taken = 0; taken < 4 * BATCH_GETS; taken++) {
            Get get = submitted.poll();
            if (get == null) {
                break;
            }
            // Every holder has a new pack in memory, and the one that answers last may not even have it yet.
            if (lane == Lane.PROMPT && get.range.name().startsWith(ObjectNames.PACKS)) {
                get.search.prefer(holder -> delays.rankOf(holder.node().id(), nowMillis));
            }
            advance(get);
        }
        flush();
        wakeUpPending.set(false);
        if (!submitted.isEmpty() && wakeUpPending.compareAndSet(false, true)) {
            line.execute(this::takeSubmitted);
        }
    }

    /** Unless a node is about to answer, asks the next one or gives the verdict. */
    private void advance(Get get) {
        while (!get.result.isDone() && get.awaited == 0) {
            Replica next = get.search.next(this::isResponsive);
            if (next == null) {
                if (get.asking == 0 || get.search.isProvenMissing()) {
                    fail(get, get.search.verdict());
                }
                return;
            }
            get.asking++;
            if (outbox(next).lateInFlight > 0) {
                outbox(next).overtaken.add(get);
            } else {
                get.awaited++;
                outbox(next).waiting.add(get);
            }
        }
    }

    private boolean isResponsive(Replica replica) {
        return outbox(replica).lateInFlight == 0 && replica.isResponsive();
    }

    private void flush() {
        for (Replica replica : List.copyOf(outboxes.keySet())) {
            Outbox outbox = outbox(replica);
            while (outbox.inFlight < REQUESTS_IN_FLIGHT && !(outbox.waiting.isEmpty() && outbox.overtaken.isEmpty())) {
                send(replica, outbox);
            }
        }
    }

    private void send(Replica replica, Outbox outbox) {
        Batch batch = new Batch(line.nanos());
        List<Wire.Range> ranges = new ArrayList<>();
        for (int bytes = 0; bytes < BATCH_BYTES && ranges.size() < BATCH_GETS; ) {
            boolean overtaken = !outbox.overtaken.isEmpty();
            Get get = (overtaken ? outbox.overtaken : outbox.waiting).poll();
            if (get == null) {
                break;
            }
            if (!get.result.isDone()) {
                get.awaited += overtaken ? 1 : 0;
                get.sinceNanos = get.sent ? get.sinceNanos : batch.sentNanos;
                get.sent = true;
                batch.gets.add(get);
                ranges.add(get.range);
                bytes += get.range.length();
            }
        }
        if (ranges.isEmpty()) {
            return;
        }
        outbox.inFlight++;
        Runnable cancelHedge = line.after(hedgeMillis(), () -> hedge(outbox, batch));
        line.post(replica.node(), Wire.READ, Wire.RANGES.encode(ranges), Patience.with(lane, replica))
                .thenApply(Wire.ANSWERS::decode)
                .whenComplete((answers, failure) -> {
                    if (!closed) {
                        cancelHedge.run();
                        answered(replica, batch, answers);
                    }
                });
    }

    /** Longer when answers are slow in general, since asking twice would then only add to the load. */
    private long hedgeMillis() {
        long least = lane == Lane.PROMPT ? 20 : 200;
        return Math.clamp(4 * usualNanos / 1_000_000, least, 10 * least);
    }

    private void hedge(Outbox outbox, Batch batch) {
        batch.late = true;
        outbox.lateInFlight++;
        List<Get> delayed = new ArrayList<>(batch.gets);
        delayed.addAll(outbox.waiting);
        outbox.overtaken.addAll(outbox.waiting);
        outbox.waiting.clear();
        for (Get get : delayed) {
            get.awaited--;
            advance(get);
        }
        flush();
    }

    private void answered(Replica replica, Batch batch, @Nullable List<Wire.Answer> answers) {
        Outbox outbox = outbox(replica);
        outbox.inFlight--;
        if (answers != null) {
            lastAnswerNanos = line.nanos();
            usualNanos += (lastAnswerNanos - batch.sentNanos - usualNanos) / 8;
            delays.note(
                    replica.node().id(), (lastAnswerNanos - batch.sentNanos) / 1_000_000, lastAnswerNanos / 1_000_000);
        }
        outbox.lateInFlight -= batch.late ? 1 : 0;
        for (int i = 0; i < batch.gets.size(); i++) {
            Get get = batch.gets.get(i);
            get.asking--;
            get.awaited -= batch.late ? 0 : 1;
            if (answers != null && !get.result.isDone()) {
                take(get, replica, answers.get(i));
            }
            advance(get);
        }
        flush();
    }

    private void take(Get get, Replica replica, Wire.Answer answer) {
        Wire.Range range = get.range;
        switch (answer.found()) {
            case YES -> {
                byte[] bytes = new byte[range.length()];
                answer.bytes().get(bytes);
                open.remove(get);
                get.result.complete(bytes);
            }
            case OUTSIDE -> fail(get, ObjectRules.outside(range.name(), range.offset(), range.length()));
            case NO, UNSURE, CORRUPT, UNREADABLE -> get.search.record(replica, answer.found());
        }
    }

    /** A get that is only waiting its turn, in a queue that moves, is not given up. */
    private void expire() {
        long limitNanos = (lane == Lane.PROMPT ? Patience.PROMPT_MILLIS : Patience.BULK_MILLIS) * 1_000_000;
        long now = line.nanos();
        for (Get get : open) {
            if (now - get.sinceNanos > limitNanos && (get.sent || now - lastAnswerNanos > limitNanos / 2)) {
                fail(get, get.search.verdict());
            }
        }
        outboxes.values().forEach(outbox -> outbox.overtaken.removeIf(get -> get.result.isDone()));
    }

    private void fail(Get get, RuntimeException failure) {
        open.remove(get);
        get.result.completeExceptionally(failure);
    }

    private Outbox outbox(Replica replica) {
        return outboxes.computeIfAbsent(replica, _ -> new Outbox());
    }
}
