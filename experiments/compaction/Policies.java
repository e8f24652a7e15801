import almanac.format.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.UnaryOperator;

/**
 * Compaction policies on one hot table's real files: bytes written, runs, and CPU for merging and for lookups.
 * Run with the format module and hash4j on the class path: java -cp ... Policies.java
 */
public class Policies {
    static final KeyHash HASH = new KeyHash(1);
    static final int COMMITS = 200_000;
    static final int EDITS_PER_COMMIT = 2;
    static final long KEYS = 10_000_000;

    public static void main(String[] arguments) {
        Map<String, UnaryOperator<List<Run>>> policies = new LinkedHashMap<>();
        for (int fanIn : new int[] {3, 2, 3, 4, 8}) {
            policies.put((policies.isEmpty() ? "warm-up " : "tiered ") + fanIn, runs -> tiered(runs, fanIn));
        }
        policies.put("leveled 10", Policies::leveled);
        policies.forEach(Policies::measure);
    }

    /** The rule of {@link Tiers}, at any fan-in. */
    static List<Run> tiered(List<Run> runs, int fanIn) {
        int first = runs.size();
        long newerBytes = 0;
        for (int index = runs.size() - 1; index >= 0; index--) {
            long bytes = runs.get(index).bytes();
            if (newerBytes >= (bytes - bytes / 8) * (fanIn - 1)) first = index;
            newerBytes += bytes;
        }
        return List.copyOf(runs.subList(first, runs.size()));
    }

    static long rows(Run run) {
        return run.inserts().rows() + run.deletes().rows();
    }

    /** Four new runs go into the first level, and a level into the next once it is a tenth of that. */
    static List<Run> leveled(List<Run> runs) {
        int first = runs.size();
        while (first > 0 && rows(runs.get(first - 1)) <= EDITS_PER_COMMIT) first--;
        if (runs.size() - first < 4) return List.of();
        while (first > 0 && 10 * Run.bytes(runs.subList(first, runs.size())) >= runs.get(first - 1).bytes()) first--;
        return List.copyOf(runs.subList(first, runs.size()));
    }

    static void measure(String name, UnaryOperator<List<Run>> policy) {
        SplittableRandom random = new SplittableRandom(7);
        List<Run> runs = new ArrayList<>();
        long written = 0, runSum = 0, most = 0, mergeNanos = 0, lookupNanos = 0, lookups = 0;
        for (long version = 1; version <= COMMITS; version++) {
            Map<Key, Entry> edits = new TreeMap<>();
            for (int edit = 0; edit < EDITS_PER_COMMIT; edit++) {
                Key key = Key.of(HASH, key(random).getBytes());
                edits.put(key, random.nextInt(10) == 0 ? Entry.delete(version) : Entry.put(version, List.of("123.45", "team42")));
            }
            RunBuffer change = new RunBuffer();
            edits.forEach(change::add);
            runs.add(change.toRun());
            written += runs.getLast().bytes();
            List<Run> due = policy.apply(runs);
            if (!due.isEmpty()) {
                long start = cpu();
                List<Fragment> fragments = open(due).stream().map(layer -> layer.fragment(Slice.ALL)).toList();
                Run merged = new RunBuffer().addAll(new MergeCursor(fragments, HASH, Slice.ALL), _ -> true).toRun();
                mergeNanos += cpu() - start;
                runs.subList(runs.size() - due.size(), runs.size()).clear();
                runs.add(merged);
                written += merged.bytes();
            }
            runSum += runs.size();
            most = Math.max(most, runs.size());
            if (version % 97 == 0) {
                TableView view = new TableView(version, new Schema(List.of("a", "b", "c"), 0), HASH, open(runs));
                List<Keys> batches = new ArrayList<>();
                for (int batch = 0; batch < 10; batch++) {
                    batches.add(Keys.of(random.ints(100).mapToObj(_ -> key(random)).toList()));
                }
                long start = cpu();
                for (Keys keys : batches) lookups += view.lookup(keys, 1 << 20).spans().length;
                lookupNanos += cpu() - start;
            }
        }
        long edits = (long) COMMITS * EDITS_PER_COMMIT;
        System.out.printf("%-11s bytes/edit %5d  runs mean %4.1f max %2d  merge ns/edit %5d  lookup ns/key %4d%n",
                name, written / edits, (double) runSum / COMMITS, most, mergeNanos / edits, lookupNanos / lookups);
    }

    /** Zipf with exponent 1. */
    static String key(SplittableRandom random) {
        return Long.toString(100_000_000_000L + (long) Math.pow(KEYS, random.nextDouble()));
    }

    static List<OpenLayer> open(List<Run> runs) {
        return Run.layers(runs).stream()
                .map(layer -> OpenLayer.of(layer, file -> KeyedFile.of(((Address.Inline) file.address()).bytes())))
                .toList();
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
