package almanac.format.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.codec.Learner;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** All that a copy has of some rows. Each chunk is a frame, and two make a file. */
public final class Loaded {
    public final KeyHash hash;
    final List<byte[]> local = new ArrayList<>();
    final RowSet set;
    final IndexedRows rows;

    public Loaded(List<List<List<String>>> chunks, long seed, int positionBits) {
        this(chunks, seed, positionBits, Integer.MAX_VALUE);
    }

    Loaded(List<List<List<String>>> chunks, long seed, int positionBits, int indexFiles) {
        hash = new KeyHash(seed);
        RowPacker packer = new Packing(hash, new Learner(0)).packer();
        List<FileRef> files = new ArrayList<>();
        for (int first = 0; first < chunks.size(); first += 2) {
            packer.add(AnyRows.chunk(chunks.get(first)));
            if (first + 1 < chunks.size()) {
                packer.addAll(Records.of(AnyRows.records(chunks.get(first + 1))));
            }
            files.add(RowFile.seal(List.of(packer.take())));
            local.add(files.getLast().inlineBytes());
        }
        set = new RowSet(files);
        OpenRows open = new OpenRows(set, hash, local.stream().map(Source::of).toList());
        IndexLayout layout = new IndexLayout(open, positionBits, indexFiles);
        for (int partition = 0; partition < layout.files(); partition++) {
            local.add(index(open, layout, partition));
        }
        rows = new IndexedRows(
                open,
                layout,
                StripeSet.ALL,
                local.stream().skip(files.size()).map(Source::of).toList());
    }

    private static byte[] index(OpenRows open, IndexLayout layout, int partition) {
        Encoder bytes = new Encoder();
        IndexWriter.write(open, layout, partition, (piece, length) -> bytes.raw(piece, 0, length));
        return bytes.toBytes();
    }

    /** Packs as its first frame is. */
    public Packing packing() {
        return new Packing(hash, Learner.fixedOn(rows.all().frame(0).frame().codec()));
    }

    public TableView view() {
        return new TableView(1, new Schema(List.of("id"), 0), hash, List.of(), rows);
    }

    /** Null for a key that is absent. */
    List<List<String>> lookUp(List<String> keys) {
        Rows found = view().lookup(Keys.of(keys.size(), key -> keys.get(key).getBytes(ISO_8859_1)), Integer.MAX_VALUE);
        return IntStream.range(0, keys.size())
                .mapToObj(key ->
                        found.found(key) ? AnyRows.row(keys.get(key).getBytes(ISO_8859_1), found.stored(key)) : null)
                .toList();
    }

    /** For each key that has several: its first row, its last, whether any differ, and their number. */
    Map<String, List<Object>> duplicates() {
        Map<String, List<Object>> listed = new HashMap<>();
        List<Key> order = new ArrayList<>();
        for (Slice slice : Slice.ALL.split(DuplicateList.sliceBits(set))) {
            for (Records at = Records.of(rows.duplicates(slice)); at.next(); ) {
                Duplicate of = Duplicate.decode(at.value());
                order.add(Key.of(hash, at.key()));
                listed.put(
                        new String(at.key(), ISO_8859_1),
                        List.of(AnyRows.row(at.key(), of.first()), AnyRows.row(at.key(), of.last()), of.differs(), (int)
                                of.count()));
            }
        }
        assertThat(order).isSorted().hasSize(listed.size());
        return listed;
    }
}
