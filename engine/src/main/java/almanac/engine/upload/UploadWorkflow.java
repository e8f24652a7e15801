package almanac.engine.upload;

import almanac.engine.admit.Charge;
import almanac.engine.admit.OpenAttempt;
import almanac.engine.build.Arrivals;
import almanac.engine.build.HeadStart;
import almanac.engine.build.NextShards;
import almanac.engine.build.RowFileJoiner;
import almanac.engine.build.RowFileWriter;
import almanac.engine.build.Staging;
import almanac.engine.build.Workshop;
import almanac.engine.catalog.Exports;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.port.RowBytes;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.ChangedExport;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.AtBase;
import almanac.engine.rebase.CatchUp;
import almanac.engine.rebase.Comparison;
import almanac.engine.rebase.MetMerges;
import almanac.engine.rebase.Prepared;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.Sameness;
import almanac.engine.rebase.SupersededException;
import almanac.engine.storage.Damage;
import almanac.format.bytes.Address;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One builder's attempt at an upload. What happens to an upload:
 *
 * <ol>
 *   <li><b>Begin</b> ({@link UploadLog#draft}): the committer records it with its base, before the file is read.
 *   <li><b>Parts</b> ({@link Receiver}): the rows of each are packed into row files as they arrive. Each of those is saved and then
 *       fetched by the copies, while edits flow on. A part may be given by its digest instead ({@link Contents}).
 *   <li><b>Commit</b> ({@link #commit}), in three steps:
 *       <ol>
 *         <li><b>Build</b> ({@link NextFile}): the copies index the row files. A small table is sorted instead, and a file
 *             that is much like the previous one becomes a difference, as does a merge.
 *         <li><b>Rebase</b>: a replace takes in the merges that stand. The table's edits are rebased, with a {@link HeadStart} if they are many,
 *             then the edits and merges that came meanwhile ({@link CatchUp}), and the copies finish fetching.
 *         <li><b>Swap</b>: the committer rebases the last few edits, and swaps the pointer and the upload's record as one.
 *       </ol>
 * </ol>
 *
 * <p>{@link PartUploads} has a request for each of the three. In {@link Uploads}, one request is all of them.
 *
 * <p>A replace that is to be reviewed stops before the swap, and its approval goes on from the rebase ({@link Reviews}).
 *
 * <p>A {@link SmallFile} is built first, and usually committed by the swap that would have opened its upload. A file that is
 * saved as edits is compared with its base in place of the last two steps ({@link ChangedExport}).
 *
 * <p>Each swap requires the record's generation, so an attempt that was overtaken can't commit.
 */
final class UploadWorkflow {

    /** A round this quick leaves the committer so few edits that it needn't be followed by another. */
    private static final long QUICK_ROUND_MILLIS = 50;

    /** The table has changed in a way that the file can't follow, so it is built again. */
    private static final class OutdatedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Node node;
    private final Workshop workshop;
    private final UploadObjects objects;
    private final Arrivals arrivals;
    private final Staging staging;
    private final PointerStore.Condition guard;
    private final MergePause pause;
    private final ReviewedFiles reviewed;
    private Upload upload;
    private NextFile next;
    private @Nullable String digest;
    private Outcome.@Nullable BytesRead bytesRead;

    private int files;
    private int filesDone;

    UploadWorkflow(Node node, Workshop workshop, Versioned<Upload> record, Arrivals arrivals, ReviewedFiles reviewed) {
        this.reviewed = reviewed;
        this.node = node;
        this.workshop = workshop;
        this.upload = record.get();
        this.guard = record.unchanged();
        this.objects = new UploadObjects(node, record);
        this.pause = new MergePause(node, upload.table());
        this.arrivals = arrivals;
        this.staging = arrivals.staging;
        this.next = nextFile();
        arrivals.headStart.goOnAs(upload);
    }

    private NextFile nextFile() {
        return new NextFile(node, workshop, upload, arrivals, objects, this::checkedTable);
    }

    Upload upload() {
        return upload;
    }

    UploadStatus.Work work() {
        return new UploadStatus.Work(filesDone, files);
    }

    /** Notes the digest of a file that came in one request. */
    void setDigest(String fileDigest) {
        digest = fileDigest;
    }

    /** Notes what a refusal of such a file rests on. */
    void setBytesRead(Outcome.BytesRead read) {
        bytesRead = read;
    }

    /** The table as it is now. Throws if the upload has no chance any more, so that no work is wasted on it. */
    Table checkedTable() {
        if (!node.catalog().holds(guard)) {
            throw Upload.overtaken();
        }
        Table table = node.table(upload.table());
        upload.checks().check(table);
        return table;
    }

    Received receive(Intake intake, Schema schema) {
        return receiver().receive(intake, schema, 0, this::checkedTable);
    }

    /** For a file that came in one request, and is to outlast that. */
    void saveAsOnlyPart(Schema schema, Received file) {
        Part part = receiver().recordOf(schema, file);
        String name = Part.name(upload.id(), 1);
        node.catalog()
                .swap(new Transaction().require(guard).replace(node.catalog().read(Part.FAMILY, name), part));
        // A conflict may be with this very swap, so the record decides.
        if (!part.isSameAs(node.catalog().get(Part.FAMILY, name))) {
            throw Upload.overtaken();
        }
    }

    private Receiver receiver() {
        return new Receiver(node, workshop, upload, objects.writer(), arrivals);
    }

    RowFileWriter writer() {
        return next.writer();
    }

    /** The parts are in order. */
    Contents.Parts gather(Schema schema, List<Received> parts) {
        checkSize(parts);
        List<FileRef> arrived =
                parts.stream().flatMap(part -> part.files().stream()).toList();
        RowSet fresh = new RowSet(
                upload.savesParts()
                        ? new RowFileJoiner(node, checkedTable().hash(), this::writer).join(arrived)
                        : arrived);
        files = Math.max(1, fresh.files().size());
        return new Contents.Parts(schema, parts, fresh);
    }

    /** Sees the upload to its end. It starts over from its rows if the columns change meanwhile, and so does a merge that is overtaken. */
    Outcome commit(Contents contents) {
        recogniseExport(contents);
        List<PointerStore.Condition> pins = contents instanceof Contents.Version version
                ? List.of(version.source().claim().guard())
                : List.of();
        while (true) {
            BuiltFile built = next.of(contents);
            filesDone = files;
            try {
                return switch (upload.plan()) {
                    case UploadPlan.Replace _, UploadPlan.Merge _, UploadPlan.Restore _ ->
                        end(built, rebased(built), pins);
                    case UploadPlan.AsEdits _ -> commitAsEdits(built.replacement());
                };
            } catch (OutdatedException _) {
                // The next file fits the table.
            } catch (SupersededException _) {
                // A busy feed would supersede more of its keys during each build.
                pause.begin();
            }
        }
    }

    /** The record learns of it only if the upload comes into review. Any other attempt finds it out again. */
    private void recogniseExport(Contents contents) {
        String ofFile = upload.whole() != null
                ? upload.whole().digest()
                : contents instanceof Contents.Parts sent && sent.parts().size() == 1
                        ? sent.parts().getFirst().totals().digest()
                        : digest;
        RowBytes rows = contents instanceof Contents.Parts sent
                ? RowParser.Totals.rowsIn(
                        sent.parts().stream().map(Received::totals).toList())
                : null;
        Table table = checkedTable();
        boolean matters = upload.mayMeetEditsOf(table)
                || (upload.plan() instanceof UploadPlan.Replace
                        && table.standing().meetsFiles());
        if ((ofFile == null && rows == null) || !matters || upload.level() < Exports.LEVEL) {
            return;
        }
        // An export that is piped into its upload ends after the opening.
        node.catalog().sync();
        Exports exports = Objects.requireNonNullElse(
                node.catalog().get(Exports.FAMILY, upload.table().toString()), Exports.NONE);
        Optional.ofNullable(ofFile)
                .flatMap(exports::find)
                .or(() -> Optional.ofNullable(rows).flatMap(exports::find))
                .ifPresent(export -> {
                    upload = upload.ofExport(export);
                    next = nextFile();
                    arrivals.headStart.goOnAs(upload);
                });
    }

    private CatchUp catchUp() {
        return CatchUp.ofBuilder(node, upload.table(), upload.mergeTerms(), objects::writer);
    }

    /** Builds the file of an upload in review once more. */
    ReviewedFile rebuild(Contents contents) {
        while (true) {
            BuiltFile built = next.of(contents);
            try {
                return ReviewedFile.of(beforeRounds(built), built.known());
            } catch (OutdatedException _) {
                // The next file fits the table.
            }
        }
    }

    /**
     * Commits an approved upload with the file that this builder has kept. It meets all the edits anew, since an agreement with
     * one must count from now. Null if the file has to be built from its parts.
     */
    @Nullable
    Outcome commitAsReviewed() {
        ReviewedFile file = upload.progress().approvedBy() == null ? null : reviewed.remove(upload.id());
        if (file == null) {
            return null;
        }
        try {
            FileLayer own = file.replacement().file();
            checkSaved(own.files());
            if (own.hasRowFiles()) {
                next.index(own.rowSet(), file.table().snapshot().seed(), /* areFilesNew= */ false);
            }
            Prepared work = file.meeting(arrivals.headStart.nothing(checkedTable()));
            stage(work);
            return swap(checkKept(advance(work)), List.of(), file.known());
        } catch (RuntimeException e) {
            if (!(e instanceof OutdatedException) && !Damage.isLoss(e)) {
                throw e;
            }
            return null;
        }
    }

    /** Ends this attempt. */
    void release() {
        pause.close();
        objects.close();
    }

    /** As {@link #checkedTable}, for work that was done on an earlier table. */
    private Table tableAfter(Table earlier) {
        Table table = checkedTable();
        if (table.hasOtherColumnsThan(earlier)) {
            throw new OutdatedException();
        }
        return table;
    }

    private Prepared rebased(BuiltFile built) {
        checkEditsAhead(built.builtOn());
        Prepared work = beforeRounds(built);
        // A merge's dry run has read the rows of just one file.
        return checkKept(
                built.merge() != null && !upload.plan().commits() ? catchUp().to(work.table(), work) : advance(work));
    }

    /** Many edits take as long to check as to meet, on a slow disk or link. So the two overlap. */
    private void checkEditsAhead(Table table) {
        List<Run> runs = Stream.concat(table.snapshot().edits().stream(), table.base().notes().stream())
                .toList();
        if (upload.plan() instanceof UploadPlan.Replace
                && upload.earlier() == Terms.Earlier.STAND
                && Run.bytes(runs) > node.sizes().smallUploadBytes()) {
            arrivals.previous.checkAhead(
                    runs.stream().flatMap(run -> run.files().stream()).toList());
        }
    }

    private Prepared beforeRounds(BuiltFile built) {
        Prepared work = staged(built.replacement(), built.builtOn());
        return upload.plan() instanceof UploadPlan.Replace ? withHeadStart(work, built.sent()) : work;
    }

    private Outcome end(BuiltFile built, Prepared work, List<PointerStore.Condition> pins) {
        if (!upload.plan().commits()) {
            return close(compared(built.toCompare(work.table()), work).end(Upload.State.ABORTED, work, digest));
        }
        return upload.awaitsApproval() ? hold(work, built.known()) : swap(work, pins, built.known());
    }

    /** Puts the upload into review. */
    private Outcome hold(Prepared work, LastFiles.@Nullable Known known) {
        stage(work);
        ReviewedFile file = ReviewedFile.of(work, known);
        staging.keep(file.replacement().file(), file.table().snapshot().seed());
        Outcome.Ended reply = compared(work.table(), work).end(Upload.State.IN_REVIEW, work, digest);
        FileRef summary = objects.writer().save(Address.Kind.PART, reply.toFile());
        reviewed.put(upload.id(), file);
        return workshop.writes()
                .send(upload.table(), new Operation.HoldUpload(upload, guard, summary, reply.withoutRows()));
    }

    private Prepared staged(Replacement built, Table builtOn) {
        upload.checks().check(tableAfter(builtOn), built);
        upload.checks().checkGuards(builtOn, built);
        Prepared work = new Prepared(builtOn, built, arrivals.headStart.nothing(builtOn));
        if (upload.plan().commits()) {
            announce(work);
            // The copies do the larger rounds, and need the file for that. Otherwise it reaches the last of them
            // meanwhile.
            if (built.changes() != null
                    || (upload.plan() instanceof UploadPlan.Replace
                            && builtOn.standing().meetsFiles())
                    || Run.bytes(builtOn.snapshot().edits()) > node.sizes().smallUploadBytes()) {
                stage(work);
            }
        }
        return work;
    }

    private void announce(Prepared work) {
        work.replacement()
                .file()
                .layers()
                .forEach(layer -> staging.add(layer.files().files()));
        Stream.concat(work.replacement().carried().stream(), work.rebased().edits().stream())
                .forEach(run -> staging.add(run.files()));
    }

    private void stage(Prepared work) {
        announce(work);
        staging.await();
        var _ = staging.findRoom(work.replacement().file());
    }

    /** With the merges up to the table that it was built on in its file, and within {@code max_removed_percent} and {@code max_changed_percent}. */
    private Prepared withMerges(Prepared built, BuiltFile.Sent sent, AtBase atBase) {
        Replacement file = catchUp().withMerges(built, atBase, this::isDamaged, saved -> {
            if (upload.plan().stages()) {
                staging.add(List.of(saved));
            }
        });
        MetMerges met = file.overlaid().merges();
        Replacement checked = new Removals(
                        node, workshop.local(), upload, built.table(), sent.unsentAmong(), met.leftOut())
                .checked(built.replacement());
        FileChanges counted = new LargeChanges(node, workshop.local(), upload, built.table(), atBase, met.leftOut())
                .checked(checked)
                .compared();
        return new Prepared(
                built.table(), counted == null ? file : file.comparedAs(counted.plus(met.changes())), built.rebased());
    }

    private boolean isDamaged() {
        return arrivals.previous.isDamaged(node.table(upload.table()));
    }

    /** With the merges so far in its file, which may then turn out to be the table's. */
    private Prepared withHeadStart(Prepared built, BuiltFile.Sent sent) {
        AtBase atBase = new AtBase(
                upload.mergeTerms(),
                () -> upload.base() == 0 ? null : Origin.tableAtBase(node, upload, built.table()),
                sent.unrepeatedAmong());
        Prepared work = withMerges(built, sent, atBase);
        Table table = tableAfter(built.table());
        upload.checks().check(table, work.replacement());
        Replacement file = catchUp().fileAt(table, work);
        if (upload.plan().commits()
                && file.changes() == null
                && !arrivals.likeness.hasSeenDiffer(file.file(), table)
                && Sameness.holds(node, upload.table(), table, file)
                && !isDamaged()) {
            file = new NextShards(node, upload).areAskedToChange() ? file.lastAgain() : file.unchanged();
        }
        file = WholeFileChanges.counted(node, workshop.local(), upload, table, file, /* areNeeded= */ false);
        if (file.leavesTraces()
                && new HiddenChanges(node, upload, table, atBase)
                        .areIn(built.replacement().fileOver(built.table()))) {
            file = file.hidingChanges();
        }
        upload.checks().checkGuards(table, file);
        return new Prepared(table, file, arrivals.headStart.before(table, file, objects::writer));
    }

    /** Up to the table as it is now. */
    private Prepared advance(Prepared soFar) {
        Table table = tableAfter(soFar.table());
        if (soFar.isOutdatedBy(table)) {
            throw new OutdatedException();
        }
        upload.checks().check(table, soFar.replacement());
        Prepared work = catchUp().to(table, soFar);
        upload.checks().checkGuards(table, work.replacement());
        return work;
    }

    /** The result of a dry run, which a review shows too. */
    private UploadResult compared(Table before, Prepared work) {
        List<Run> edits = work.rebased().editsOver(work.table(), work.replacement());
        Preview preview = node.damage()
                .explaining(
                        upload.table(),
                        () -> Comparison.of(node, workshop.local(), before, work.replacement(), edits, null));
        return UploadResult.of(upload, work.table().version(), work, preview, new History(node));
    }

    private Outcome swap(Prepared soFar, List<PointerStore.Condition> pins, LastFiles.@Nullable Known known) {
        Prepared work = soFar;
        for (long lastMillis = Long.MAX_VALUE; ; ) {
            stage(work);
            if (upload.outlastsPurges()) {
                pause.awaitOthers();
            }
            long startMillis = node.nowMillis();
            work = advance(work);
            long tookMillis = node.nowMillis() - startMillis;
            // Once the rounds no longer get shorter, another would leave the committer no less.
            if (tookMillis <= QUICK_ROUND_MILLIS || tookMillis > lastMillis / 2) {
                Outcome outcome = send(work, pins, known);
                if (!(outcome instanceof Outcome.Behind)) {
                    return outcome;
                }
                node.catalog().sync();
            }
            lastMillis = tookMillis;
        }
    }

    private Outcome send(Prepared work, List<PointerStore.Condition> pins, LastFiles.@Nullable Known known) {
        List<PointerStore.Condition> guards = Stream.of(Stream.of(guard), pins.stream(), objects.guards())
                .flatMap(each -> each)
                .toList();
        Outcome outcome = workshop.writes()
                .send(
                        upload.table(),
                        new Operation.CommitUpload(
                                upload,
                                guards,
                                work.table().snapshot().base(),
                                work.replacement(),
                                work.rebased(),
                                digest));
        // An export isn't remembered, since the digest of its parts wouldn't tell that it is one.
        if (known != null
                && !upload.isExport()
                && outcome instanceof Outcome.Ended ended
                && ended.upload() == upload.id()
                && ended.result() != null
                && ended.result().rebasedMerges() == 0
                && ended.result().mergedRows().kept() == 0) {
            new LastFiles(node).remember(upload.table(), known, ended.result());
        }
        return outcome;
    }

    private Outcome commitAsEdits(Replacement file) {
        try (Charge charge = workshop.budget().open(upload.table().tenant())) {
            ChangedExport export = ChangedExport.of(node, workshop.local(), upload, file, charge);
            if (upload.plan().commits()) {
                return workshop.writes()
                        .send(upload.table(), new Operation.CommitEdits(upload, guard, export, digest), charge);
            }
            return close(export.tryOn(node, upload, checkedTable(), objects::writer, digest));
        }
    }

    /** Ends the upload because of a problem, unless it has ended otherwise. */
    Outcome fail(Problem problem) {
        Upload.State state =
                problem.code().isRefusal() || upload.resumable() ? Upload.State.REFUSED : Upload.State.ABORTED;
        Outcome.Ended end =
                Outcome.Ended.without(upload, state, problem, digest).after(bytesRead);
        // The problem may be that its commit got no answer.
        return problem.code().status() < 500 ? close(end) : OpenAttempt.then(() -> close(end));
    }

    private Outcome close(Outcome.Ended end) {
        return workshop.writes()
                .send(upload.table(), new Operation.CloseUpload(upload, guard, end, objects.unusedBytes(end)));
    }

    /** This node and the copies may still have what the store has lost, so no read need have failed. */
    private Prepared checkKept(Prepared work) {
        Table table = work.table();
        Replacement replacement = work.replacement();
        Rebased rebased = work.rebased();
        Base.Live content = rebased.contentOf(table, replacement);
        Set<FileRef> next = new HashSet<>(content.file().files());
        Stream.concat(content.notes().stream(), rebased.editsOver(table, replacement).stream())
                .forEach(run -> next.addAll(run.files()));
        List<FileRef> kept = table.files().stream().filter(next::contains).toList();
        node.damage().requireSound(upload.table(), kept, arrivals.previous.checkOf(kept));
        return work;
    }

    /** Throws if the store has lost any of the files that the upload saved earlier. */
    void checkSaved(List<FileRef> saved) {
        if (!node.damage().lostAmong(saved, Damage.Check.LAST_BYTE).isEmpty()) {
            node.catalog().sync();
            checkedTable();
            throw ErrorCode.TABLE_DAMAGED.because(
                    "The store has lost a part of this upload, so it wrote nothing. Send the file again, in a new upload.");
        }
    }

    private void checkSize(List<Received> parts) {
        long rows = parts.stream().mapToLong(Received::rows).sum();
        Limits.checkUpload(
                rows, parts.stream().mapToLong(part -> part.totals().bytes()).sum());
        if (rows == 0 && !upload.options().allowEmpty()) {
            throw ErrorCode.EMPTY_UPLOAD.because("The file has no rows. To "
                    + (upload.plan() instanceof UploadPlan.Merge ? "merge it all the same" : "empty the table")
                    + ", add allow_empty=true.");
        }
    }
}
