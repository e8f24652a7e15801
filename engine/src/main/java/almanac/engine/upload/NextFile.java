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
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.MetMerges;
import almanac.engine.rebase.Overlaid;
import almanac.engine.rebase.Replacement;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.rows.RowSet;
import almanac.format.rule.Notes;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Builds the file that an upload brings, as its {@link UploadPlan} says. Tasks only. */
final class NextFile {
    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private final Arrivals arrivals;
    private final UploadObjects objects;
    private final Supplier<Table> checkedTable;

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

    /** For the table as it is now. A merge's rows go into the present file, and any file gets the columns that were added. */
    BuiltFile of(Contents contents) {
        Table table = checkedTable.get();
        return switch (contents) {
            case Contents.Parts parts -> ofParts(table, parts);
            case Contents.Digest(LastFiles.Known file, Table proven) -> {
                if (table.widenedAt() > proven.widenedAt()) {
                    throw Upload.overtaken();
                }
                Replacement same =
                        Replacement.of(proven.schema(), List.of(), proven.base().file());
                yield BuiltFile.of(same.unchanged(), proven).describedBy(file.skipped(), file);
            }
            case Contents.Version(History.Pinned source, List<String> columns) ->
                BuiltFile.of(
                        new History(node)
                                .explaining(
                                        upload.table(),
                                        source.table().version(),
                                        () -> borrow(table, source.table(), columns)),
                        table);
            case Contents.Nothing _ -> BuiltFile.of(Replacement.of(table.schema(), List.of(), FileLayer.EMPTY), table);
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
                            Replacement.of(sent.schema(), List.of(), whole(sent.fresh(), endsWithLineBreak)), table);
                case UploadPlan.Restore _ -> throw new IllegalStateException("a restore receives no rows");
            };
            boolean isAsSent = built.replacement().schema().equals(sent.schema());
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
        Schema wide = upload.columns().widened(table, schema);
        boolean marksRows = parts.stream().anyMatch(part -> part.repeated() != null);
        Table compared = marksRows ? lastWithColumns(table, schema) : table;
        HeldDifference held = arrivals.heldOf(parts);
        Repeats repeats = held != null ? held.repeats(compared) : Repeats.of(node, parts, compared, arrivals.previous);
        DifferenceBuilder differences = new DifferenceBuilder(node, workshop, upload, arrivals, compared);
        // A file that was opened for comparing may have had fewer columns.
        Replacement built = table.widenedAt() > upload.base()
                ? null
                : differences.build(schema, fresh, repeats, held, endsWithLineBreak, objects.writer());
        if (built == null) {
            RowSet all = repeats.isEmpty() ? fresh : differences.withRepeated(fresh, repeats, writer());
            built = Replacement.of(
                    wide, upload.columns().renames(table), whole(widened(table, all, schema, wide), endsWithLineBreak));
        }
        BuiltFile.Sent sent = new BuiltFile.Sent(
                keys -> repeats.unsentAmong(keys, arrivals.previous, compared),
                keys -> repeats.unrepeatedAmong(keys, arrivals.previous, compared));
        return new BuiltFile(built.lacking(repeats.removedByMerges()), table, sent, null, null);
    }

    /** The table whose rows a file in these columns was compared with. Adding columns writes the row files anew. */
    private Table lastWithColumns(Table table, Schema schema) {
        Table earlier = table;
        while (earlier.widenedAt() > upload.base() && !earlier.schema().equals(schema)) {
            earlier = new History(node).recorded(earlier, earlier.widenedAt() - 1);
            if (earlier == null) {
                earlier = Origin.tableAtBase(node, upload, table);
            }
            if (earlier == null) {
                throw ErrorCode.UPLOAD_CLOSED.because(
                        "Columns were added long after the upload's parts came. Start a new one.");
            }
        }
        return earlier;
    }

    private RowSet widened(Table table, RowSet rows, Schema narrow, Schema wide) {
        return narrow.equals(wide) ? rows : widening(table, narrow, wide).of(rows, writer());
    }

    private Widening widening(Table table, Schema narrow, Schema wide) {
        return new Widening(node, upload.table().tenant(), table.hash(), narrow, wide);
    }

    private BuiltFile merged(Table table, Schema sent, RowSet fresh, boolean endsWithLineBreak) {
        Schema wide = upload.columns().widened(table, sent);
        if (upload.columns().haveRulesMoved(table)) {
            Rechecking.require(
                    node,
                    fresh,
                    sent,
                    upload.columns().stored(sent),
                    upload.columns().rules(table));
        }
        Schema schema = upload.columns().stored(wide);
        List<String> lacking = upload.columns().lacking(table, sent.columns());
        RowSet rows = widened(table, fresh, sent, wide);
        upload.checks().check(table, Replacement.of(schema, List.of(), FileLayer.EMPTY));
        objects.suit(table);
        MergeBuilder builder = new MergeBuilder(node, workshop, upload, table, schema, lacking);
        return new BuiltFile(
                stored(table, schema, builder, rows, endsWithLineBreak), table, BuiltFile.Sent.AS_BUILT, builder, null);
    }

    /** The merge that would leave too many differences, or more than the quota allows, stores the file whole, unless a fold would have to wait too. */
    private Replacement stored(
            Table table, Schema schema, MergeBuilder builder, RowSet rows, boolean endsWithLineBreak) {
        FileLayer previous = table.base().file();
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
        if ((previous.hasRowFiles() && Fold.isRaced(node.catalog(), upload.table()))
                || (!previous.files().isEmpty() && !Fold.hasRoom(node.catalog(), table))) {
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

    /** Takes on another version's rows, with these columns and those that were added since the upload's base. */
    private Replacement borrow(Table table, Table source, List<String> columns) {
        ColumnHistory history = table.lineage().columns();
        if (!history.reaches(source.version())) {
            throw ErrorCode.VERSION_EXPIRED.because("The table no longer knows what became of the columns of version "
                    + source.version() + ". Export that version, and upload it.");
        }
        List<Rename> renames =
                table.exists() ? history.backTo(source.version(), source.schema(), table.schema()) : List.of();
        Schema wide = upload.columns().withAdded(table, renames, source.schema().plus(columns));
        return wide.equals(source.schema()) ? shared(source, renames) : widened(source, renames, wide);
    }

    private Replacement widened(Table source, List<Rename> renames, Schema wide) {
        Widening widening = widening(source, source.schema(), wide);
        FileLayer own = source.base().file();
        int cells = source.schema().cellCount();
        int more = wide.cellCount() - cells;
        FileLayer file;
        if (own.hasRowFiles()) {
            checkRoom(own.bytes());
            RowSet rows = FileBuilder.saved(widening.of(own.rowSet(), writer()), objects.writer())
                    .inShards(own.shards());
            index(rows, source.snapshot().seed(), true);
            file = new FileLayer(
                    FileSet.EMPTY,
                    rows,
                    mapped(FileLayer.layersOf(own.differences()), source, more, widening::of),
                    own.rows(),
                    own.endsWithLineBreak());
        } else {
            file = whole(widening.of(own.layers(), writer()), own.endsWithLineBreak());
        }
        List<Run> carried = mapped(
                Run.layers(source.snapshot().edits()),
                source,
                EntryBytes.growthBytes(more),
                entry -> EntryBytes.widened(entry, cells, more));
        checkRoom(file.bytes() + Run.bytes(carried));
        return restoring(
                source,
                wide,
                renames,
                file.withErasedRows(own.erasedRows()),
                carried,
                mapped(Run.layers(source.base().notes()), source, more, notes -> Notes.widened(notes, more)));
    }

    private List<Run> mapped(List<Layer> layers, Table source, int growthBytes, UnaryOperator<Value> change) {
        Run run = Compactor.map(node, layers, source.hash(), objects::writer, growthBytes, change);
        return run.isEmpty() ? List.of() : List.of(run);
    }

    /** Its data files are shared. What lies in packs and runs is copied. */
    private Replacement shared(Table source, List<Rename> renames) {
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
        return restoring(
                source,
                source.schema(),
                renames,
                file,
                copy(Run.layers(source.snapshot().edits()), source.hash()),
                copy(Run.layers(source.base().notes()), source.hash()));
    }

    private Replacement restoring(
            Table source, Schema schema, List<Rename> renames, FileLayer file, List<Run> carried, List<Run> notes) {
        carried.forEach(run -> arrivals.staging.add(run.files()));
        return new Replacement(
                        schema,
                        renames,
                        file,
                        null,
                        carried,
                        notes,
                        source.base().presumed(),
                        null,
                        null,
                        Overlaid.NONE)
                .with(MetMerges.restoring(standingAt(source)));
    }

    /** Adding columns leaves the table's own. No merge that was opened before a restore can follow it, so no order is needed. */
    private Standing standingAt(Table source) {
        Standing standing = source.standing();
        Run copy = upload.kind() == Upload.Kind.COLUMNS || !standing.meetsFiles()
                ? Commit.NO_CHANGE
                : new MergeStamps(node, source.hash(), standing.after(standing.endedMillis()), ObjectStore.Lane.BULK)
                        .merge(stamp -> stamp.isInFile(standing.endedMillis()), objects::writer);
        return standing.copied(
                copy.isEmpty() ? List.of() : List.of(copy), source.schema().cellCount());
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

    /** A restore and an undo always go on, also if they must write their rows anew. */
    private void checkRoom(long bytes) {
        if (upload.kind() != Upload.Kind.RESTORE
                && upload.kind() != Upload.Kind.UNDO
                && bytes > workshop.quotas().roomFor(upload.table())) {
            throw workshop.quotas().noRoom(upload.table());
        }
    }
}
