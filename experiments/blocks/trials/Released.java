package almanac.format.block;

import almanac.format.*;
import java.lang.foreign.MemorySegment;
import java.util.*;

/** Release 0.2.0's own classes, from the parser's records on. */
final class Released extends Contender {
    private final RowFile.Packer packer = new RowFile.Packer();
    private final Encoder records = new Encoder();
    private final List<RowFile.Frames> frames = new ArrayList<>();
    private final List<FileRef> files = new ArrayList<>();
    private final List<RowGroups> groups = new ArrayList<>();
    private final List<IndexWriter.Hashes> hashes = new ArrayList<>();
    private final Queue<RowHasher.Scratch> spares = new ArrayDeque<>();
    private final Memory pairs;
    private long rowBytes;
    private TableView view;

    Released(long textBytes) {
        super(textBytes);
        pairs = new Memory(textBytes + (64 << 20));
    }

    @Override
    void add(Chunk chunk) {
        double nanos = 0;
        for (int row = 0; row < chunk.rows(); ) {
            int first = row;
            for (records.clear(); row < chunk.rows() && records.size() < RowFile.FRAME_BYTES; row++) {
                Input.records(chunk, row, row + 1, records);
            }
            int count = row - first;
            nanos += nanos(chunk.rows(), () -> packer.addFrame(records.array(), records.size(), count));
        }
        packing.add(nanos);
        frames.add(packer.take());
        if (frames.stream().mapToInt(RowFile.Frames::recordBytes).sum() > 30 << 20) {
            finish();
        }
    }

    @Override
    void finish() {
        if (frames.isEmpty()) {
            return;
        }
        FileRef inline = RowFile.seal(frames);
        FileRef file = inline.at(new Address.Stored(Address.Kind.BASE, 1, files.size()));
        frames.clear();
        files.add(file);
        storedBytes += file.length();
        arriving.add(nanos(file.rows(), () -> {
            RowHasher hasher = new RowHasher(file, Bench.HASH, spares);
            RowGroups.write(file, inline.inlineBytes(), hasher, memory::write);
            groups.add(new RowGroups(file, memory.take()));
            hashes.add(new IndexWriter.Hashes(hasher.finish(groups.getLast(), pairs::write), pairs.take()));
        }));
        rowBytes = memory.used();
    }

    @Override
    void index() {
        memory.rewind(rowBytes);
        RowSet set = new RowSet(files);
        IndexLayout layout = new IndexLayout(set, groups);
        List<MemorySegment> index = new ArrayList<>();
        for (int file = 0; file < IndexLayout.files(set); file++) {
            new IndexWriter(layout, Bench.HASH, hashes).write(file, memory::write);
            index.add(memory.take());
        }
        view = new TableView(1, new Schema(List.of("key"), 0), Bench.HASH, List.of(), new IndexedRows(set, layout, index));
    }

    @Override
    Rows find(Keys keys) {
        return view.lookup(keys, Integer.MAX_VALUE);
    }
}
