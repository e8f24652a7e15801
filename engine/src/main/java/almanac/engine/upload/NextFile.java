package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.build.Arrivals;
import almanac.engine.build.Compactor;
import almanac.engine.build.DifferenceBuilder;
import almanac.engine.build.FileBuilder;
import almanac.engine.build.MergeBuilder;
import almanac.engine.build.NextHolders;
import almanac.engine.build.NextShards;
import almanac.engine.build.Repeats;
import almanac.engine.build.RowFileWriter;
import almanac.engine.build.Workshop;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Fold;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.Overlaid;
import almanac.engine.rebase.Replacement;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the file that an upload brings, as its {@link UploadPlan} says. Tasks only. */
final class NextFile {
    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private final Arrivals arrivals;
    private final UploadObjects objects;
    private final Supplier<Table> checkedTable;
    private @Nullable MergeBuilder merge;
    private @Nullable Supplier<Replacement> merging;
    private @Nullable Table builtOn;

    /** {@code checkedTable} gives the table as it is now, and throws if the upload has no chance any more. */
    NextFile(
            Node node,
            Workshop workshop,
            Upload upload,
            Arrivals arrivals,
            UploadObjects objects,
            Supplier<Table> checkedTable) {
        this.node = node;
        this.workshop = workshop;
        this.upload = upload;
        this.arrivals = arrivals;
        this.objects = objects;
        this.checkedTable = checkedTable;
    }

    /** {@code fresh} are the rows of the parts that don't just repeat the previous file's. */
    Replacement of(Schema schema, List<Received> parts, RowSet fresh) {
        boolean endsWithLineBreak =
                parts.stream().noneMatch(part -> part.totals().endsInsideLine());
        return switch (upload.plan()) {
            case UploadPlan.Replace _ ->
                replaced(
                        schema,
                        fresh,
                        Repeats.of(node, parts, checkedTable.get(), arrivals.previous),
                        endsWithLineBreak);
            case UploadPlan.Merge _ -> {
                merging = () -> merged(upload.columns().stored(schema), fresh, endsWithLineBreak);
                yield merging.get();
            }
            case UploadPlan.AsEdits _ -> Replacement.of(schema, List.of(), whole(fresh, endsWithLineBreak));
            case UploadPlan.Restore _ -> throw new IllegalStateException("a restore receives no rows");
        };
    }

    /** Puts the merge's rows into the table's file as that is now. */
    Replacement mergeAgain() {
        return requireNonNull(merging).get();
    }

    /** The table's last file, in place of one that is known to be the same. */
    Replacement sameAs(Table table) {
        builtOn = table;
        return Replacement.of(table.schema(), List.of(), table.base().file()).unchanged();
    }

    /** The table whose file the built one is a difference from. Any will do for one that is whole. */
    Table builtOn() {
        return builtOn != null ? builtOn : checkedTable.get();
    }

    /** As much of the table as a dry run must compare with the file that was built. */
    Table toCompare(Table table) {
        return merge == null ? table : merge.narrowed(table);
    }

    RowFileWriter writer() {
        return new Receiver(node, workshop, upload, objects.writer(), arrivals).writer();
    }

    private Replacement replaced(Schema schema, RowSet fresh, Repeats repeats, boolean endsWithLineBreak) {
        builtOn = checkedTable.get();
        DifferenceBuilder differences = new DifferenceBuilder(node, workshop, upload, arrivals, builtOn);
        Replacement built = differences.build(schema, fresh, repeats, endsWithLineBreak, objects.writer());
        if (built == null) {
            RowSet all = repeats.isEmpty() ? fresh : differences.withRepeated(fresh, repeats, writer());
            built = Replacement.of(schema, upload.columns().renames(checkedTable.get()), whole(all, endsWithLineBreak));
        }
        return built.lacking(repeats.removedByMerges());
    }

