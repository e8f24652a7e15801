package almanac.cli.upload;

import almanac.client.Upload;
import java.io.IOException;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;

/** Sends an upload's parts several at a time, while the next is being read. */
record PartSender(Upload upload, Meter meter, int parallel) {
    /**
     * Returns how many parts the file has. If some fail, it throws the failure of the earliest.
     *
     * @param needed whether the cluster lacks the part with this number
     */
    int send(Splitter splitter, LineMap lines, IntPredicate needed) throws IOException, InterruptedException {
        ConcurrentNavigableMap<Integer, RuntimeException> failures = new ConcurrentSkipListMap<>();
        Semaphore slots = new Semaphore(parallel);
        int parts = 0;
        try (ExecutorService threads = Executors.newFixedThreadPool(parallel)) {
            for (Part next; failures.isEmpty() && (next = splitter.next()) != null; parts++) {
                Part part = next;
                slots.acquire();
                threads.execute(() -> {
                    try {
                        lines.count(part);
                        send(part, needed.test(part.number()));
                    } catch (RuntimeException e) {
                        failures.put(part.number(), e);
                    } finally {
                        slots.release();
                    }
                });
            }
        }
        if (!failures.isEmpty()) {
            throw failures.firstEntry().getValue();
        }
        return parts;
    }

    private void send(Part part, boolean needed) {
        if (needed) {
            upload.putPart(part.number(), meter.body(part.text(), part.rowBytes()));
        } else {
            meter.skip(part.rowBytes());
        }
    }
}
