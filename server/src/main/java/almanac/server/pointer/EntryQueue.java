package almanac.server.pointer;

import almanac.engine.core.ErrorCode;
import almanac.server.pointer.Wire.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Packs waiting calls into log entries, with a few in flight. A call only ever joins an entry that is yet to be sent, so
 * one with no swaps is a barrier. Used only on the route's event loop.
 */
final class EntryQueue {
    private static final int MAX_IN_FLIGHT = 4;
    private static final int PACKED_BYTES = 1 << 20;
    private static final long MAX_WAITING_BYTES = 64 << 20;
    private static final int HEAP_BYTES_PER_CALL = 200;

    record Call(byte[] swaps, int count, long deadlineNanos, CompletableFuture<Outcome> outcome) {
        int heapBytes() {
            return swaps.length + HEAP_BYTES_PER_CALL;
        }
    }

    private final LeaderRoute route;
    private final LongConsumer onCommit;
    private final UUID client = UUID.randomUUID();
    private final ArrayDeque<Call> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private int waitingSwaps;
    private int inFlight;
    private long entries;

    /** {@code onCommit} is told the revision after each entry. */
    EntryQueue(LeaderRoute route, LongConsumer onCommit) {
        this.route = route;
        this.onCommit = onCommit;
    }

    void add(Call call) {
        if (waitingBytes > MAX_WAITING_BYTES) {
            call.outcome()
                    .completeExceptionally(
                            ErrorCode.UNAVAILABLE.because("too many calls wait for the pointer service; retry"));
            return;
        }
        waiting.add(call);
        waitingBytes += call.heapBytes();
        waitingSwaps += call.count();
        flush();
    }

    /** Barriers alone take fewer places, which leaves some free for swaps. */
    private void flush() {
        while (!waiting.isEmpty() && inFlight < (waitingSwaps > 0 ? MAX_IN_FLIGHT : MAX_IN_FLIGHT / 2)) {
            List<Call> packed = new ArrayList<>();
            long bytes = 0;
            while (!waiting.isEmpty()
                    && (packed.isEmpty() || bytes + waiting.getFirst().swaps().length <= PACKED_BYTES)) {
                Call call = waiting.remove();
                waitingBytes -= call.heapBytes();
                waitingSwaps -= call.count();
                bytes += call.swaps().length;
                packed.add(call);
            }
            send(packed);
        }
    }

    private void send(List<Call> packed) {
        inFlight++;
        byte[] entry = Wire.entry(packed.stream().map(Call::swaps).toList());
        String uri = Wire.ENTRY + "?client=" + client + "&call=" + ++entries;
        route.call(uri, entry, packed.getFirst().deadlineNanos())
                .map(Wire::readOutcome)
                .onComplete(result -> {
                    inFlight--;
                    flush();
                    if (result.succeeded()) {
                        onCommit.accept(result.result().revision());
                        share(result.result(), packed);
                    } else {
                        packed.forEach(call -> call.outcome().completeExceptionally(result.cause()));
                    }
                });
    }

    private static void share(Outcome outcome, List<Call> packed) {
        int next = 0;
        for (Call call : packed) {
            call.outcome()
                    .complete(new Outcome(outcome.revision(), outcome.results().subList(next, next + call.count())));
            next += call.count();
        }
    }
}
