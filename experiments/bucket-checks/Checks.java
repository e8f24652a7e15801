import almanac.format.*;
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.function.DoubleSupplier;

/** Builds mapped keyed files with one variant of the format module, and gives {@link Turns} the probes to time. */
public class Checks {
    static final KeyHash HASH = new KeyHash(1);
    static final int BITS = 4;

    public static List<DoubleSupplier> figures(Path folder, int rows, int valueBytes) throws Exception {
        byte[] value = Cells.encode(List.of("v".repeat(valueBytes)));
        Key[] keys = new Key[rows];
        Arrays.setAll(keys, row -> Key.of(HASH, key(row).getBytes()));
        Arrays.parallelSort(keys);
        KeyedFile[] files = new KeyedFile[1 << BITS];
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        long bytes = 0;
        double build = Double.MAX_VALUE;
        for (int file = 0, row = 0; file < files.length; file++) {
            while (row < rows && KeyHash.partition(keys[row].hash(), BITS) == file) buffer.add(keys[row++], value);
            long start = cpu();
            FileRef taken = buffer.take(BITS, false);
            build = Math.min(build, (double) (cpu() - start) / taken.rows());
            bytes += taken.length();
            files[file] = map(folder, taken);
        }
        keys = null;
        SplittableRandom random = new SplittableRandom(1);
        List<OpenLayer> layers = new ArrayList<>();
        for (int size = 2; size < 100_000; size *= 4) {
            RunBuffer run = new RunBuffer();
            random.ints(size, 0, rows).distinct().mapToObj(row -> Key.of(HASH, key(row).getBytes())).sorted()
                    .forEach(key -> run.add(key, Entry.put(1, Cells.decode(value))));
            layers.add(new OpenLayer(Layer.Kind.INSERTS, new KeyedFile[] {map(folder, run.take(0).inserts())}));
        }
        OpenLayer base = new OpenLayer(Layer.Kind.BASE, files);
        layers.add(base);
        double bytesPerRow = (double) bytes / rows, buildNanos = build;
        List<DoubleSupplier> figures = new ArrayList<>(List.of(() -> bytesPerRow, () -> buildNanos));
        for (List<OpenLayer> stack : List.of(List.of(base), layers)) {
            TableView view = new TableView(1, new Schema(List.of("id", "a"), 0), HASH, stack);
            for (int batch : new int[] {1, 100}) figures.add(() -> nanosPerKey(view, rows, batch, random));
        }
        return figures;
    }

    /** Keys are uniform, and a fifth are absent. */
    static double nanosPerKey(TableView view, int rows, int batch, SplittableRandom random) {
        int count = 30_000;
        int[] numbers = random.ints(count, 0, rows + rows / 4).toArray();
        Keys[] requests = new Keys[count / batch];
        Arrays.setAll(requests, at -> Keys.of(Arrays.stream(numbers, at * batch, (at + 1) * batch).mapToObj(Checks::key).toList()));
        long start = cpu(), found = 0;
        for (Keys request : requests) found += found(view, request);
        long nanos = cpu() - start;
        if (found != Arrays.stream(numbers).filter(row -> row < rows).count()) throw new AssertionError();
        return (double) nanos / count;
    }

    static int found(TableView view, Keys keys) {
        Rows answer = view.lookup(keys, 64 << 20);
        int found = 0;
        for (int index = 0; index < keys.count(); index++) found += answer.found(index) ? 1 : 0;
        return found;
    }

    static KeyedFile map(Path folder, FileRef file) throws Exception {
        Path path = Files.write(Files.createTempFile(folder, "checks", ""), ((Address.Inline) file.address()).bytes());
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.DELETE_ON_CLOSE)) {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofShared());
            file.verify(bytes);
            return new KeyedFile(bytes);
        }
    }

    static String key(int row) {
        return "key-" + (1_000_000_000 + row);
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
