package almanac.engine.rebase;

import almanac.engine.storage.RowSetHost;
import almanac.format.cells.*;
import almanac.format.codec.*;
import almanac.format.keyed.*;
import almanac.format.rows.*;
import almanac.format.rule.*;
import almanac.format.snapshot.*;
import java.io.*;
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** A holder's round over a table's held edits, on one thread. See InTurn.java. */
public class OneHolder implements IntFunction<long[]> {
    static final int ROWS = 9_600_000, FRAME = 3_840, LINE = 27, HEAD = 15, BITS = 4;
    final KeyHash hash = new KeyHash(42);
    final Columns columns = Columns.of(new Schema(List.of("sku", "price", "team"), 0));
    final Arena arena = Arena.ofShared();
    final MemorySegment[] text = new MemorySegment[2];
    final IndexedRows[] files = new IndexedRows[2];
    final List<OpenLayer> edits;
    final RunBuffer.Partition[] notes = new RunBuffer.Partition[1 << BITS];
    final boolean isFused = Arrays.stream(Batch.class.getDeclaredMethods()).anyMatch(method -> method.getName().equals("inOld"));
    final Presumptions clashes = Presumptions.NONE.withClashesThrough(List.of(500L, 500L));

    public OneHolder(String folder) throws Exception {
        for (int night = 0; night < 2; night++) {
            try (FileChannel file = FileChannel.open(Path.of(folder, night + ".csv"))) {
                text[night] = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            }
            files[night] = indexed(text[night]);
        }
        List<Map.Entry<Key, Value>> all = new ArrayList<>(IntStream.range(0, ROWS / 12).parallel().mapToObj(row -> {
            byte[] price = (100 + row % 900 + ".50").getBytes(), team = ("crew" + (10 + row % 89)).getBytes();
            Entry entry = row % 10 == 0 ? Entry.delete(300, 300, 2) : row % 10 == 1 ? Entry.clear(1, 2).patch(300, Map.of(0, price)) : Entry.put(300, new Row(new byte[][] {price, team}));
            return Map.entry(Key.of(hash, bytes(text[0], 12 * row, 0, 12)), entry.encode());
        }).toList());
        all.sort(Map.Entry.comparingByKey());
        RunBuffer older = new RunBuffer(), newer = new RunBuffer();
        all.forEach(each -> (each.getKey().hash() % 3 == 0 ? newer : older).add(each.getKey(), each.getValue()));
        edits = Run.layers(List.of(older.toRun(), newer.toRun())).stream().map(layer -> OpenLayer.of(layer, file -> new KeyedFile(held(file.inlineBytes())))).toList();
    }

