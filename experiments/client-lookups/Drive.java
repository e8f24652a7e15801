import almanac.client.*;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.*;

/**
 * Measures the client against a local cluster: java -cp '.build/BUILD/*' Drive.java CLUSTER_DIR URLS MODE ...
 *
 * <pre>
 * load                         makes drive/t0 to t29, of 100,000 rows each
 * cost KEYS                    closed loop over RESP; the client's CPU for each key
 * cost-http KEYS               the same over HTTP
 * fault SIGNAL PATIENCE_MS     20,000 lookups a second on a schedule for 10 s; serve-1 gets the signal after 3 s
 * edits SIGNAL                 edits, each followed by its own lookup, for 10 s; serve-1 gets the signal after 3 s
 * </pre>
 */
public class Drive {
    static final int TABLES = 30;
    static final int ROWS = 100_000;
    static final String[] KEYS = new String[ROWS * 5 / 4];
    static final TableName[] NAMES = new TableName[TABLES];
    static Path dir;

    public static void main(String[] arguments) throws Exception {
        dir = Path.of(arguments[0]);
        Almanac almanac = Almanac.connect(arguments[1], Files.readString(dir.resolve("admin.token")).strip());
        Arrays.setAll(KEYS, i -> "host-" + i);
        Arrays.setAll(NAMES, i -> new TableName("drive", "t" + i));
        switch (arguments[2]) {
            case "load" -> load(almanac);
            case "cost" -> cost(almanac, Integer.parseInt(arguments[3]));
            case "cost-http" -> costOverHttp(almanac, Integer.parseInt(arguments[3]));
            case "fault" -> fault(almanac, arguments[3], Long.parseLong(arguments[4]));
            case "edits" -> edits(almanac, arguments[3]);
            default -> throw new IllegalArgumentException(arguments[2]);
        }
    }

    static void load(Almanac almanac) {
        almanac.createTenant("drive");
        StringBuilder csv = new StringBuilder("host,team\n");
        for (int i = 0; i < ROWS; i++) csv.append(KEYS[i]).append(",team-").append(i % 997).append('\n');
        for (TableName name : NAMES) almanac.table(name).replace(Csv.of(csv.toString()));
    }

    static Query query(int keys) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String[] chosen = new String[keys];
        Arrays.setAll(chosen, i -> KEYS[random.nextInt(KEYS.length)]);
        return new Query(NAMES[random.nextInt(TABLES)], List.of(chosen));
    }

    static void cost(Almanac almanac, int keys) throws Exception {
        try (Lookups lookups = almanac.openLookups()) {
            int batch = Math.max(20, 1000 / keys);
            measure("RESP", keys, () -> {
                List<Query> queries = new ArrayList<>();
                for (int i = 0; i < batch; i++) queries.add(query(keys));
                return lookups.getAll(queries).size();
            });
        }
    }

    static void costOverHttp(Almanac almanac, int keys) throws Exception {
        measure("HTTP", keys, () -> almanac.lookup(List.of(query(keys))).size());
    }

    static void measure(String label, int keys, Callable<Integer> step) throws Exception {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        for (int round = 0; round < 3; round++) {
            long start = System.nanoTime(), cpu = system.getProcessCpuTime(), done = 0;
            while (System.nanoTime() - start < 4e9) done += (long) keys * step.call();
            if (round > 0) {
                System.out.printf("%s, %d keys a lookup: %,d keys/s, %d ns of client CPU a key%n",
                        label, keys, done / 4, (system.getProcessCpuTime() - cpu) / done);
            }
        }
    }

    static void fault(Almanac almanac, String signal, long patienceMillis) throws Exception {
        try (Lookups lookups = almanac.openLookups(LookupOptions.DEFAULT.withPatience(Duration.ofMillis(patienceMillis)))) {
            paced(lookups, 4);
            signalSoon(signal);
            System.out.println(signal + ", patience " + patienceMillis + " ms: " + paced(lookups, 10));
        } finally {
            signal("CONT");
        }
    }

    static String paced(Lookups lookups, int seconds) throws Exception {
        Histogram micros = new ConcurrentHistogram(3);
        AtomicLong failed = new AtomicLong();
        int count = 20_000 * seconds;
        CountDownLatch done = new CountDownLatch(count);
        long start = System.nanoTime();
        for (int i = 0; i < count; i++) {
            long due = start + 50_000L * i;
            while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
            lookups.getAsync(query(i % 2 == 0 ? 1 : i % 4 == 1 ? 10 : 100)).whenComplete((rows, failure) -> {
                micros.recordValue((System.nanoTime() - due) / 1000);
                if (failure != null) failed.incrementAndGet();
                done.countDown();
            });
        }
        done.await();
        return summary(micros) + ", failed " + failed;
    }

    static void edits(Almanac almanac, String signal) throws Exception {
        Histogram edits = new Histogram(3), reads = new Histogram(3);
        try (Lookups lookups = almanac.openLookups()) {
            for (int round = 0; round < 2; round++) {
                edits.reset();
                reads.reset();
                if (round == 1) signalSoon(signal);
                for (long start = System.nanoTime(); System.nanoTime() - start < (round == 0 ? 3e9 : 10e9); ) {
                    long sent = System.nanoTime();
                    almanac.table(NAMES[0]).put("edited", Map.of("team", "" + sent));
                    long saved = System.nanoTime();
                    if (!lookups.get(NAMES[0], "edited").value(0, "team").equals("" + sent)) throw new AssertionError();
                    edits.recordValue((saved - sent) / 1000);
                    reads.recordValue((System.nanoTime() - saved) / 1000);
                }
            }
        } finally {
            signal("CONT");
        }
        System.out.println(signal + ": edits " + summary(edits) + "\n  own reads " + summary(reads));
    }

    static String summary(Histogram micros) {
        return "n %d, p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f ms".formatted(micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3, micros.getMaxValue() / 1e3);
    }

    static void signalSoon(String signal) {
        CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(() -> signal(signal));
    }

    static void signal(String signal) {
        try {
            String id = Files.readString(dir.resolve("serve-1/pid")).strip();
            new ProcessBuilder("bash", "-c", "kill -" + signal + " " + id).start().waitFor();
        } catch (Exception failure) {
            throw new IllegalStateException(failure);
        }
    }
}
