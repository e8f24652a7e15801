package almanac.server.pointer;

import almanac.engine.port.PointerStore.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Open-loop load on three pointer processes that hold 300,000 keys. Compile it against the server's test classes.
 * Arguments: an empty folder, calls a second, swaps a call, feed readers, seconds, then any of kill, freeze and cold.
 */
public class PointerLoad {
    static final int KEYS = 300_000;
    static final Queue<Long> swapNanos = new ConcurrentLinkedQueue<>(), feedNanos = new ConcurrentLinkedQueue<>();
    static final AtomicLong unknown = new AtomicLong(), lastAck = new AtomicLong(), longestGap = new AtomicLong();
    static final AtomicLong lastNews = new AtomicLong(), longestFeedGap = new AtomicLong();

    public static void main(String[] a) throws Exception {
        int rate = Integer.parseInt(a[1]), width = Integer.parseInt(a[2]), readers = Integer.parseInt(a[3]);
        PointerGroup group = new PointerGroup(Path.of(a[0]), 3, Map.of());
        List<Change> seed = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) seed.add(new Change(key(key), 1, new byte[80]));
        group.cluster.nodes().forEach(node -> PointerService.format(group.cluster, node, new Changes(1, true, seed)));
        try (MemberProcesses processes = new MemberProcesses(group, System.getProperty("options", "-XX:+UseZGC -Xmx2g").split(" "))) {
            processes.startAll();
            processes.awaitReady();
            for (int reader = 0; reader < readers; reader++) follow(new RemotePointerStore(group.cluster, group.network), reader == 0 ? 0 : 1, reader == 0);
            Thread.ofPlatform().daemon().start(() -> send(group, rate, width));
            Thread.sleep(20_000);
            for (int second = 0; second < Integer.parseInt(a[4]); second += 10) {
                swapNanos.clear();
                feedNanos.clear();
                int leader = processes.leader();
                long cpu = cpuMillis(processes, leader), followerCpu = cpuMillis(processes, (leader + 1) % 3);
                Thread.sleep(10_000);
                System.out.printf("swap %s | due to mirrored %s | cores: leader %.2f follower %.2f | unknown %d term %d%n",
                        percentiles(swapNanos), percentiles(feedNanos), (cpuMillis(processes, leader) - cpu) / 1e4,
                        (cpuMillis(processes, (leader + 1) % 3) - followerCpu) / 1e4, unknown.get(), processes.reports().getFirst().term());
            }
            for (String fault : Arrays.copyOfRange(a, 5, a.length)) {
                int leader = processes.leader();
                longestGap.set(0);
                longestFeedGap.set(0);
                switch (fault) {
                    case "kill" -> processes.kill(leader);
                    case "freeze" -> processes.freeze(leader);
                    default -> processes.kill(0, 1, 2);
                }
                Thread.sleep(fault.equals("cold") ? 0 : 3000);
                if (fault.equals("freeze")) processes.thaw(leader);
                long start = System.nanoTime();
                processes.startAll();
                processes.awaitReady();
                long readyMillis = (System.nanoTime() - start) / 1_000_000;
                Thread.sleep(4000);
                System.out.printf("%s: no swap for %d ms, no news for %d ms, ready %d ms after the restart, unknown %d%n",
                        fault, longestGap.get() / 1_000_000, longestFeedGap.get() / 1_000_000, readyMillis, unknown.get());
            }
        }
        System.exit(0);
    }

    static void send(PointerGroup group, int rate, int width) {
        Random random = new Random(1);
        for (long due = System.nanoTime(); ; due += 1_000_000_000L / rate) {
            LockSupport.parkNanos(due - System.nanoTime());
            long from = due;
            byte[] value = ByteBuffer.allocate(80).putLong(due).array();
            List<Swap> swaps = new ArrayList<>();
            for (int swap = 0; swap < width; swap++) {
                swaps.add(new Swap(List.of(new Condition("absent", 0)), List.of(new Update(key(random.nextInt(KEYS)), value))));
            }
            group.store.swap(swaps).thenAccept(results -> {
                if (results.getFirst() instanceof SwapResult.Applied) {
                    swapNanos.add(System.nanoTime() - from);
                    gap(lastAck, longestGap);
                } else {
                    unknown.incrementAndGet();
                }
            });
        }
    }

    static void follow(RemotePointerStore store, long after, boolean timed) {
        store.changesAfter(after).whenComplete((changes, failure) -> {
            if (timed && failure == null && !changes.complete() && !changes.changes().isEmpty()) {
                feedNanos.add(System.nanoTime() - ByteBuffer.wrap(changes.changes().getFirst().value()).getLong());
                gap(lastNews, longestFeedGap);
            }
            follow(store, failure == null ? changes.revision() : after, timed);
        });
    }

    static void gap(AtomicLong last, AtomicLong longest) {
        long now = System.nanoTime();
        longest.accumulateAndGet(now - last.getAndSet(now), Math::max);
    }

    static long cpuMillis(MemberProcesses processes, int member) {
        return processes.process(member).info().totalCpuDuration().orElseThrow().toMillis();
    }

    static String key(int number) {
        return "table/tenant-" + number % 30_000 + "/t" + number;
    }

    static String percentiles(Queue<Long> nanos) {
        long[] sorted = nanos.stream().mapToLong(n -> n).sorted().toArray();
        return sorted.length == 0 ? "none" : String.format("p50 %.1f p99 %.1f max %.0f ms",
                sorted[sorted.length / 2] / 1e6, sorted[sorted.length * 99 / 100] / 1e6, sorted[sorted.length - 1] / 1e6);
    }
}
