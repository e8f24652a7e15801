package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.rewrite.Replacement;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.ObjectWriter;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.format.FileLayer;
import almanac.format.FileRef;
import almanac.format.IndexedRows;
import almanac.format.Overlay;
import almanac.format.RecordBatch;
import almanac.format.RowFile;
import almanac.format.RowSet;
import almanac.format.Schema;
import almanac.format.Table;
import almanac.format.TableView;
import almanac.format.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Stores a file that has arrived as its {@link Difference} from the previous one, if that is small enough. Tasks only. */
record DifferenceBuilder(Node node, Workshop workshop, Upload upload, Likeness likeness, Table table) {
    private static final int FILES_AT_ONCE = 16;
    private static final int PIECE_BYTES = 1 << 20;

    /** Null if the file should be stored whole. */
    @Nullable
    Replacement build(Schema schema, RowSet fresh, Repeats repeats, boolean endsWithLineBreak, ObjectWriter objects) {
        likeness.stop();
        FileLayer file = table.base().file();
        long room = likeness.roomOver(file);
        long bytes = Difference.bytes(file, repeats.rows(), fresh);
        if (room == 0 || (repeats.isEmpty() ? !isLikeKeyedFile(schema, fresh) : bytes > room)) {
            return null;
        }
        Difference.Result result =
                withPrevious(previous -> (bytes <= node.sizes().keyedBytes() ? workshop.sorts() : workshop.largeSorts())
                        .with(() -> new Difference(
                                        node,
                                        previous,
                                        likeness.openedFile(),
                                        repeats.rows(),
                                        upload.options().duplicates(),
                                        bytes)
                                .with(fresh, objects)));
        long rows = file.rows() + result.changes().added() - result.changes().removed();
        return repeats.isEmpty() && result.run().bytes() > room
                ? null
                : Replacement.ofDifference(schema, result.run(), result.changes(), rows, endsWithLineBreak);
    }

    /** All the rows of a file that is stored whole after all. */
    RowSet withRepeated(RowSet fresh, Repeats repeats, RowFileWriter writer) {
        try (writer) {
            Permits adding = new Permits(node.scheduler(), 1);
            int files = table.base().file().rowSet().files().size();
            return withPrevious(previous -> {
                Tasks.forEach(node.scheduler(), files, FILES_AT_ONCE, index -> {
                    List<RowFile.Frames> copied =
                            previous.compute(() -> copyRepeated(previous.view(), repeats.rows(), index));
                    adding.with(() -> {
                        copied.forEach(writer::add);
                        return true;
                    });
                });
                return new RowSet(Stream.concat(fresh.files().stream(), writer.finish().stream())
                        .toList());
            });
        }
    }

    /** A keyed file numbers no rows, so a small table is compared once all of it is here. */
    private boolean isLikeKeyedFile(Schema schema, RowSet fresh) {
        FileLayer file = table.base().file();
        long most = 2L * node.sizes().keyedBytes();
        if (!file.rowSet().isEmpty()
                || !likeness.hasSameColumns(table, schema)
                || fresh.recordBytes() <= node.sizes().inlineBytes()
                || Math.max(fresh.recordBytes(), file.keyed().bytes()) > most) {
            return false;
        }
        FileRef first = fresh.files().getFirst();
        byte[] packed = node.await(node.files().readOnce(first, ObjectStore.Lane.BULK));
        return likeness.looksAlike(table, packed, RowFile.HEADER_BYTES) && likeness.tryToOpen(table);
    }

    private <T> T withPrevious(Function<LocalTables.Local, T> work) {
        return work.apply(node.damage().explaining(upload.table(), () -> likeness.open(table)));
    }

    private static List<RowFile.Frames> copyRepeated(TableView previous, RoaringBitmap repeated, int number) {
        IndexedRows rows = requireNonNull(previous.rows());
        long[] row = {rows.firstRow(number)};
        List<RowFile.Frames> pieces = new ArrayList<>();
        RowFile.Packer packer = new RowFile.Packer();
        if (repeated.intersects(row[0], rows.firstRow(number + 1))) {
            rows.file(number).forEachBatch(records -> {
                RecordBatch batch = RecordBatch.of(records, previous.hash());
                Value[] differences = Overlay.newest(previous.layers(), batch.hashes(), batch::key);
                for (int index = 0; index < batch.count(); index++) {
                    if (!repeated.contains((int) row[0]++)) {
                        continue;
                    }
                    if (differences[index] == null) {
                        packer.add(batch.bytes(), batch.starts()[index], batch.starts()[index + 1]);
                    } else {
                        packer.add(batch.key(index), differences[index].bytes());
                    }
                    if (packer.recordBytes() >= PIECE_BYTES) {
                        pieces.add(packer.take());
                    }
                }
            });
        }
        pieces.add(packer.take());
        return pieces;
    }
}
