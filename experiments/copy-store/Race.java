import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** One store under uneven traffic, with every answer checked. Arguments: hash, or a tuning of {@link Rocks}; an empty folder; rows. */
public class Race {
    static final int FILE_BITS = 6, KEY_BYTES = 12, READERS = 8, EDITS_A_MILLI = 4, KEYS_A_SECOND = 600_000;
    static final long KEY_RANGE = 1_000_000_000_000L;
    static final int FIRST_EDIT = 10;

    static int rows;
    static Store store;
    /** For each row, the stamp of the last edit that has begun, and of the last that has been applied. Rows ending in 0 are only ever deleted. */
    static AtomicIntegerArray begun, applied;
    static volatile int generation;
    static volatile boolean stopped;

    interface Lookup {
        long of(int table, byte[][] keys, byte[][] values) throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Path folder = Path.of(arguments[1]);
        rows = Integer.parseInt(arguments[2]);
        begun = new AtomicIntegerArray(rows);
        applied = new AtomicIntegerArray(rows);
        store = arguments[0].equals("hash") ? new HashFiles() : new Rocks(arguments[0], folder);
        List<Path> first = build(folder, 1), second = build(folder, 2);
        long fileBytes = first.stream().mapToLong(file -> file.toFile().length()).sum();
        store.stage(first).run();
        generation = 1;
        Thread editor = Thread.ofPlatform().start(Race::edit);
        read(false, () -> sleep(4000));
        double keysPerCore = 1e9 / read(false, () -> sleep(4000)).nanosPerKey;
        long cacheBytes;
        synchronized (store) {
            cacheBytes = store.cacheBytes();
        }
        Reads calm = read(true, () -> sleep(3000));
        double[] seconds = new double[1];
        Reads switching = read(true, () -> {
            long start = System.nanoTime();
            Runnable change = store.stage(second);
            synchronized (store) {
                change.run();
            }
            generation = 2;
            seconds[0] = (System.nanoTime() - start) / 1e9;
            sleep(2000);
            store.retire();
            return sleep(500);
        });
        stopped = true;
        editor.join();
        System.out.printf("%s: base %.2f s; %.2fM keys/s a core; ms calm %s, switch %s; B/row %.1f + %.1f; small: %s%n",
                arguments[0], seconds[0], keysPerCore / 1e6, calm, switching, (double) fileBytes / rows, (double) cacheBytes / rows, store.smallTables(100_000));
        Runtime.getRuntime().halt(0);
    }

