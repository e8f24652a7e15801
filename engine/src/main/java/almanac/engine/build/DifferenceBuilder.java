package almanac.engine.build;

import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.Replacement;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a file that has arrived as its {@link Difference} from the previous one, if that is small enough. Tasks only. */
public record DifferenceBuilder(Node node, Workshop workshop, Upload upload, Arrivals arrivals, Table table) {
    private static final Logger LOG = LoggerFactory.getLogger(DifferenceBuilder.class);
    private static final int FILES_AT_ONCE = 16;

    /** Null if the file should be stored whole. */
    public @Nullable Replacement build(
            Schema schema,
            RowSet fresh,
            Repeats repeats,
            @Nullable HeldDifference held,
            boolean endsWithLineBreak,
            ObjectWriter objects) {
        arrivals.likeness.stop();
        FileLayer file = table.base().file();
        long room = workshop.roomOver(file);
        long bytes = Difference.bytes(file, repeats.rows(), fresh);
        if (room == 0 || (repeats.isEmpty() ? !isLikeKeyedFile(schema, fresh) : bytes > room)) {
            if (file.hasRowFiles()) {
                LOG.info("A file of {} is stored whole, since {}", upload.table(), arrivals.likeness.whyWhole());
            }
            return null;
        }
        PreviousFile.Open previous = arrivals.previous.openAsOf(table);
        previous.unnumbered().stop();
        previous.rows().awaitHosts();
        repeats.allowForMerges(node, table, upload.base(), previous.rows());
        LongFunction<Difference.Result> compare = spareBytes -> new Difference(
                        node,
                        previous,
                        repeats,
                        upload.options().duplicates(),
                        new SentAgain(node, upload, table),
                        fresh,
                        held == null ? null : held.takeSorted(),
                        spareBytes)
                .write(table.isCountSure(), objects, saved -> {
                    if (upload.plan().stages()) {
                        arrivals.staging.add(List.of(saved));
                    }
                });
        Difference.Result result = workshop.inTurn(
                upload.table().tenant(),
                bytes,
                () -> node.workspace().sorting(upload.table().tenant(), bytes, compare));

        return (repeats.isEmpty() && result.run().bytes() > room)
                        || !workshop.quotaAllows(upload.table(), file, result.run())
                        || (!result.run().isEmpty() && !workshop.quotas().mayLinger(upload.table()))
                ? null
                : Replacement.ofDifference(
                        table.columns(), result.run(), result.changes(), result.rows(), endsWithLineBreak);
    }

    /**
     * All the rows of a file that is stored whole after all. Those that it repeats come from the file at its base, so that they meet their
     * duplicates as they were sent. Only if that is gone do they come as later merges have left them.
     */
    public RowSet withRepeated(Schema schema, RowSet fresh, Repeats repeats, RowFileWriter writer) {
        Table atBase = table.base().version() <= upload.base() ? null : Origin.tableAtBase(node, upload, table);
        if (atBase != null
                && atBase.base().file().sharesRowFilesWith(table.base().file())) {
            try (NumberedFile previous = NumberedFile.atHolders(node, workshop.local(), upload.table(), atBase)) {
                return withRepeated(schema, fresh, repeats.rows(), previous, writer);
            }
        }
        NumberedFile previous = arrivals.previous.openAsOf(table).rows();
        repeats.allowForMerges(node, table, upload.base(), previous);
        return withRepeated(schema, fresh, repeats.rows(), previous, writer);
    }

    private RowSet withRepeated(
            Schema schema, RowSet fresh, RoaringBitmap repeated, NumberedFile previous, RowFileWriter writer) {
        try (writer) {
            Permits adding = new Permits(node.scheduler(), 1);

            RowSet rows = previous.file().rowSet();
            Packing packing = arrivals.packing(schema, table.hash());
            // A merged row may have cells in columns that were added after the upload's.
            UnaryOperator<byte[]> fitted =
                    table.columns().isPlain() ? null : row -> Cells.resized(row, schema.cellCount());
            Tasks.forEach(node.scheduler(), rows.files().size(), FILES_AT_ONCE, index -> {
                if (repeated.intersects(rows.firstRow(index), rows.firstRow(index + 1))) {
                    node.workspace()
                            .run(
                                    upload.table().tenant(),
                                    2L * rows.files().get(index).length(),
                                    () -> {
                                        // Of a key's several rows, only the first is ever marked as repeated.
                                        RowFile.Frames copied = previous.rewrite(
                                                index, packing, fitted, row -> repeated.contains((int) row), _ -> true);
                                        adding.with(() -> {
                                            writer.add(copied);
                                            return true;
                                        });
                                    });
                }
            });
            return new RowSet(Stream.concat(fresh.files().stream(), writer.finish().stream())
                    .toList());
        }
    }

    /** A keyed file numbers no rows, so a small table is compared once all of it is here. */
    private boolean isLikeKeyedFile(Schema schema, RowSet fresh) {
        FileLayer file = table.base().file();
        long most = 2L * node.sizes().keyedBytes();
        if (file.hasRowFiles()
                || !arrivals.likeness.hasSameColumns(table, schema)
                || fresh.recordBytes() <= node.sizes().inlineBytes()
                || Math.max(fresh.recordBytes(), file.keyed().bytes()) > most) {
            return false;
        }
        FileRef first = fresh.files().getFirst();
        return node.workspace()
                        .with(
                                upload.table().tenant(),
                                2L * first.length(),
                                () -> arrivals.likeness.looksAlike(table, firstFrameOf(first)))
                && arrivals.previous.tryToOpen(table);
    }

    private PackedFrame firstFrameOf(FileRef file) {
        byte[] bytes = node.await(node.files().readOnce(file, ObjectStore.Lane.BULK));
        return node.compute(
                () -> RowFile.unseal(file, bytes, table.hash()).frames().getFirst());
    }
}
