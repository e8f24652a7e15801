package almanac.engine.upload;

import almanac.engine.build.Arrivals;
import almanac.engine.build.Compactor;
import almanac.engine.build.DifferenceBuilder;
import almanac.engine.build.DuplicateLines;
import almanac.engine.build.FileBuilder;
import almanac.engine.build.HeldDifference;
import almanac.engine.build.MergeBuilder;
import almanac.engine.build.NextHolders;
import almanac.engine.build.NextShards;
import almanac.engine.build.Repeats;
import almanac.engine.build.RowFileWriter;
import almanac.engine.build.Workshop;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.History;
import almanac.engine.history.MergeStamps;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Fold;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.MetMerges;
import almanac.engine.rebase.Overlaid;
import almanac.engine.rebase.Replacement;
import almanac.format.bytes.Address;
import almanac.format.cells.Columns;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Schema;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.Supplier;

/** Builds the file that an upload brings, as its {@link UploadPlan} says. Tasks only. */
final class NextFile {
    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private final Arrivals arrivals;
    private final UploadObjects objects;
    private final Supplier<Table> checkedTable;

    /** A {@link HeldDifference} gives its rows only once. */
    private boolean isHeldUsed;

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

    /** For the table as it is now. A merge's rows go into the present file, and any file follows the changes of columns. */
    BuiltFile of(Contents contents) {
        Table table = checkedTable.get();
        return switch (contents) {
            case Contents.Parts parts -> ofParts(table, parts);
            case Contents.Digest(LastFiles.Known file, Table proven) -> {
                if (table.hasOtherColumnsThan(proven)) {
                    throw Upload.overtaken();
                }
                Replacement same =
                        Replacement.of(proven.columns(), proven.base().file());
                yield BuiltFile.of(same.unchanged(), proven).describedBy(file.skipped(), file);
            }
            case Contents.Version(History.Pinned source) ->
                BuiltFile.of(
                        new History(node)
                                .explaining(
                                        upload.table(),
                                        source.table().version(),
                                        () -> shared(
                                                source.table(),
                                                upload.columns().afterRestoring(table, source.table()))),
                        table);
            case Contents.Nothing _ ->
                BuiltFile.of(Replacement.of(table.columns().plain(), FileLayer.EMPTY), table);
        };
    }

    private BuiltFile ofParts(Table table, Contents.Parts sent) {
        List<Received> parts = sent.parts();
        boolean endsWithLineBreak =
                parts.stream().noneMatch(part -> part.totals().endsInsideLine());
        try {
            BuiltFile built = switch (upload.plan()) {
                case UploadPlan.Replace _ -> replaced(table, sent.schema(), parts, sent.fresh(), endsWithLineBreak);
                case UploadPlan.Merge _ -> merged(table, sent.schema(), sent.fresh(), endsWithLineBreak);
                case UploadPlan.AsEdits _ ->
                    BuiltFile.of(
                            Replacement.of(Columns.of(sent.schema()), whole(sent.fresh(), endsWithLineBreak)), table);
                case UploadPlan.Restore _ -> throw new IllegalStateException("a restore receives no rows");
            };
            boolean isAsSent = built.replacement().columns().isPlain()
                    && built.replacement().schema().equals(sent.schema());
            return built.describedBy(
                    RowParser.Totals.skippedIn(
                            parts.stream().map(Received::totals).toList()),
                    isAsSent ? new LastFiles(node).describe(upload, parts) : null);
        } catch (AlmanacException e) {
            throw e.code() == ErrorCode.DUPLICATE_KEY ? DuplicateLines.locate(node, e, parts) : e;
        }
    }

    RowFileWriter writer() {
        return new Receiver(node, workshop, upload, objects.writer(), arrivals).writer();
    }

