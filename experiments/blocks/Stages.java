import almanac.engine.admit.Leases;
import almanac.engine.core.*;
import almanac.engine.port.*;
import almanac.format.cells.*;
import almanac.format.codec.Chunk;
import almanac.format.keyed.FileRef;
import almanac.format.rows.*;
import almanac.format.view.*;
import almanac.readers.parse.ParallelRowParser;
import java.lang.management.ManagementFactory;

/** Stages FILE...: the product's own classes on one thread, from a CSV file to lookups. Times are medians, in ns of CPU a row. */
final KeyHash hash = new KeyHash(42);

final Map<String, List<Double>> times = new LinkedHashMap<>();

void main(String[] files) throws Exception {
    for (String file : files) {
        times.clear();
        try (Arena arena = Arena.ofShared()) {
            run(Path.of(file), arena);
        }
    }
}

void run(Path path, Arena arena) throws Exception {
    byte[] text = Files.readAllBytes(path);
    List<FileRef> files = new ArrayList<>();
    for (int run = 0; run < Integer.getInteger("packs", 3); run++) {
        files.clear();
        read(text, "pack", (packer, chunk) -> packer.add(chunk)).stream()
                .gather(Gatherers.windowFixed(10))
                .forEach(frames -> files.add(RowFile.seal(frames)));
    }
    RowSet set = new RowSet(files);
    OpenRows open = new OpenRows(set, hash, files.stream().map(file -> held(arena, file.inlineBytes())).toList());
    IndexLayout layout = new IndexLayout(open);
    List<Source> index = new ArrayList<>();
    for (int partition = 0; partition < layout.files(); partition++) {
        int number = partition;
        var bytes = new ByteArrayOutputStream();
        IndexWriter.write(open, layout, number, (piece, length) -> bytes.write(piece, 0, length));
        index.add(held(arena, bytes.toByteArray()));
        for (int run = 0; run < Integer.getInteger("indexes", 4); run++) {
            time("index", set.rows() / layout.files(), () -> IndexWriter.write(open, layout, number, (_, _) -> {}));
        }
    }
    TableView view = new TableView(1, new Schema(List.of("k"), 0), hash, List.of(), new IndexedRows(open, layout, StripeSet.ALL, index));
    List<byte[]> keys = open.keysOf(new SplittableRandom(1).longs(200_000, 0, set.rows()).toArray());
    lookUp("batch", view, keys, 100);
    lookUp("absent", view, keys.stream().map(key -> Arrays.copyOf(key, key.length + 1)).toList(), 100);
    lookUp("single", view, keys, 1);
    RowMatcher.Matches none = new RowMatcher.Matches() {
        public void add(long first, long end) {}

        public void replace(long row) {}

        public void keep(int offset) { throw new AssertionError("a row came back changed"); }
    };
    for (int run = 0; run < Integer.getInteger("matches", 2); run++) {
        HiddenRows hidden = new HiddenRows(view.rows(), 1 << 30);
        long began = System.nanoTime();
        for (FileRef file : files)
            for (PackedFrame frame : RowFile.unseal(file, file.inlineBytes(), hash).frames())
                RowMatcher.match(view, hidden, FramePart.of(frame, StripeSet.ALL), none);
        times.computeIfAbsent("match", _ -> new ArrayList<>()).add((double) (System.nanoTime() - began) / set.rows());
    }
    double rows = set.rows(), stored = files.stream().mapToLong(FileRef::length).sum();
    System.out.printf("%-12s B: text %5.1f stored %5.1f copy %5.1f | ns:", path.getFileName(), text.length / rows,
            stored / rows, (stored + (double) layout.fileBytes() * layout.files()) / rows);
    times.forEach((stage, all) -> System.out.printf(" %s %4.0f", stage, all.stream().sorted().toList().get(all.size() / 2)));
    System.out.println();
}

List<RowFile.Frames> read(byte[] text, String stage, BiConsumer<RowPacker, Chunk> work) {
    ByteBuffer rest = ByteBuffer.wrap(text);
    Body body = () -> {
        byte[] piece = new byte[Math.min(rest.remaining(), 1 << 20)];
        rest.get(piece);
        return CompletableFuture.completedFuture(piece);
    };
    var dialect = new RowParser.Dialect(new Encoding(Encoding.Compression.NONE, null), null, CsvLayout.UNSTATED, false);
    Packing packing = new Packing(hash);
    long memory = Long.getLong("memory", 64) << 20;
    try (var parser = new ParallelRowParser(1, _ -> Thread.ofPlatform().daemon().factory(), memory, 0, new Leases(0, 0), null);
            var source = parser.open(body, dialect, 1, Long.MAX_VALUE).join()) {
        var reading = source.read(new Schema(source.header(), 0), () -> new RowParser.Handler<RowFile.Frames>() {
            final RowPacker packer = packing.packer();
            long start = cpu();

            public void accept(Chunk chunk) {
                note("parse", chunk.rows(), start);
                time(stage, chunk.rows(), () -> work.accept(packer, chunk));
                start = cpu();
            }

            public RowFile.Frames finish() {
                return packer.take();
            }
        });
        return Stream.generate(() -> reading.next().join()).takeWhile(Optional::isPresent).map(chunk -> chunk.get().value()).toList();
    }
}

void lookUp(String stage, TableView view, List<byte[]> keys, int atOnce) {
    List<Keys> batches = keys.stream().gather(Gatherers.windowFixed(atOnce)).map(some -> Keys.of(some.size(), some::get)).toList();
    for (int run = 0; run < Integer.getInteger("lookups", 7); run++) {
        time(stage, keys.size(), () -> batches.forEach(batch -> view.lookup(batch, Integer.MAX_VALUE)));
    }
}

Source held(Arena arena, byte[] bytes) {
    return new Source.InMemory(arena.allocate(bytes.length, 4096).copyFrom(MemorySegment.ofArray(bytes)));
}

void time(String stage, long rows, Runnable work) {
    long start = cpu();
    work.run();
    note(stage, rows, start);
}

void note(String stage, long rows, long start) {
    times.computeIfAbsent(stage, _ -> new ArrayList<>()).add((double) (cpu() - start) / rows);
}

long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
}
