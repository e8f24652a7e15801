package almanac.checker.workload;

import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.Csv;
import almanac.client.Lookups;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A Java client that edits some tables without a break, reads each edit back, and keeps an upload in parts open on each. It never
 * retries by itself. There are enough tables for every committer to have one.
 */
public final class SteadyClient implements AutoCloseable {
    private static final int TABLES = 8;
    private static final long PAUSE_MILLIS = 100;

    private final Almanac almanac;
    private final Lookups lookups;
    private final List<Table> tables = new ArrayList<>();
    private final List<Upload> uploads = new ArrayList<>();
    private final List<Thread> editors = new ArrayList<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicLong longestNanos = new AtomicLong();
    private final AtomicLong edits = new AtomicLong();
    private volatile boolean isClosed;
    private int parts;

    SteadyClient(Almanac almanac, String tenant) {
        this.almanac = almanac;
        almanac.createTenant(tenant);
        lookups = almanac.openLookups();
        for (int number = 0; number < TABLES; number++) {
            Table table = almanac.table(tenant, "t" + number);
            table.replace(Csv.of("k,v\nfirst,0\n"));
            tables.add(table);
            uploads.add(table.openUpload(UploadOptions.DEFAULT));
            editors.add(Thread.startVirtualThread(() -> edit(table)));
        }
    }

    public void sendPart() {
        parts++;
        uploads.forEach(
                upload -> attempt(() -> upload.putPart(parts, Csv.of("k,v\npart" + parts + "," + parts + "\n"))));
    }

    /** Each table must then have all its parts, and the row that was edited meanwhile. */
    public void commit() {
        uploads.forEach(upload -> attempt(() -> upload.commit(parts)));
        for (Table table : tables) {
            for (int part = 1; part <= parts; part++) {
                expect(table, "part" + part, Integer.toString(part));
            }
            expect(table, "first", null);
        }
    }

    /** How the edits have gone since the last call. */
    public String takePace() {
        return "%d edits, of which the longest took %d ms"
                .formatted(
                        edits.getAndSet(0),
                        Duration.ofNanos(longestNanos.getAndSet(0)).toMillis());
    }

    /** The calls that failed, and the wrong answers. */
    public List<String> failures() {
        return List.copyOf(failures);
    }

    private void edit(Table table) {
        for (long count = 0; !isClosed; count++) {
            String value = Long.toString(count);
            attempt(() -> {
                long startNanos = System.nanoTime();
                table.put("count", Map.of("v", value));
                longestNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                edits.incrementAndGet();
                expect(table, "count", value);
            });
            Session.pause(PAUSE_MILLIS);
        }
    }

    private void expect(Table table, String key, @Nullable String value) {
        attempt(() -> {
            String found = lookups.get(table.name(), key)
                    .row(0)
                    .map(row -> row.get("v"))
                    .orElse(null);
            if (!Objects.equals(found, value)) {
                failures.add("%s has %s for %s, and not %s".formatted(table.name(), found, key, value));
            }
        });
    }

    private void attempt(Runnable call) {
        try {
            call.run();
        } catch (AlmanacClientException e) {
            failures.add(e.toString());
        }
    }

    @Override
    public void close() {
        isClosed = true;
        try {
            for (Thread editor : editors) {
                editor.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        lookups.close();
        almanac.close();
    }
}
