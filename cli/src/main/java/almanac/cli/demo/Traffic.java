package almanac.cli.demo;

import almanac.cli.demo.PriceList.Change;
import almanac.client.Commit;
import almanac.client.LookupReply;
import almanac.client.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Edits and lookups that flow until they are stopped, and a record of what they saw. */
final class Traffic {
    private static final int EDITORS = 6;
    private static final int READERS = 2;
    private static final Duration PAUSE = Duration.ofMillis(15);
    private static final int KEYS_PER_LOOKUP = 10;
    private static final int MOST_LOOKUPS = 50_000;
    private static final int EDITS_TO_WARM_UP = 100;

    record Lookup(List<Integer> rows, long minVersion, LookupReply reply) {}

    private final Table table;
    private final PriceList model;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> loops = new ArrayList<>();
    private final AtomicInteger lastEditedRow = new AtomicInteger(PriceList.FIXED_ROW);
    private final AtomicInteger lookupsSent = new AtomicInteger();
    private final Queue<Lookup> lookups = new ConcurrentLinkedQueue<>();
    private final CountDownLatch flowing = new CountDownLatch(EDITS_TO_WARM_UP);
    private volatile long savedVersion;
    private volatile boolean stopping;

    Traffic(Table table, PriceList model) {
        this.table = table;
        this.model = model;
    }

    /** Returns once edits are flowing, so that even the quickest upload has some to race. */
    void start() throws InterruptedException {
        for (int i = 0; i < EDITORS + READERS; i++) {
            BooleanSupplier step = i < EDITORS ? this::edit : this::lookUp;
            loops.add(threads.submit(() -> repeat(step)));
        }
        flowing.await();
    }

    /** Waits for the requests in flight, and throws if any request failed. */
    List<Lookup> stop() throws InterruptedException, ExecutionException {
        stopping = true;
        threads.close();
        for (Future<?> loop : loops) {
            loop.get();
        }
        return List.copyOf(lookups);
    }

    private boolean repeat(BooleanSupplier step) throws InterruptedException {
        try {
            while (!stopping && step.getAsBoolean()) {
                Thread.sleep(PAUSE);
            }
            return true;
        } finally {
            // A loop that failed must not leave start() waiting.
            while (flowing.getCount() > 0) {
                flowing.countDown();
            }
        }
    }

    private boolean edit() {
        int row = lastEditedRow.incrementAndGet();
        if (row >= model.rows()) {
            return false;
        }
        String key = PriceList.key(row);
        Change change = List.of(Change.PATCH, Change.PUT, Change.DELETE).get(row % 3);
        Commit commit = switch (change) {
            case PATCH -> table.patch(key, Map.of("name", PriceList.RENAMED));
            case PUT -> table.put(key, Map.of("name", PriceList.REWRITTEN_NAME, "price", PriceList.REWRITTEN_PRICE));
            default -> table.delete(key);
        };
        model.edited(row, change, commit.version());
        savedVersion = commit.version();
        flowing.countDown();
        return true;
    }

    /** Half of the keys are those being edited just now, and half are from anywhere in the table. */
    private boolean lookUp() {
        int newest = Math.min(lastEditedRow.get(), model.rows() - 1);
        List<Integer> rows = IntStream.range(0, KEYS_PER_LOOKUP)
                .mapToObj(i -> i % 2 == 0
                        ? Math.max(0, newest - i)
                        : ThreadLocalRandom.current().nextInt(model.rows()))
                .toList();
        long minVersion = savedVersion;
        lookups.add(new Lookup(
                rows, minVersion, table.lookup(rows.stream().map(PriceList::key).toList(), minVersion)));
        return lookupsSent.incrementAndGet() < MOST_LOOKUPS;
    }
}