    /** Of a first replace if the number is even, else of the next. Returns the keys, the ns of the walk and of the rest, the bytes allocated, and a digest. */
    @Override
    public long[] apply(int number) {
        int night = number % 2;
        Terms terms = new Terms(500 + night, Terms.Earlier.STAND, Terms.OnClash.EDIT, 1_000_000, 2 + night, 1);
        Presumptions before = night == 0 ? Presumptions.NONE : clashes.agreeingThrough(500, new Terms(500, Terms.Earlier.STAND, Terms.OnClash.EDIT, 1_000_000, 2, 1));
        Base base = new Base(1, 1, new Base.Live(columns, FileLayer.EMPTY, List.of(), before, 1), List.of(), 1);
        Snapshot none = Snapshot.none(42);
        Table table = new Table(none.replace(null, none.commit(), base.encode(), List.of()), base);
        Rebased soFar = Rebased.nothing(terms, true).planned(true, night == 0 ? clashes : before);
        Slice slice = new Slice(BITS, number / 2 % (1 << BITS));
        var threads = ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
        long start = threads.getCurrentThreadCpuTime(), allocated = threads.getCurrentThreadAllocatedBytes();
        int likely = ROWS / 12 >> BITS;
        KeyBatch keys = new KeyBatch(likely + likely / 16);
        Values entries = new Values(likely + likely / 16, likely * 22), known = new Values(), nothing = new Values();
        for (MergeCursor at = MergeCursor.of(edits, hash, slice); at.next(); ) at.copyTo(keys, entries);
        if (night == 1) {
            Values stored = new Values();
            byte[] records = KeyedFile.of(notes[slice.index()].inserts().inlineBytes()).records(slice.firstHash(), slice.lastHash());
            stored.findIn(new MergeCursor(List.of(new Fragment(Layer.Kind.INSERTS, records)), hash, slice), keys, 0, keys.count());
            known.addAll(stored);
        }
        long walked = threads.getCurrentThreadCpuTime();
        Batch batch = new Batch(keys, new Batch.Found(entries, nothing, known, nothing, nothing, nothing, nothing, nothing, nothing), false, null);
        Meetings meetings = new Meetings(table, Replacement.of(columns, FileLayer.EMPTY), soFar, new Listing(soFar.report(), 2 << 20, new Slice(9, 1)), Round.Mode.MEET);
        if (isFused) {
            fused(files[night], files[1 - night], batch, meetings);
        } else {
            Keys asked = keys.keys(0, keys.count());
            batch.unhiddenInOld(keys.count());
            batch.extend(keys.count(), RowSetHost.find(files[night], 42, asked, 4 << 20), RowSetHost.find(files[1 - night], 42, asked, 4 << 20));
            meetings.hold(batch);
        }
        RunBuffer.Partition written = meetings.notes.take(BITS);
        notes[slice.index()] = night == 0 ? written : notes[slice.index()];
        return new long[] {keys.count(), walked - start, threads.getCurrentThreadCpuTime() - walked, threads.getCurrentThreadAllocatedBytes() - allocated,
            Arrays.hashCode(written.inserts().inlineBytes()) + meetings.counts().hashCode()};
    }

    void fused(IndexedRows old, IndexedRows fresh, Batch batch, Meetings meetings) {
        try {
            var feed = Batches.class.getDeclaredMethod("feedFrom", IndexedRows.class, IndexedRows.class, Batch.class, Predicate.class);
            feed.setAccessible(true);
            feed.invoke(null, old, fresh, batch, (Predicate<Batch>) ready -> meetings.hold(ready) >= 0);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    IndexedRows indexed(MemorySegment text) {
        Packing packing = new Packing(hash, Learner.fixedOn(frame(new Packing(hash), text, 0).frames().getFirst().frame().codec()));
        List<FileRef> sealed = IntStream.range(0, ROWS / FRAME).parallel().mapToObj(number -> frame(packing, text, number)).toList().stream()
                .gather(Gatherers.windowFixed(25)).map(RowFile::seal).toList();
        OpenRows open = new OpenRows(new RowSet(sealed), hash, sealed.stream().map(file -> new Source.InMemory(held(file.inlineBytes()))).toList());
        IndexLayout layout = new IndexLayout(open);
        return new IndexedRows(open, layout, StripeSet.ALL, IntStream.range(0, layout.files()).parallel().mapToObj(file -> {
            var bytes = new ByteArrayOutputStream();
            IndexWriter.write(open, layout, file, (piece, length) -> bytes.write(piece, 0, length));
            return new Source.InMemory(held(bytes.toByteArray()));
        }).toList());
    }

    RowFile.Frames frame(Packing packing, MemorySegment text, int number) {
        RowPacker packer = packing.packer();
        for (int row = number * FRAME; row < (number + 1) * FRAME; row++) {
            byte[] cells = bytes(text, row, 12, 14);
            cells[0] = cells[7] = 6;
            packer.add(bytes(text, row, 0, 12), cells);
        }
        return packer.take();
    }

    byte[] bytes(MemorySegment text, int row, int from, int length) {
        return text.asSlice(HEAD + (long) LINE * row + from, length).toArray(ValueLayout.JAVA_BYTE);
    }

    MemorySegment held(byte[] bytes) {
        return arena.allocate(bytes.length, 4096).copyFrom(MemorySegment.ofArray(bytes));
    }
}
