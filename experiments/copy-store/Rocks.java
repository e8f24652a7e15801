import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;
import org.rocksdb.*;

/**
 * RocksDB as a copy's store. A base is a column family of ingested files that don't overlap, so nothing is compacted, and a
 * switch is a change of handle. There is no log and no sync, since a copy can fetch everything again.
 */
final class Rocks implements Store {
    static {
        RocksDB.loadLibrary();
    }

    final Path folder;
    final Options options = new Options().setCreateIfMissing(true).setMaxOpenFiles(-1).setMaxBackgroundJobs(4);
    final Cache cache = new HyperClockCache(16L << 30, 4096, -1, false);
    final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    final ReadOptions reading = new ReadOptions();
    final RocksDB database;
    final Deque<ColumnFamilyHandle> families = new ArrayDeque<>();
    final List<Edit> kept = Collections.synchronizedList(new ArrayList<>());
    final long emptyCacheBytes = cache.getUsage();
    final boolean singly;
    int bases;
    volatile ColumnFamilyHandle current;

    /**
     * cached: LZ4 files under a cache that holds them all. mapped: small raw blocks, checked at each read. With -gets, keys are
     * asked one by one, which gives up the single version. plain: the in-memory format, which RocksDB refuses to ingest.
     */
    Rocks(String tuning, Path folder) throws RocksDBException {
        this.folder = folder;
        options.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
        BlockBasedTableConfig blocks = new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10))
                .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
        singly = tuning.endsWith("-gets");
        switch (tuning.replace("-gets", "")) {
            case "cached" -> options.setCompressionType(CompressionType.LZ4_COMPRESSION).setTableFormatConfig(blocks.setBlockCache(cache));
            case "mapped" -> options.setCompressionType(CompressionType.NO_COMPRESSION).setAllowMmapReads(true)
                    .setTableFormatConfig(blocks.setBlockSize(1024).setNoBlockCache(true));
            case "plain" -> options.setAllowMmapReads(true).useFixedLengthPrefixExtractor(Race.KEY_BYTES)
                    .setTableFormatConfig(new PlainTableConfig().setStoreIndexInFile(true));
            default -> throw new IllegalArgumentException(tuning);
        }
        database = RocksDB.open(options, folder.resolve("database").toString());
    }

    public int partitionOf(int row) {
        return (int) ((Race.number(row) << Race.FILE_BITS) / Race.KEY_RANGE);
    }

    public void write(Path file, int[] rows, int generation) throws Exception {
        write(file, rows, generation, new byte[0]);
    }

    void write(Path file, int[] rows, int generation, byte[] prefix) throws RocksDBException {
        try (EnvOptions environment = new EnvOptions(); SstFileWriter writer = new SstFileWriter(environment, options)) {
            writer.open(file.toString());
            for (int row : Arrays.stream(rows).boxed().sorted(Comparator.comparingLong(Race::number)).toList()) {
                writer.put(join(prefix, Race.key(row)), Race.value(row, generation));
            }
            writer.finish();
        }
    }

    public Runnable stage(List<Path> files) throws Exception {
        ColumnFamilyHandle family = family();
        families.add(family);
        ingest(family, files);
        int early = kept.size();
        write(family, 0, early);
        return () -> {
            write(family, early, kept.size());
            current = family;
        };
    }

    ColumnFamilyHandle family() throws RocksDBException {
        return database.createColumnFamily(new ColumnFamilyDescriptor(("base-" + bases++).getBytes(), new ColumnFamilyOptions(options)));
    }

    /** The Java binding can't ask for verification while ingesting, so the files are verified first. */
    void ingest(ColumnFamilyHandle family, List<Path> files) throws RocksDBException {
        for (Path file : options.tableFactoryName().equals("PlainTable") ? List.<Path>of() : files) {
            try (SstFileReader reader = new SstFileReader(options)) {
                reader.open(file.toString());
                reader.verifyChecksum();
            }
        }
        database.ingestExternalFile(family, files.stream().map(Path::toString).toList(), new IngestExternalFileOptions().setMoveFiles(true));
    }

    public void retire() throws Exception {
        try (ColumnFamilyHandle old = families.remove()) {
            database.dropColumnFamily(old);
        }
    }

    public void apply(List<Edit> edits) {
        kept.addAll(edits);
        write(current, kept.size() - edits.size(), kept.size());
    }

    void write(ColumnFamilyHandle family, int from, int to) {
        try (WriteBatch batch = new WriteBatch()) {
            for (int index = from; index < to; index++) {
                Edit edit = kept.get(index);
                if (edit.value() == null) batch.delete(family, edit.key());
                else batch.put(family, edit.key(), edit.value());
            }
            database.write(unlogged, batch);
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    public long lookup(byte[][] keys, byte[][] values) throws RocksDBException {
        return lookup(current, keys, values);
    }

    long lookup(ColumnFamilyHandle family, byte[][] keys, byte[][] values) throws RocksDBException {
        long start = System.nanoTime();
        if (keys.length == 1 || singly) for (int index = 0; index < keys.length; index++) values[index] = database.get(family, reading, keys[index]);
        else database.multiGetAsList(reading, Collections.nCopies(keys.length, family), Arrays.asList(keys)).toArray(values);
        return System.nanoTime() - start;
    }

    public long cacheBytes() throws RocksDBException {
        return cache.getUsage() - emptyCacheBytes + database.getLongProperty(current, "rocksdb.estimate-table-readers-mem")
                + database.getLongProperty(current, "rocksdb.size-all-mem-tables");
    }

    /** All tables share one family, under a prefix each. A file or a family for each is tried on the smallest few. */
    public String smallTables(int count) throws Exception {
        List<byte[]> sent = IntStream.range(0, count).parallel().mapToObj(table -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (int row : Race.smallRows(table)) batch.put(join(prefix(table), Race.key(row)), Race.value(row, 1));
                return batch.data();
            } catch (RocksDBException e) {
                throw new IllegalStateException(e);
            }
        }).toList();
        long cached = cache.getUsage(), start = System.nanoTime();
        for (byte[] bytes : sent) {
            try (WriteBatch batch = new WriteBatch(bytes)) {
                database.write(unlogged, batch);
            }
        }
        double seconds = (System.nanoTime() - start) / 1e9;
        database.compactRange();
        double nanos = Race.smallLookups(count, (table, keys, values) -> {
            Arrays.setAll(keys, index -> join(prefix(table), keys[index]));
            return lookup(database.getDefaultColumnFamily(), keys, values);
        });
        long bytes = database.getLongProperty("rocksdb.live-sst-files-size") + database.getLongProperty("rocksdb.estimate-table-readers-mem") + cache.getUsage() - cached;
        return "%.2f s, %d MB, %.0f ns a key; 100 ingested %.2f s, with a family each %.2f s".formatted(seconds, bytes >> 20, nanos, oneByOne(count, false), oneByOne(count, true));
    }

    double oneByOne(int count, boolean ownFamily) throws Exception {
        ColumnFamilyHandle shared = family();
        long nanos = 0;
        for (int table = count - 100; table < count; table++) {
            Path file = folder.resolve("small.sst");
            write(file, Race.smallRows(table), 1, prefix(table));
            long start = System.nanoTime();
            ingest(ownFamily ? family() : shared, List.of(file));
            nanos += System.nanoTime() - start;
        }
        return nanos / 1e9;
    }

    static byte[] prefix(int table) {
        return ByteBuffer.allocate(4).putInt(table).array();
    }

    static byte[] join(byte[] prefix, byte[] key) {
        return ByteBuffer.allocate(prefix.length + key.length).put(prefix).put(key).array();
    }

    public void close() {
        database.close();
    }
}
