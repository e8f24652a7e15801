package almanac.format.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** The learning of some columns of a codec. The threads that need the result share the work, a column at a time. */
final class Lesson {
    private final Queue<Runnable> unclaimed = new ConcurrentLinkedQueue<>();
    private final List<CompletableFuture<Column>> columns = new ArrayList<>();

    Lesson(Codec before) {
        before.columns().forEach(column -> columns.add(CompletableFuture.completedFuture(column)));
    }

    /** Before any thread attends. */
    void add(int field, Supplier<Column> learning) {
        columns.set(field, CompletableFuture.supplyAsync(learning, unclaimed::add));
    }

    /** Learns the columns that no other thread has begun, and waits for the rest. Any thread. */
    Codec attend() {
        for (Runnable learning; (learning = unclaimed.poll()) != null; ) {
            learning.run();
        }
        return new Codec(columns.stream().map(CompletableFuture::join).toList());
    }
}