    private BuiltFile replaced(
            Table table, Schema schema, List<Received> parts, RowSet fresh, boolean endsWithLineBreak) {
        Columns columns = upload.columns().afterReplace(table, schema);
        HeldDifference held = arrivals.heldOf(parts);
        Repeats repeats = held != null ? held.repeats(table) : Repeats.of(node, parts, table, arrivals.previous);
        DifferenceBuilder differences = new DifferenceBuilder(node, workshop, upload, arrivals, table);
        Replacement built = columns.isPlain() && columns.equals(table.base().columns()) && !isHeldUsed
                ? differences.build(schema, fresh, repeats, held, endsWithLineBreak, objects.writer())
                : null;
        isHeldUsed = held != null;
        if (built == null) {
            RowSet all = repeats.isEmpty() ? fresh : differences.withRepeated(schema, fresh, repeats, writer());
            built = Replacement.of(columns, whole(all, endsWithLineBreak));
        }
        BuiltFile.Sent sent = new BuiltFile.Sent(
                keys -> repeats.unsentAmong(keys, arrivals.previous, table),
                keys -> repeats.unrepeatedAmong(keys, arrivals.previous, table));
        return new BuiltFile(built.lacking(repeats.removedByMerges()), table, sent, null, null);
    }

    private BuiltFile merged(Table table, Schema sent, RowSet rows, boolean endsWithLineBreak) {
        MergeBuilder builder =
                new MergeBuilder(node, workshop, upload, table, upload.columns().asRead(table, sent));
        objects.suit(table);
        return new BuiltFile(
                stored(table, builder, rows, endsWithLineBreak), table, BuiltFile.Sent.AS_BUILT, builder, null);
    }

    /** The merge that would leave too many differences, or more than the quota allows, stores the file whole, unless a fold would have to wait too. */
    private Replacement stored(Table table, MergeBuilder builder, RowSet rows, boolean endsWithLineBreak) {
        FileLayer previous = table.base().file();
        Merged merged = node.damage().explaining(upload.table(), () -> builder.build(rows, objects.writer()));

        // The next whole file is judged by how the last whole one ended.
        boolean endsLines = previous.rowsAsSent() == 0 ? endsWithLineBreak : previous.endsWithLineBreak();
        Replacement built = merged.over(previous, builder.columns(), endsLines, builder.erasedRowsLeft());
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
        if ((previous.hasRowFiles() && Fold.isRaced(node.catalog(), upload.table()))
                || (!previous.files().isEmpty() && !workshop.mayRewrite(node.catalog(), upload.table(), table))) {
            checkRoom(previous.bytes() + run.bytes());
            return built;
        }
        upload.checks().checkGuards(table, built);
        RowSet all = node.damage().explaining(upload.table(), () -> builder.allRows(built.fileOver(table), writer()));
        return Replacement.of(builder.columns(), whole(all, endsLines)).from(merged, builder.erasedRowsLeft());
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

    /** Takes on another version's rows. Its data files are shared, and what lies in packs and runs is copied. */
    private Replacement shared(Table source, Columns columns) {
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
        List<Run> notes = copy(Run.layers(source.base().notes()), source.hash());
        carried.forEach(run -> arrivals.staging.add(run.files()));
        return new Replacement(
                        columns, file, null, carried, notes, source.base().presumed(), null, null, Overlaid.NONE)
                .with(MetMerges.restoring(standingAt(source)));
    }

    /**  No merge that was opened before a restore can follow it, so no order is needed. */
    private Standing standingAt(Table source) {
        Standing standing = source.standing();
        Run copy = !standing.meetsFiles()
                ? Commit.NO_CHANGE
                : MergeStamps.inFile(node, source.hash(), standing, ObjectStore.Lane.BULK)
                        .merge(stamp -> stamp.isInFile(standing.endedMillis()), objects::writer);
        return standing.with(copy.isEmpty() ? List.of() : List.of(copy));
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
    void index(RowSet set, long seed, boolean areFilesNew) {
        if (upload.plan().stages()) {
            new NextHolders(node, upload.table()).prepare(set.shards(), set.copyBytes());
            arrivals.staging.index(set, seed, areFilesNew);
        }
    }

    /** A restore and an undo always go on. */
    private void checkRoom(long bytes) {
        if (upload.kind() != Upload.Kind.RESTORE
                && upload.kind() != Upload.Kind.UNDO
                && bytes > workshop.quotas().roomFor(upload.table())) {
            throw workshop.quotas().noRoom(upload.table());
        }
    }
}
