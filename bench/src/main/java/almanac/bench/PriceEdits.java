package almanac.bench;

import almanac.client.Almanac;
import almanac.client.Commit;
import almanac.client.Edit;
import almanac.client.Outcome;
import almanac.client.TableEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Edits the prices of {@link EventTables} at a steady rate, all tenants in turn. Each sender has tenants of its own, so their order holds. */
final class PriceEdits implements AutoCloseable {
    private static final int SENDERS = 8;
    private static final int EDITS_A_REQUEST = 50;

    private final Almanac almanac;
    private final EventTables tables;
    private final long[] versions;
    private final Findings findings;
    private final List<Thread> senders;
    private final LongAdder saved = new LongAdder();
    private final long startNanos = System.nanoTime();
    private volatile boolean isOver;

    /** @param versions of each tenant's prices, which it raises as it goes */
    PriceEdits(Almanac almanac, EventTables tables, long[] versions, int perSecond, Findings findings) {
        this.versions = versions;
        this.almanac = almanac;
        this.tables = tables;
        this.findings = findings;
        int count = perSecond == 0 ? 0 : Math.min(SENDERS, tables.tenants());
        senders = IntStream.range(0, count)
                .mapToObj(sender -> Thread.ofPlatform()
                        .daemon()
                        .start(() -> send(
                                tables.tenants() * sender / count,
                                tables.tenants() * (sender + 1) / count,
                                1e9 * count / perSecond)))
                .toList();
    }

    double perSecond() {
        return saved.sum() / Benchmark.secondsSince(startNanos);
    }

    @Override
    public void close() throws InterruptedException {
        isOver = true;
        for (Thread sender : senders) {
            sender.join();
        }
    }

    private void send(int from, int to, double gapNanos) {
        long sent = 0;
        while (!isOver) {
            for (int first = from; first < to && !isOver; first += EDITS_A_REQUEST) {
                LockSupport.parkNanos(startNanos + (long) (sent * gapNanos) - System.nanoTime());
                List<TableEdit> edits = new ArrayList<>();
                for (int tenant = first; tenant < Math.min(to, first + EDITS_A_REQUEST); tenant++) {
                    edits.add(TableEdit.of(
                            tables.tenant(tenant) + "/" + EventTables.SKUS,
                            Edit.put(
                                    EventTables.editedSku(tenant, versions[tenant]),
                                    Map.of("price", EventTables.editedPrice(versions[tenant])))));
                }
                sent += edits.size();
                check(almanac.edit(edits), first);
            }
        }
    }

    private void check(List<Outcome<Commit>> outcomes, int firstTenant) {
        for (int index = 0; index < outcomes.size(); index++) {
            Outcome<Commit> outcome = outcomes.get(index);
            long version = ++versions[firstTenant + index];
            if (outcome instanceof Outcome.Committed<Commit>(Commit commit) && commit.version() == version) {
                saved.increment();
            } else {
                isOver = true;
                findings.add(Findings.Kind.FAILED, () -> "the edit for version " + version + " ended with " + outcome);
            }
        }
    }
}
