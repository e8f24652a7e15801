import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * RocksDB's fastest bulk load: splits the lines into key ranges in memory, sorts each range into one synced SST file, and
 * ingests them all at once. Arguments: the CSV file, and an empty folder.
 */
final class RocksLoad {
    private static final int RANGES = 256;

    /** A line's key as two numbers, and where the line starts. */
    private record Line(long head, int tail, int offset) implements Comparable<Line> {
        @Override
        public int compareTo(Line other) {
            return head != other.head ? Long.compare(head, other.head) : Integer.compare(tail, other.tail);
        }
    }

    public static void main(String[] arguments) throws Exception {
        RocksDB.loadLibrary();
        String folder = arguments[1];
        Options options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFilterPolicy(new BloomFilter(10))
                        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
        try (RocksDB database = RocksDB.open(options, folder + "/database")) {
            long startNanos = System.nanoTime();
            Csv csv = Csv.map(arguments[0]);
            byte[][][] ranges = split(csv);
            List<String> files = IntStream.range(0, RANGES).mapToObj(range -> folder + "/" + range + ".sst").toList();
            Peer.parallel(Peer.CORES, RANGES, range -> write(options, files.get(range), ranges[range]));
            database.ingestExternalFile(files, new IngestExternalFileOptions().setMoveFiles(true));
            Peer.check(database.get(csv.randomKey()) != null, "a key is missing");
            Peer.print("load_seconds", Peer.secondsSince(startNanos));
            Peer.check(database.getLongProperty("rocksdb.estimate-num-keys") == csv.rows(), "rows are missing");
        }
    }

    /** For each range, its lines from each chunk. */
    private static byte[][][] split(Csv csv) throws Exception {
        long[] cuts = cuts(ByteBuffer.wrap(csv.chunk(0)));
        byte[][][] ranges = new byte[RANGES][csv.chunks()][];
        Peer.parallel(Peer.CORES, csv.chunks(), chunk -> {
            byte[] lines = csv.chunk(chunk);
            ByteBuffer view = ByteBuffer.wrap(lines);
            ByteArrayOutputStream[] pieces = new ByteArrayOutputStream[RANGES];
            Arrays.setAll(pieces, _ -> new ByteArrayOutputStream(lines.length / RANGES * 5 / 4));
            for (int offset = 0; offset < lines.length; offset += Csv.LINE_BYTES) {
                int found = Arrays.binarySearch(cuts, view.getLong(offset));
                pieces[found < 0 ? ~found : found].write(lines, offset, Csv.LINE_BYTES);
            }
            for (int range = 0; range < RANGES; range++) {
                ranges[range][chunk] = pieces[range].toByteArray();
            }
        });
        return ranges;
    }

    private static long[] cuts(ByteBuffer sample) {
        long[] heads = new long[sample.capacity() / Csv.LINE_BYTES];
        Arrays.setAll(heads, line -> sample.getLong(line * Csv.LINE_BYTES));
        Arrays.sort(heads);
        long[] cuts = new long[RANGES - 1];
        Arrays.setAll(cuts, range -> heads[heads.length / RANGES * (range + 1)]);
        return cuts;
    }

    private static void write(Options options, String file, byte[][] pieces) throws RocksDBException {
        ByteBuffer text = ByteBuffer.allocate(Arrays.stream(pieces).mapToInt(piece -> piece.length).sum());
        Arrays.stream(pieces).forEach(text::put);
        List<Line> lines = new ArrayList<>(text.capacity() / Csv.LINE_BYTES);
        for (int offset = 0; offset < text.capacity(); offset += Csv.LINE_BYTES) {
            lines.add(new Line(text.getLong(offset), text.getInt(offset + Long.BYTES), offset));
        }
        Collections.sort(lines);
        ByteBuffer key = ByteBuffer.allocateDirect(Csv.KEY_BYTES);
        ByteBuffer value = ByteBuffer.allocateDirect(Csv.VALUE_BYTES);
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(environment, options)) {
            writer.open(file);
            for (Line line : lines) {
                key.clear().put(text.array(), line.offset(), Csv.KEY_BYTES).flip();
                value.clear().put(text.array(), line.offset() + Csv.VALUE_OFFSET, Csv.VALUE_BYTES).flip();
                writer.put(key, value);
            }
            writer.finish();
        }
    }
}
