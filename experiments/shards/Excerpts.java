import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.cells.*;
import almanac.format.keyed.FileRef;
import almanac.format.rows.*;
import almanac.format.view.TableView;
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.Consumer;

/** What a holder fetches and keeps of a file, and its CPU time to index and to look up, beside a whole copy's. Arguments: rows, rows of a frame, digits or hosts. */
public class Excerpts {
    static final KeyHash HASH = new KeyHash(1);
    static boolean hosts;

    public static void main(String[] args) {
        int rows = Integer.parseInt(args[0]), frameRows = Integer.parseInt(args[1]);
        hosts = args[2].equals("hosts");
        RowPacker packer = new Packing(HASH).packer();
        List<FileRef> files = new ArrayList<>();
        for (int row = 1; row <= rows; row++) {
            packer.add(key(row), Cells.encode(List.of(Integer.toString(100_000 + row * 31 % 900_000), "team" + row % 97)));
            if (row % frameRows == 0) packer.endFrame();
            if (row % 1_200_000 == 0 || row == rows) files.add(RowFile.seal(List.of(packer.take())));
        }
        RowSet whole = new RowSet(files);
        long stored = files.stream().mapToLong(FileRef::length).sum();
        for (int round = 0; round < 3; round++) {
            run(whole, StripeSet.ALL, stored);
            run(whole.inShards(8), StripeSet.ofShards(List.of(2, 3, 4, 5), 8), stored);
            run(whole.inShards(32), StripeSet.ofShards(List.of(3, 4, 14, 15, 27), 32), stored);
        }
    }

    static void run(RowSet set, StripeSet stripes, long stored) {
        try (Arena arena = Arena.ofConfined()) {
            long[] fetched = {0, 0};
            long kept = 0, start = cpu();
            List<Source> sources = new ArrayList<>();
            for (FileRef file : set.files()) {
                Source bytes = stripes.isAll()
                        ? written(arena, out -> out.write(file.inlineBytes(), file.length()))
                        : written(arena, new ExcerptWriter(file, stripes, all -> all.stream().map(each -> {
                            fetched[0] += each.length();
                            fetched[1]++;
                            return Arrays.copyOfRange(file.inlineBytes(), each.start(), each.end());
                        }).toList(), 32 << 10, null).fetchRows()::write);
                kept += bytes.size();
                sources.add(stripes.isAll() ? bytes : new Excerpt(file, bytes));
            }
            long cut = cpu();
            OpenRows open = new OpenRows(set, HASH, sources);
            IndexLayout layout = new IndexLayout(open);
            IndexedRows indexed = new IndexedRows(open, layout, stripes, stripes.shards(layout.files()).stream()
                    .map(partition -> written(arena, out -> IndexWriter.write(open, layout, partition, out))).toList());
            long done = cpu(), held = stripes.partOf(set.rows());
            TableView view = new TableView(1, new Schema(List.of("id", "a", "b"), 0), HASH, List.of(), indexed);
            List<byte[]> keys = new SplittableRandom(start).ints(1, (int) set.rows()).mapToObj(Excerpts::key)
                    .filter(key -> stripes.holds(HASH.of(key))).limit(1_000_000).toList();
            List<Keys> batches = new ArrayList<>();
            for (int first = 0; first < keys.size(); first += 100) batches.add(Keys.of(100, keys.subList(first, first + 100)::get));
            long asked = cpu();
            for (Keys batch : batches) {
                Rows found = view.lookup(batch, Integer.MAX_VALUE);
                for (int index = 0; index < 100; index++) if (!found.found(index)) throw new AssertionError();
            }
            System.out.printf("%5.1f%% of stripes: fetched %5.1f%% in %d gets a file, kept %5.1f%%; ns a held row: copy %d, index %d; lookup %d%n",
                    stripes.count() / 2.56, 100.0 * fetched[0] / stored, fetched[1] / set.files().size(), 100.0 * kept / stored,
                    (cut - start) / held, (done - cut) / held, (cpu() - asked) / keys.size());
        }
    }

    static Source written(Arena arena, Consumer<Output> content) {
        Encoder bytes = new Encoder();
        content.accept((piece, length) -> bytes.raw(piece, 0, length));
        return new Source.InMemory(arena.allocate(bytes.size(), 4096).copyFrom(MemorySegment.ofArray(bytes.array()).asSlice(0, bytes.size())));
    }

    static byte[] key(int row) {
        return (hosts ? "host-" + row * 7919L % 1_000_000_007 + ".zone" + row % 1000 + ".example.com" : Long.toString(100_000_000_000L + row * 7919L)).getBytes();
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