    static List<Path> build(Path folder, int generation) {
        byte[] partitions = new byte[rows];
        IntStream.range(0, rows).parallel().forEach(row -> partitions[row] = (byte) store.partitionOf(row));
        return IntStream.range(0, 1 << FILE_BITS).parallel().mapToObj(partition -> {
            Path file = folder.resolve(generation + "-" + partition + ".sst");
            try {
                store.write(file, IntStream.range(0, rows).filter(row -> partitions[row] == partition).toArray(), generation);
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
            return file;
        }).toList();
    }

    static void edit() {
        SplittableRandom random = new SplittableRandom(1);
        long due = System.nanoTime();
        for (int stamp = FIRST_EDIT; !stopped; stamp++) {
            LockSupport.parkNanos((due += 1_000_000) - System.nanoTime());
            List<Store.Edit> edits = new ArrayList<>();
            int[] chosen = IntStream.range(0, EDITS_A_MILLI).map(index -> index % 2 == 0 ? zipf(random, rows) : random.nextInt(rows)).toArray();
            for (int row : chosen) {
                begun.set(row, stamp);
                edits.add(new Store.Edit(key(row), row % 10 == 0 ? null : value(row, stamp)));
            }
            try {
                synchronized (store) {
                    store.apply(edits);
                }
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
            for (int row : chosen) applied.set(row, stamp);
        }
    }

    record Reads(double nanosPerKey, long[] sorted) {
        public String toString() {
            return "%.2f/%.2f/%.1f".formatted(sorted[(int) (sorted.length * 0.99)] / 1e6, sorted[(int) (sorted.length * 0.999)] / 1e6, sorted[sorted.length - 1] / 1e6);
        }
    }

    /** Half of the requests have 1 key, a quarter 10 and a quarter 100. Paced ones are timed from when they were due. */
    static Reads read(boolean paced, Callable<?> meanwhile) throws Exception {
        AtomicBoolean over = new AtomicBoolean();
        LongAdder busy = new LongAdder(), keys = new LongAdder();
        List<LongStream.Builder> latencies = Stream.generate(LongStream::builder).limit(READERS).toList();
        List<Thread> readers = latencies.stream().map(mine -> Thread.ofPlatform().start(() -> {
            SplittableRandom random = new SplittableRandom();
            for (long due = System.nanoTime(); !over.get(); ) {
                int count = new int[] {1, 1, 10, 100}[random.nextInt(4)];
                due += (long) (random.nextExponential() * 1e9 * READERS * 28 / KEYS_A_SECOND);
                while (paced && System.nanoTime() < due) Thread.onSpinWait();
                busy.add(request(random, count));
                keys.add(count);
                if (paced) mine.add(System.nanoTime() - due);
            }
        })).toList();
        meanwhile.call();
        over.set(true);
        for (Thread reader : readers) reader.join();
        return new Reads((double) busy.sum() / keys.sum(), latencies.stream().flatMapToLong(LongStream.Builder::build).sorted().toArray());
    }

    static long request(SplittableRandom random, int count) {
        int[] wanted = new int[count], least = new int[count];
        byte[][] keys = new byte[count][], values = new byte[count][];
        for (int index = 0; index < count; index++) {
            int row = wanted[index] = zipf(random, rows) + (random.nextInt(5) == 0 ? rows : 0);
            keys[index] = key(row);
            least[index] = row < rows ? Math.max(generation, applied.get(row)) : 0;
        }
        long nanos;
        try {
            nanos = store.lookup(keys, values);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
        for (int index = 0; index < count; index++) {
            int row = wanted[index];
            byte[] value = values[index];
            int stamp = value == null ? 0 : (int) digits(value, 1, 6);
            boolean right = row >= rows ? value == null
                    : value == null ? row % 10 == 0 && begun.get(row) > 0
                    : stamp >= least[index] && stamp <= Math.max(2, begun.get(row)) && Arrays.equals(value, value(row, stamp));
            if (!right) throw new AssertionError("a wrong answer for row " + row);
        }
        return nanos;
    }

    /** Sizes are Zipf: from 700,000 rows down to 8, and 8.5 million in all. */
    static int[] smallRows(int table) {
        return IntStream.range(0, 1 + 700_000 / (table + 1)).toArray();
    }

    static double smallLookups(int tables, Lookup lookup) throws Exception {
        SplittableRandom random = new SplittableRandom(2);
        long nanos = 0, count = 0;
        for (int request = -20_000; request < 20_000; request++) {
            int table = (int) (zipf(random, tables) * 7919L + 1234) % tables, size = 1 + 700_000 / (table + 1);
            int[] wanted = random.ints(new int[] {1, 1, 10, 100}[request & 3], 0, size + size / 4).toArray();
            byte[][] values = new byte[wanted.length][];
            long spent = lookup.of(table, Arrays.stream(wanted).mapToObj(Race::key).toArray(byte[][]::new), values);
            for (int index = 0; index < wanted.length; index++) {
                if (!Arrays.equals(values[index], wanted[index] < size ? value(wanted[index], 1) : null)) throw new AssertionError("a wrong answer");
            }
            nanos += request < 0 ? 0 : spent;
            count += request < 0 ? 0 : wanted.length;
        }
        return (double) nanos / count;
    }

    static int zipf(SplittableRandom random, int count) {
        return Math.min(count, (int) Math.pow(count + 1, random.nextDouble())) - 1;
    }

    static long number(int row) {
        return row * 2_654_435_761L % KEY_RANGE;
    }

    static byte[] key(int row) {
        return put(new byte[KEY_BYTES], 0, KEY_BYTES, number(row));
    }

    /** One cell of 13 digits, which makes a CSV line of 27 bytes: the stamp, then noise. */
    static byte[] value(int row, int stamp) {
        byte[] value = new byte[14];
        value[0] = 13;
        return put(put(value, 1, 6, stamp), 7, 7, (row + 1L) * 0x9e3779b97f4a7c15L * (2 * stamp + 1) >>> 20);
    }

    static byte[] put(byte[] target, int from, int length, long number) {
        for (int at = from + length - 1; at >= from; at--, number /= 10) target[at] = (byte) ('0' + number % 10);
        return target;
    }

    static long digits(byte[] source, int from, int length) {
        long number = 0;
        for (int at = from; at < from + length; at++) number = 10 * number + source[at] - '0';
        return number;
    }

    static long liveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    static Object sleep(long millis) throws InterruptedException {
        Thread.sleep(millis);
        return null;
    }
}
