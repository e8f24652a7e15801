import almanac.format.*;
import java.lang.foreign.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Almanac's own store, from the format module. Its editor also does the merges, which a real copy only fetches. */
final class HashFiles implements Store {
    static final KeyHash HASH = new KeyHash(1);
    static final Schema SCHEMA = new Schema(List.of("id", "a"), 0);

    final Map<Path, FileRef> written = new ConcurrentHashMap<>();
    final List<Run> runs = new ArrayList<>();
    final Deque<List<Arena>> arenas = new ArrayDeque<>();
    Map<FileRef, KeyedFile> open = new IdentityHashMap<>();
    OpenLayer base;
    long version;
    volatile TableView view;

    public int partitionOf(int row) {
        return KeyHash.partition(HASH.of(Race.key(row)), Race.FILE_BITS);
    }

    public void write(Path file, int[] rows, int generation) throws Exception {
        FileRef made = file(rows, generation, Race.FILE_BITS);
        Files.write(file, bytes(made));
        written.put(file, made.at(new Address.Stored(Address.Kind.BASE, generation, 0)));
    }

    static FileRef file(int[] rows, int generation, int bits) {
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        Arrays.stream(rows).mapToObj(row -> Map.entry(Key.of(HASH, Race.key(row)), row)).sorted(Map.Entry.comparingByKey())
                .forEach(row -> buffer.add(row.getKey(), Race.value(row.getValue(), generation)));
        return buffer.take(bits, false);
    }

    public Runnable stage(List<Path> files) throws Exception {
        List<Arena> mine = new ArrayList<>();
        KeyedFile[] mapped = new KeyedFile[files.size()];
        for (int index = 0; index < mapped.length; index++) {
            try (FileChannel channel = FileChannel.open(files.get(index), StandardOpenOption.DELETE_ON_CLOSE)) {
                mine.add(Arena.ofShared());
                MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), mine.getLast());
                written.get(files.get(index)).verify(bytes);
                mapped[index] = new KeyedFile(bytes);
            }
        }
        arenas.add(mine);
        return () -> {
            base = new OpenLayer(Layer.Kind.BASE, mapped);
            publish();
        };
    }

    public void retire() throws Exception {
        for (Arena arena : arenas.remove()) {
            arena.close();
            Thread.sleep(10);
        }
    }

    public void apply(List<Edit> edits) {
        version++;
        TreeMap<Key, Entry> sorted = new TreeMap<>();
        for (Edit edit : edits) {
            sorted.put(Key.of(HASH, edit.key()), edit.value() == null ? Entry.delete(version) : Entry.put(version, Cells.decode(edit.value())));
        }
        RunBuffer run = new RunBuffer();
        sorted.forEach(run::add);
        runs.add(run.toRun());
        List<Run> due = List.copyOf(Tiers.due(runs, Long.MAX_VALUE));
        if (!due.isEmpty()) {
            List<Fragment> inputs = Run.layers(due).stream().map(layer -> OpenLayer.of(layer, file -> KeyedFile.of(bytes(file))).fragment(Slice.ALL)).toList();
            int first = runs.indexOf(due.getFirst());
            runs.subList(first, first + due.size()).clear();
            runs.add(first, new RunBuffer().addAll(new MergeCursor(inputs, HASH, Slice.ALL), _ -> true).toRun());
        }
        publish();
    }

    void publish() {
        Map<FileRef, KeyedFile> next = new IdentityHashMap<>();
        List<OpenLayer> layers = new ArrayList<>();
        for (Layer layer : Run.layers(runs)) {
            layers.add(OpenLayer.of(layer, file -> next.computeIfAbsent(file, _ -> open.containsKey(file) ? open.get(file) : load(file))));
        }
        layers.add(base);
        open = next;
        view = new TableView(version, SCHEMA, HASH, layers);
    }

    static KeyedFile load(FileRef file) {
        byte[] copy = bytes(file).clone();
        file.verify(MemorySegment.ofArray(copy));
        return KeyedFile.of(copy);
    }

    public long lookup(byte[][] keys, byte[][] values) {
        return lookup(view, keys, values);
    }

    static long lookup(TableView view, byte[][] keys, byte[][] values) {
        Encoder joined = new Encoder();
        int[] ends = new int[keys.length];
        Arrays.setAll(ends, index -> joined.raw(keys[index], 0, keys[index].length).size());
        long start = System.nanoTime();
        Rows rows = view.lookup(new Keys(joined.array(), ends), 64 << 20);
        long nanos = System.nanoTime() - start;
        Arrays.setAll(values, index -> rows.found(index) ? Arrays.copyOfRange(rows.bytes(), rows.start(index), rows.end(index)) : null);
        return nanos;
    }

    public long cacheBytes() {
        return Run.bytes(runs);
    }

    public String smallTables(int count) throws Exception {
        List<FileRef> sent = IntStream.range(0, count).parallel().mapToObj(table -> file(Race.smallRows(table), 1, 0)).toList();
        long heap = Race.liveHeapBytes(), start = System.nanoTime();
        List<TableView> views = sent.stream().map(file -> new TableView(1, SCHEMA, HASH, List.of(new OpenLayer(Layer.Kind.BASE, new KeyedFile[] {load(file)})))).toList();
        double seconds = (System.nanoTime() - start) / 1e9;
        long bytes = Race.liveHeapBytes() - heap;
        double nanos = Race.smallLookups(sent.size(), (table, keys, values) -> lookup(views.get(table), keys, values));
        return "%.2f s, %d MB, %.0f ns a key".formatted(seconds, bytes >> 20, nanos);
    }

    static byte[] bytes(FileRef file) {
        return ((Address.Inline) file.address()).bytes();
    }

    public void close() {}
}
