import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * The tables and lookups of {@code bench capacity} on RocksDB, in one process and with no network. Arguments: a folder, the rows
 * of all tables, and then either {@code load}, or the rows of the hot ones and the megabytes for RocksDB's caches.
 */
final class RocksCapacity {
    private static final int TABLES = 5000;
    private static final int[] SIZES = {1, 1, 10, 100};
    private static final double LOOKUPS_PER_SECOND = 30_000 / 28.0;
    private static final int THREADS = 32;

    private final int[] rows = new int[TABLES];
    private final Random random = new Random();

    private RocksCapacity(long allRows) {
        Arrays.setAll(rows, table -> (int) (allRows / (Math.log(TABLES) + 0.5772) / (table + 1)));
    }

    public static void main(String[] arguments) throws Exception {
        RocksDB.loadLibrary();
        RocksCapacity tables = new RocksCapacity(Long.parseLong(arguments[1]));
        boolean loads = arguments[2].equals("load");
        long cacheBytes = (loads ? 64 : Long.parseLong(arguments[3])) << 20;
        Options options = new Options()
                .setCreateIfMissing(true)
                .setDisableAutoCompactions(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setRowCache(new LRUCache(cacheBytes / 4))
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFilterPolicy(new BloomFilter(10))
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setCacheIndexAndFilterBlocks(true)
                        .setBlockCache(new HyperClockCache(cacheBytes * 3 / 4, 0, -1, false)));
        try (RocksDB database = RocksDB.open(options, arguments[0] + "/database")) {
            if (loads) {
                tables.load(database, options, arguments[0]);
            } else {
                tables.lookUp(database, Long.parseLong(arguments[2]));
            }
        }
    }

    private void load(RocksDB database, Options options, String folder) throws Exception {
        List<String> files = IntStream.range(0, TABLES).mapToObj(table -> folder + "/" + table + ".sst").toList();
        Peer.parallel(Peer.CORES, TABLES, table -> {
            long[] skus = IntStream.range(0, rows[table]).mapToLong(RocksCapacity::sku).sorted().toArray();
            try (EnvOptions environment = new EnvOptions();
                    SstFileWriter writer = new SstFileWriter(environment, options)) {
                writer.open(files.get(table));
                for (long sku : skus) {
                    writer.put(key(table, sku), value(table, sku));
                }
                writer.finish();
            }
        });
        database.ingestExternalFile(files, new IngestExternalFileOptions().setMoveFiles(true));
        Peer.print("file_megabytes", database.getLongProperty("rocksdb.total-sst-files-size") / 1048576.0);
    }

    private void lookUp(RocksDB database, long hotRows) throws Exception {
        List<Integer> cold = new ArrayList<>(IntStream.range(0, TABLES).boxed().toList());
        Collections.shuffle(cold, random);
        List<Integer> hot = new ArrayList<>();
        long[] left = {hotRows};
        cold.removeIf(table -> rows[table] <= left[0] && (left[0] -= rows[table]) >= 0 && hot.add(table));
        Side hotSide = new Side("hot", hot);
        Side coldSide = new Side("cold", cold);
        for (String phase : List.of("warm_up", "steady", "stall")) {
            // The script stalls the disk while this file is there.
            Path stall = Path.of(database.getName(), "..", "stall");
            if (phase.equals("stall")) {
                Files.createFile(stall);
            }
            int count = (int) (LOOKUPS_PER_SECOND * (phase.equals("warm_up") ? 60 : 20));
            CountDownLatch answered = new CountDownLatch(count);
            long due = System.nanoTime();
            for (int lookup = 0; lookup < count; lookup++) {
                due += (long) (random.nextExponential() * 1e9 / LOOKUPS_PER_SECOND);
                LockSupport.parkNanos(due - System.nanoTime());
                (random.nextDouble() < 0.95 ? hotSide : coldSide).send(database, due, answered);
            }
            Files.deleteIfExists(stall);
            answered.await();
            hotSide.print(phase);
            coldSide.print(phase);
        }
    }

    /** Hot and cold tables have their own threads. */
    private final class Side {
        private final String name;
        private final List<Integer> tables;
        private final long[] sums;
        private final ExecutorService threads = Executors.newFixedThreadPool(THREADS, Thread.ofPlatform().daemon().factory());
        private final Queue<Long> nanos = new ConcurrentLinkedQueue<>();

        Side(String name, List<Integer> tables) {
            this.name = name;
            this.tables = tables;
            sums = tables.stream().mapToLong(table -> rows[table]).toArray();
            Arrays.parallelPrefix(sums, Long::sum);
        }

        void send(RocksDB database, long due, CountDownLatch answered) {
            int bySize = Arrays.binarySearch(sums, 1 + random.nextLong(sums[sums.length - 1]));
            int table = tables.get(random.nextBoolean() ? random.nextInt(sums.length) : bySize < 0 ? ~bySize : bySize);
            int[] asked = IntStream.generate(() -> (int) Math.pow(rows[table], random.nextDouble()) - 1
                            + (random.nextInt(5) == 0 ? rows[table] : 0))
                    .limit(SIZES[random.nextInt(SIZES.length)])
                    .toArray();
            threads.execute(() -> {
                try {
                    List<byte[]> found = database.multiGetAsList(
                            Arrays.stream(asked).mapToObj(row -> key(table, sku(row))).toList());
                    nanos.add(System.nanoTime() - due);
                    for (int at = 0; at < asked.length; at++) {
                        byte[] expected = asked[at] < rows[table] ? value(table, sku(asked[at])) : null;
                        Peer.check(Arrays.equals(found.get(at), expected), "a wrong answer");
                    }
                    answered.countDown();
                } catch (RocksDBException | IllegalStateException e) {
                    e.printStackTrace();
                    Runtime.getRuntime().halt(1);
                }
            });
        }

        void print(String phase) {
            long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
            nanos.clear();
            Peer.print(phase + "_" + name + "_p50_ms", sorted[sorted.length / 2] / 1e6);
            Peer.print(phase + "_" + name + "_p99_ms", sorted[sorted.length * 99 / 100] / 1e6);
        }
    }

    private static long sku(int row) {
        return 100_000_000_000L + row * 55_623_058_987L % 900_000_000_000L;
    }

    private static byte[] key(int table, long sku) {
        return ByteBuffer.allocate(14).putShort((short) table).put(ascii(Long.toString(sku))).array();
    }

    private static byte[] value(int table, long sku) {
        long bits = (sku + table) * 0x9E3779B97F4A7C15L >>> 16;
        return ascii((100 + bits % 900) + "." + (10 + (bits >> 12) % 90) + ",team" + (10 + (bits >> 24) % 90));
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
