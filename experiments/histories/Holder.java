import almanac.format.bytes.*;
import almanac.format.cells.*;
import almanac.format.cells.Key;
import almanac.format.codec.*;
import almanac.format.keyed.*;
import almanac.format.rows.*;
import almanac.format.rule.*;
import almanac.format.snapshot.*;
import almanac.format.view.*;
import java.lang.management.ManagementFactory;

/**
 * Holder FILE STAGE...: a holder's work for a replace, on one thread, in ns of CPU. The stages are "edits" and "nights".
 * The file is from `bench csv`. Each night changes another 1% of its rows, a tenth of them in their keys.
 */
final KeyHash hash = new KeyHash(42);

final Schema schema = new Schema(List.of("sku", "price", "team"), 0);
final Arena arena = Arena.ofShared();
final int line = 27, head = 15, frameRows = 120_000;
final Map<String, List<Long>> times = new LinkedHashMap<>();
MemorySegment text;
Packing packing = new Packing(hash);

void main(String[] words) throws Exception {
    try (FileChannel file = FileChannel.open(Path.of(words[0]))) {
        text = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
    }
    packing = new Packing(hash, Learner.fixedOn(frame(0, 0).frames().getFirst().frame().codec()));
    List<FileRef> files = frames(0).stream().gather(Gatherers.windowFixed(10)).map(RowFile::seal).toList();
    OpenRows open = new OpenRows(new RowSet(files), hash, files.stream().map(file -> new Source.InMemory(held(file.inlineBytes()))).toList());
    IndexLayout layout = new IndexLayout(open);
    IndexedRows rows = new IndexedRows(open, layout, StripeSet.ALL, IntStream.range(0, layout.files()).parallel().mapToObj(file -> {
        var bytes = new ByteArrayOutputStream();
        IndexWriter.write(open, layout, file, (piece, length) -> bytes.write(piece, 0, length));
        return new Source.InMemory(held(bytes.toByteArray()));
    }).toList());
    if (List.of(words).contains("edits")) edits(rows);
    if (List.of(words).contains("nights")) nights(rows);
    times.forEach((stage, all) -> System.out.println(stage + " " + all));
}

void edits(IndexedRows rows) {
    List<OpenLayer> edits = run(IntStream.range(0, count() / 12).parallel().mapToObj(row -> {
        byte[] price = (100 + row % 900 + ".50").getBytes(), team = ("crew" + (10 + row % 89)).getBytes();
        Entry entry = row % 10 == 0 ? Entry.delete(300, 300, 2) : row % 10 == 1 ? Entry.clear(1, 2).patch(300, Map.of(0, price)) : Entry.put(300, new Row(new byte[][] {price, team}));
        return Map.entry(Key.of(hash, key(0, 12 * row)), entry.encode());
    }));
    Presumptions presumed = new Presumptions(List.of(new Presumptions.Agreement(400, 1)), List.of(400L, 400L));
    for (int round = 0; round < 3; round++) {
        long[] spent = new long[3];
        long keys = 0;
        // As many keys for each frame as a slice of 26M edits has in 300M rows.
        for (Slice slice : Slice.ALL.split(9)) {
            long start = cpu();
            KeyBatch batch = new KeyBatch(11_000);
            Values entries = new Values(11_000, 300_000);
            for (MergeCursor at = MergeCursor.of(edits, hash, slice); at.next(); ) at.copyTo(batch, entries);
            long walked = cpu();
            Rows found = almanac.engine.storage.RowSetHost.find(rows, 42, batch.keys(0, batch.count()), 4 << 20);
            long read = cpu();
            meet(entries, found, new RebaseRule(schema, schema, new Terms(500, Terms.Earlier.STAND, Terms.OnClash.EDIT, 1000, 2), presumed, presumed));
            spent[0] += walked - start;
            spent[1] += read - walked;
            spent[2] += cpu() - read;
            keys += batch.count();
        }
        for (int stage = 0; stage < 3; stage++) note(List.of("walk", "row", "rule").get(stage), spent[stage] / keys);
    }
}

void meet(Values entries, Rows found, RebaseRule rule) {
    ValueAt entry = new ValueAt(), old = new ValueAt(), fresh = new ValueAt(), none = new ValueAt();
    for (int key = 1; key < found.count(); key++) {
        entries.show(key, entry);
        old.moveTo(found, key);
        fresh.moveTo(found, key - 1);
        rule.meet(entry, none, old, fresh, none, none);
    }
}