    /** The merge that would leave too many differences, or more than the quota allows, stores the file whole, unless a replace is open. */
    private Replacement merged(Schema schema, RowSet rows, boolean endsWithLineBreak) {
        Table table = checkedTable.get();
        upload.checks().check(table, Replacement.of(schema, List.of(), FileLayer.EMPTY));
        builtOn = table;
        objects.suit(table);
        FileLayer previous = table.base().file();
        MergeBuilder builder = new MergeBuilder(node, workshop, upload, table, schema);
        merge = builder;
        Merged merged = node.damage().explaining(upload.table(), () -> builder.build(rows, objects.writer()));

        // The next whole file is judged by how the last whole one ended.
        boolean endsLines = previous.rowsAsSent() == 0 ? endsWithLineBreak : previous.endsWithLineBreak();
        Replacement built = merged.over(previous, schema, endsLines, builder.erasedRowsLeft());
        Run run = built.file().differences().stream().findAny().orElse(Commit.NO_CHANGE);
        boolean fitsQuota = workshop.quotaAllows(upload.table(), previous, run);
        if (!upload.plan().commits()) {
            if (!fitsQuota) {
                checkRoom(likelyWholeBytes(built.fileOver(table)));
            }
            return built;
        }
        if (fitsQuota && run.bytes() <= workshop.roomOver(previous)) {
            return built;
        }
        if (previous.hasRowFiles() && Fold.isRaced(node.catalog(), upload.table())) {
            checkRoom(previous.bytes() + run.bytes());
            return built;
        }
        upload.checks().checkGuards(table, built);
        RowSet all = node.damage().explaining(upload.table(), () -> builder.allRows(built.fileOver(table), writer()));
        return Replacement.of(schema, List.of(), whole(all, endsLines)).from(merged, builder.erasedRowsLeft());
    }

    /** A guess, by its rows, at what a file with differences would take if it were stored whole. */
    private static long likelyWholeBytes(FileLayer file) {
        long storedRows = file.keyed().rows()
                + file.rowSet().rows()
                + file.differences().stream()
                        .mapToLong(run -> run.inserts().rows())
                        .sum();
        return (long) ((double) file.bytes() * file.rows() / Math.max(1, storedRows));
    }

    /** Takes on another version's rows. Its data files are shared; what lies in packs and runs is copied. */
    Replacement borrow(Table source, List<Rename> renames) {
        FileLayer own = source.base().file();
        FileLayer file = own.withDifferences(List.of())
                .map(data -> data.address() instanceof Address.Packed
                        ? data.at(new Address.Inline(node.await(node.files().readOnce(data, ObjectStore.Lane.BULK))))
                        : data)
                .withDifferences(copy(FileLayer.layersOf(own.differences()), source.hash()));
        if (file.hasRowFiles()) {
            index(
                    file.rowSet(),
                    source.snapshot().seed(),
                    !file.sharesRowFilesWith(checkedTable.get().base().file()));
        }
        List<Run> carried = copy(Run.layers(source.snapshot().edits()), source.hash());
        carried.forEach(run -> arrivals.staging.add(run.files()));
        return new Replacement(
                source.schema(),
                renames,
                file,
                null,
                carried,
                copy(Run.layers(source.base().notes()), source.hash()),
                source.base().presumed(),
                null,
                null,
                Overlaid.NONE);
    }

    private List<Run> copy(List<Layer> layers, KeyHash hash) {
        Run merged = Compactor.merge(node, layers, hash, () -> objects.writer(), Compactor.Sieve.ALL);
        return merged.isEmpty() ? List.of() : List.of(merged);
    }

    private FileLayer whole(RowSet rows, boolean endsWithLineBreak) {
        long seed = checkedTable.get().snapshot().seed();
        FileBuilder builder = new FileBuilder(node, upload, seed);
        if (builder.isSmall(rows)) {
            FileLayer file = builder.keyed(rows, endsWithLineBreak, workshop, objects.writer());
            checkRoom(file.bytes());
            return file;
        }
        checkRoom(rows.bytes());
        RowSet saved = FileBuilder.saved(rows, objects.writer());
        if (upload.plan().stages()) {
            saved = saved.inShards(new NextShards(node, upload).of(saved.copyBytes()));
        }
        index(saved, seed, true);
        return builder.indexed(saved, endsWithLineBreak, objects.writer());
    }

    /** The file of a dry run, or one that is saved as edits, goes to no copy. This node opens it itself when it needs it. */
    private void index(RowSet set, long seed, boolean areFilesNew) {
        if (upload.plan().stages()) {
            new NextHolders(node, upload.table()).prepare(set.shards(), set.copyBytes());
            arrivals.staging.index(set, seed, areFilesNew);
        }
    }

    private void checkRoom(long bytes) {
        if (bytes > workshop.quotas().roomFor(upload.table())) {
            throw workshop.quotas().noRoom(upload.table());
        }
    }
}
