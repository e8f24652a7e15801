import almanac.client.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/**
 * A follower whose heap has little room beside its budget. Twice a second it prints its bytes, and its heap after a collection.
 * Arguments: the URL, the token, the budget in MB, a folder. The table t0/big has the columns id and value, and the value ends with the id.
 */
public final class Budget {
    public static void main(String[] arguments) {
        Lookups lookups = Almanac.connect(arguments[0], arguments[1])
                .openLookups(LookupOptions.DEFAULT.withLocalBytes(Long.parseLong(arguments[2]) << 20).withLocalFolder(Path.of(arguments[3])));
        Enricher<String> enricher = lookups.enricher(EnrichmentPlan.<String>byTenant(key -> "t0").lookUp("big", key -> key));
        Random random = new Random();
        for (long mostBytes = 0; ; ) {
            Map<String, Integer> counts = new TreeMap<>();
            for (long end = System.nanoTime() + 500_000_000; System.nanoTime() < end; java.util.concurrent.locks.LockSupport.parkNanos(2_000_000)) {
                for (Enriched<String> each : enricher.enrichAll(random.ints(100, 1, 1_000_000).mapToObj(row -> "key-" + row).toList())) {
                    counts.merge(each.failure().isPresent() ? "failed" : !each.value("big", "value").endsWith("-" + each.event()) ? "WRONG"
                            : (each.answer("big").local() ? "local " : "remote ") + each.version("big"), 1, Integer::sum);
                }
                mostBytes = Math.max(mostBytes, lookups.localStats().bytes());
            }
            System.gc();
            System.out.printf("%tT counted %d MB, at most %d; heap %d MB; %s%n", new Date(), lookups.localStats().bytes() >> 20, mostBytes >> 20,
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20, counts);
        }
    }
}