void nights(IndexedRows rows) {
    List<OpenLayer> layers = new ArrayList<>();
    for (int[] tier : new int[][] {{7, 8}, {6, 7}, {3, 6}, {0, 3}}) {
        layers.addAll(run(IntStream.range(0, count()).filter(row -> turn(row) >= tier[0] && turn(row) < tier[1]).boxed()
                .flatMap(row -> Stream.of(Map.entry(Key.of(hash, key(8, row)), new Value(Layer.Kind.CHANGED, cells(8, row))),
                                Map.entry(Key.of(hash, key(0, row)), new Value(Layer.Kind.REMOVED, new byte[0])))
                        .limit(row % 10 == 0 ? 2 : 1))));
    }
    match("night 1, for 100 rows", 1, new TableView(1, schema, hash, List.of(), rows));
    ninth(new TableView(1, schema, hash, layers, rows));
}

void ninth(TableView view) {
    match("night 9, for 100 rows", 9, view);
}

void match(String stage, int night, TableView view) {
    List<FramePart> parts = frames(night).stream().flatMap(some -> some.frames().stream()).map(frame -> FramePart.of(frame, StripeSet.ALL)).toList();
    for (int round = 0; round < 3; round++) {
        long[] heard = new long[3];
        long start = cpu();
        HiddenRows hidden = new HiddenRows(view.rows(), Long.getLong("room", 1 << 30));
        for (FramePart part : parts) {
            RowMatcher.match(view, hidden, part, new RowMatcher.Matches() {
                public void add(long from, long end) { heard[0] += end - from; }

                public void replace(long row) { heard[1]++; }

                public void keep(int offset) { heard[2]++; }
            });
            if (part == parts.getFirst()) note(stage + ", the first part", 100 * (cpu() - start) / count());
        }
        note(stage + " " + Arrays.toString(heard), 100 * (cpu() - start) / count());
    }
}

List<OpenLayer> run(Stream<Map.Entry<Key, Value>> values) {
    RunBuffer[] parts = Stream.generate(RunBuffer::new).limit(8).toArray(RunBuffer[]::new);
    List<Map.Entry<Key, Value>> all = new ArrayList<>(values.toList());
    all.sort(Map.Entry.comparingByKey());
    all.forEach(each -> parts[KeyHash.partition(each.getKey().hash(), 3)].add(each.getKey(), each.getValue()));
    return FileLayer.layersOf(List.of(RunBuffer.toRun(Stream.of(parts).map(part -> part.take(3)).toList()))).stream()
            .map(layer -> OpenLayer.of(layer, file -> new KeyedFile(held(file.inlineBytes())))).toList();
}

List<RowFile.Frames> frames(int night) {
    return IntStream.range(0, count() / frameRows).parallel().mapToObj(number -> frame(night, number)).toList();
}

RowFile.Frames frame(int night, int number) {
    RowPacker packer = packing.packer();
    for (int row = number * frameRows; row < (number + 1) * frameRows; row++) packer.add(key(night, row), cells(night, row));
    return packer.take();
}

int turn(int row) {
    return (int) (hash.ofShort(row, 0, 4) >>> 33) % 100;
}

byte[] key(int night, int row) {
    byte[] key = text.asSlice(at(row), 12).toArray(ValueLayout.JAVA_BYTE);
    if (row % 10 == 0 && turn(row) < night) key = ("" + (999_000_000_000L + row)).getBytes();
    return key;
}

byte[] cells(int night, int row) {
    byte[] cells = text.asSlice(at(row) + 12, 14).toArray(ValueLayout.JAVA_BYTE);
    cells[0] = cells[7] = 6;
    if (turn(row) < night) cells[6] ^= 1;
    return cells;
}

long at(int row) {
    return head + (long) line * row;
}

int count() {
    return Integer.getInteger("rows", (int) (text.byteSize() / line));
}

MemorySegment held(byte[] bytes) {
    return arena.allocate(bytes.length, 4096).copyFrom(MemorySegment.ofArray(bytes));
}

void note(String stage, long nanos) {
    times.computeIfAbsent(stage, _ -> new ArrayList<>()).add(nanos);
}

long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
}
