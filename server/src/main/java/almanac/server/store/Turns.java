package almanac.server.store;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets only so many calls be under way at once, in order, and blocks no thread. Callers bound how many wait. */
final class Turns {
    private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int free;

    Turns(int atOnce) {
        free = atOnce;
    }

    <T> CompletableFuture<T> take(Supplier<CompletableFuture<T>> call) {
        return next().thenCompose(_ -> call.get()).whenComplete((_, _) -> giveBack());
    }

    private synchronized CompletableFuture<Void> next() {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        if (free > 0) {
            free--;
            turn.complete(null);
        } else {
            waiting.add(turn);
        }
        return turn;
    }

    private void giveBack() {
        CompletableFuture<Void> turn;
        synchronized (this) {
            turn = waiting.poll();
            free += turn == null ? 1 : 0;
        }
        if (turn != null) {
            turn.complete(null);
        }
    }
}
