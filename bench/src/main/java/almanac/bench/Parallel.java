package almanac.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Runs numbered tasks that block, so many at a time. */
final class Parallel {
    interface Task {
        void run(int number) throws Exception;
    }

    private Parallel() {}

    /** Starts no more tasks after the first failure, and throws it. */
    static void forEach(int count, int concurrency, Task task) throws InterruptedException {
        AtomicInteger next = new AtomicInteger();
        AtomicReference<Throwable> failure = new AtomicReference<>();
        List<Thread> workers = new ArrayList<>();
        for (int worker = 0; worker < Math.min(count, concurrency); worker++) {
            workers.add(Thread.startVirtualThread(() -> {
                try {
                    for (int number; failure.get() == null && (number = next.getAndIncrement()) < count; ) {
                        task.run(number);
                    }
                } catch (Throwable e) {
                    failure.compareAndSet(null, e);
                }
            }));
        }
        for (Thread worker : workers) {
            worker.join();
        }
        Throwable first = failure.get();
        if (first != null) {
            throw BenchException.from(first);
        }
    }
}
