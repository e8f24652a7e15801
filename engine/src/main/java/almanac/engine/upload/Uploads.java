package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.NodeLimit;
import almanac.engine.admit.Precedence;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.Body;
import almanac.engine.port.DigestKind;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.ColumnChanges;
import almanac.engine.protocol.ColumnsTag;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Uploads and restores in which one request is the beginning, the only part and the commit. */
public final class Uploads {

    /** A refusal waits this long for the rest of the file, so that it can tell a retry from another request. */
    private static final long DIGEST_MILLIS = 2000;

    /** Offered only to have the base recorded. The upload is judged when its file follows, so that a refusal is of that file. */
    private static final String NO_FILE = "0".repeat(64);

    private record Replace(String kind, UploadOptions options) {}

    private record Restore(long version, long undo, UploadOptions options) {}

    private record Undo(long undone) {}

    /** Release 0.3.0 knew a change by the columns that it adds. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private record ChangeColumns(
            List<String> add,
            List<String> remove,
            List<Rename> rename,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long ifColumns) {}

    private final Node node;
    private final UploadLog log;
    private final History history;
    private final RowParser parser;
    private final SmallFiles smallFiles;

    public Uploads(Node node, UploadLog log, History history, RowParser parser) {
        this.node = node;
        this.log = log;
        this.history = history;
        this.parser = parser;
        this.smallFiles = new SmallFiles(node, log, parser);
    }

    public UploadResult replace(TableName table, Caller caller, UploadOptions options, Body body, Encoding encoding) {
        return replace(table, caller, options, body, encoding, () -> {});
    }

    /** {@code releaseBody} is run once the file has been read, if the upload then needs room for its changed rows. */
    public UploadResult replace(
            TableName table, Caller caller, UploadOptions options, Body body, Encoding encoding, Runnable releaseBody) {
        Upload draft = draft(table, caller, options, encoding);
        CountedBody counted = new CountedBody(node.scheduler(), body);
        Outcome.Ended end;
        try (Precedence.Place _ = counted.take(log.placeOf(draft, 0));
                Intake intake =
                        new Intake(node, parser, counted, options.dialectOfFile(encoding), 1, log.quotaBytes(table))) {
            Supplier<@Nullable SmallFile> small = () -> smallFiles.build(draft, body, encoding);
            end = attempt(draft, small, workflow -> {
                try {
                    return receiveAndCommit(workflow, intake, releaseBody);
                } catch (AlmanacException e) {
                    if (e.code().isRefusal()) {
                        identify(e.problem(), caller, workflow, intake, counted);
                    }
                    throw e;
                }
            });
            if (end.upload() != draft.id() && isOfAnotherFile(end, intake, counted)) {
                throw keyOfAnotherFile(end);
            }
        } catch (AlmanacException e) {
            throw draft.bindsKey() ? NodeLimit.toldTo(caller, e) : e;
        }
        return log.upToDate(table, end).orThrow();
    }

    /**
     * The same request as {@link #replace}, with the file's digest in place of its bytes. Unless that is the table's last file
     * it is refused, and its key stays free for sending the file.
     */
    public UploadResult repeat(
            TableName table, Caller caller, UploadOptions options, String digest, Encoding encoding) {
        Upload draft = draft(table, caller, options, encoding);
        Outcome.Ended end = attempt(draft, () -> null, workflow -> {
            if (digest.equals(NO_FILE)) {
                // If not, its file is to get that refusal, and a lack of room must not keep the file away.
                if (workflow.upload().checks().mayOpen(node.table(table), history)) {
                    log.checkRoom(workflow.upload());
                }
                throw LastFiles.unknown();
            }
            workflow.setDigest(digest);
            workflow.upload().checks().checkOpening(node.table(table), history);
            log.checkRoom(workflow.upload());
            return workflow.commit(
                    new LastFiles(node).prove(workflow.upload(), workflow.checkedTable(), digest, encoding));
        });
        if (end.upload() != draft.id() && end.digest() == null && isOfOneFile(end)) {
            // Only its bytes tell whether this is the file that was refused.
            throw LastFiles.unknown();
        }
        if (end.upload() != draft.id() && end.digest() != null && !digest.equals(end.digest())) {
            // Digests of two kinds say nothing of each other, but the file will.
            throw DigestKind.of(digest) == DigestKind.of(end.digest()) ? Request.keyReused() : LastFiles.unknown();
        }
        return log.upToDate(table, end).orThrow();
    }

    /** Commits the rows and columns of an earlier version as a new one. */
    public UploadResult restore(
            TableName table, Caller caller, long version, @Nullable Long base, @Nullable Boolean refuse) {
        Restore restore = new Restore(version, 0, UploadOptions.ofRestore(base, refuse));
        return restore(table, Request.of(caller, restore), restore);
    }

    /** Restores the version before an upload, and rebases the edits since. Those made during it are in that version. A change of columns is just reversed. */
    public UploadResult undo(TableName table, Caller caller, long upload) {
        Request request = Request.of(caller, new Undo(upload));
        node.catalog().sync();
        if (node.table(table).lineage().columns().requestOf(upload) != null) {
            return changeColumns(table, request, null, upload, null);
        }
        Restore restore;
        try {
            restore = undoing(table, upload);
        } catch (AlmanacException e) {
            // The upload may be forgotten before this key is, or be committed before a retry comes.
            Outcome earlier = new KeyedWrites(node, log.writes()::send).once(table, request, _ -> {
                throw e;
            });
            return ((Outcome.Ended) earlier).orThrow();
        }
        try {
            return restore(table, request, restore);
        } catch (AlmanacException e) {
            // Release 0.1.0 knew an undo by the restore that it amounts to.
            if (e.code() == ErrorCode.IDEMPOTENCY_KEY_REUSED
                    && new KeyedWrites(node, log.writes()::send).earlier(table, Request.of(caller, restore))
                            instanceof Outcome.Ended ended) {
                return ended.orThrow();
            }
            throw e;
        }
    }

    public UploadResult changeColumns(TableName table, Caller caller, ColumnChange change) {
        return changeColumns(table, caller, change, null);
    }

    /** Adds, removes and renames columns in one commit, which reads and writes no row. See {@link ColumnsTag} for {@code ifColumns}. */
    public UploadResult changeColumns(TableName table, Caller caller, ColumnChange change, @Nullable Long ifColumns) {
        ColumnsTag.requireLevel(node.catalog(), ifColumns);
        ColumnChanges.check(change);
        List<Rename> renames = change.renamed().stream()
                .sorted(Comparator.comparing(Rename::from))
                .toList();
        return changeColumns(
                table,
                Request.of(caller, new ChangeColumns(change.added(), change.removed(), renames, ifColumns)),
                change,
                0,
                ifColumns);
    }

    private UploadResult changeColumns(
            TableName table, Request request, @Nullable ColumnChange change, long undone, @Nullable Long ifColumns) {
        Outcome outcome = log.writes()
                .send(
                        table,
                        new Operation.ChangeColumns(request, Ids.next(node.scheduler()), change, undone, ifColumns));
        if (outcome instanceof Outcome.Refused(Problem problem)) {
            throw new AlmanacException(problem);
        }
        return ((Outcome.Ended) outcome).orThrow();
    }

    private Upload draft(TableName table, Caller caller, UploadOptions options, Encoding sent) {
        return log.draft(table, Upload.Kind.ONE_REQUEST, requestOf(caller, options, sent), options);
    }

    static Request requestOf(Caller caller, UploadOptions options, Encoding sent) {
        return Request.of(
                caller,
                new Replace("replace", options),
                options.dialectOfFile(sent).encoding());
    }

    private Restore undoing(TableName table, long upload) {
        Tenure tenure = node.table(table).lineage().tenure();
        if (tenure.upload() == upload && upload != 0) {
            // Its outcome may have expired.
            return undoing(upload, tenure.version(), tenure.created());
        }
        UploadStatus status = log.status(table, upload);
        if (status.state() != Upload.State.COMMITTED) {
            throw ErrorCode.CONFLICT.because("Only a committed upload can be undone.");
        }
        UploadResult result = requireNonNull(status.end()).orThrow();
        if (result.onlyColumns()) {
            // The table's history of columns no longer has it.
            Table now = node.table(table);
            throw now.exists()
                    ? ColumnChanges.tooLateToUndo(now, result.version(), history)
                    : node.notFound(table, now.version());
        }
        if (result.mode() == RuleOptions.Mode.EDITS && FileChanges.NONE.equals(result.changes())) {
            throw ErrorCode.CONFLICT.because("That upload changed nothing, so there is nothing to undo.");
        }
        Long first = result.first();
        if (first != null) {
            AlmanacException refusal = ErrorCode.CONFLICT.because(
                    "That upload only repeated the table's file, so there is nothing to undo."
                            + (first == 0
                                    ? ""
                                    : " To take the file back, undo its first sending, " + Ids.text(first) + "."));
            throw first == 0 ? refusal : refusal.with("first", Ids.text(first));
        }
        return undoing(upload, result.version(), result.created());
    }

    private static Restore undoing(long upload, long version, boolean created) {
        return new Restore(created ? 0 : version - 1, upload, UploadOptions.ofRestore(version, false));
    }

    /** Notes which file a refusal is of. If its body turns out to be broken, throws that instead. */
    private void identify(Problem refusal, Caller caller, UploadWorkflow workflow, Intake intake, CountedBody body) {
        long endMillis = node.scheduler().monotonicMillis() + DIGEST_MILLIS;
        boolean awaitsEnd = caller.isKeyOwn() && workflow.upload().bindsKey() && body.mayYetExplain(refusal);
        try {
            String digest = (awaitsEnd ? intake.digest() : intake.digestWithin(DIGEST_MILLIS)).orElse(null);
            if (digest != null) {
                workflow.setDigest(digest);
            } else if (awaitsEnd) {
                body.skipRest();
            } else {
                body.skipRestUntil(endMillis);
            }
        } finally {
            workflow.setBytesRead(body.soFar());
        }
    }

    /** Whether a refusal blames its file or has seen all of it. Any other stands for the upload's options alone. */
    private static boolean isOfOneFile(Outcome.Ended end) {
        return Upload.isFaultOfFile(end.problem()) || hasSeenAll(end);
    }

    private static boolean hasSeenAll(Outcome.Ended end) {
        return end.read() != null && end.read().rest() == Outcome.BytesRead.Rest.NONE;
    }

    /** A retry that was damaged on its way looks just like another file, so its sender must learn that the first is saved. */
    private static AlmanacException keyOfAnotherFile(Outcome.Ended end) {
        if (end.state() != Upload.State.COMMITTED) {
            return Request.keyReused();
        }
        long version = end.orThrow().version();
        return ErrorCode.IDEMPOTENCY_KEY_REUSED
                .because(
                        "This Idempotency-Key has committed a file with other bytes, as version " + version
                                + ". If this is a retry that was damaged on its way, the file is saved. Otherwise use a new key for each write.")
                .with("committed_version", version);
    }

    /** A file that can't be parsed has no digest. Only its bytes can show that it is the earlier one. */
    private static boolean isOfAnotherFile(Outcome.Ended end, Intake intake, CountedBody body) {
        if (end.digest() == null) {
            return isOfOneFile(end) && end.read() != null && !body.repeats(end.read());
        }
        String digest = intake.digestLike(end.digest()).orElse(null);
        if (digest != null) {
            return !digest.equals(end.digest());
        }
        if (hasSeenAll(end) && body.repeats(requireNonNull(end.read()))) {
            return false;
        }
        body.requireUndamaged();
        return true;
    }

    private UploadResult restore(TableName table, Request request, Restore restore) {
        Upload draft = log.draft(
                        table, restore.undo() == 0 ? Upload.Kind.RESTORE : Upload.Kind.UNDO, request, restore.options())
                .restoring(restore.version());
        Function<UploadWorkflow, Outcome> work = workflow -> {
            Table current = node.table(table);
            workflow.upload().checks().checkOpening(current, history);
            if (restore.undo() != 0 && restore.version() == 0) {
                // The upload made the table, so only the edits since are left.
                return workflow.commit(new Contents.Nothing());
            }
            return bringBack(workflow, restore.version());
        };
        return attempt(draft, () -> null, work).orThrow();
    }

    private Outcome bringBack(UploadWorkflow workflow, long version) {
        TableName table = workflow.upload().table();
        try (History.Pinned source = history.pin(table, version)) {
            history.checkFile(table, version);
            return workflow.commit(new Contents.Version(source));
        }
    }

    private Outcome receiveAndCommit(UploadWorkflow workflow, Intake intake, Runnable releaseBody) {
        Upload upload = workflow.upload();
        upload.checks().checkOpening(node.table(upload.table()), history);
        log.checkRoom(upload);
        List<String> header = intake.header(upload);
        Table table = workflow.checkedTable();
        Schema schema = upload.columns().schemaFor(table, header);
        Received file = workflow.receive(intake, schema);
        workflow.setDigest(file.totals().digest());
        if (upload.savesParts()) {
            workflow.saveAsOnlyPart(schema, file);
        }
        if (upload.plan() instanceof UploadPlan.AsEdits) {
            releaseBody.run();
        }
        return workflow.commit(workflow.gather(schema, List.of(file)));
    }

    /** Opens the upload and sees it to its end. Under a key that has an outcome, that is the end of an earlier upload. */
    private Outcome.Ended attempt(
            Upload draft, Supplier<@Nullable SmallFile> small, Function<UploadWorkflow, Outcome> work) {
        return log.inSlot(draft.table(), () -> node.scheduler().favouring(() -> openAndRun(draft, small.get(), work)));
    }

    private Outcome.Ended openAndRun(Upload draft, @Nullable SmallFile small, Function<UploadWorkflow, Outcome> work) {
        String recordKey = Upload.FAMILY.key(Ids.text(draft.id()));
        node.claims().hold(recordKey);
        try {
            Outcome outcome = log.openings().open(draft, small);
            if (outcome instanceof Outcome.Opened opened && opened.upload() == draft.id()) {
                outcome = log.run(openedRecord(draft), workflow -> endOf(workflow, work));
            }
            return switch (outcome) {
                case Outcome.Ended ended -> ended.state() == Upload.State.ABORTED ? interrupted(ended) : ended;
                case Outcome.Refused(Problem problem) -> throw new AlmanacException(problem);
                // Fenced: whoever took the record may have been this very request, sent twice.
                default -> interrupted(rememberedEnd(draft));
            };
        } finally {
            node.claims().release(recordKey);
        }
    }

    /** After a long pause the end may have expired. That leaves the outcome open, so it must not read as a refusal. */
    private Outcome.@Nullable Ended rememberedEnd(Upload draft) {
        try {
            return log.status(draft.table(), draft.id()).end();
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.UPLOAD_NOT_FOUND) {
                throw e;
            }
            return null;
        }
    }

    /** An abort says nothing of a twin under the same key, so it must not read as a refusal. */
    private static Outcome.Ended interrupted(Outcome.@Nullable Ended end) {
        Problem problem = end == null ? null : end.problem();
        if (end == null || (problem != null && problem.code() == ErrorCode.UPLOAD_CLOSED)) {
            throw Upload.overtaken();
        }
        return end;
    }

    private Versioned<Upload> openedRecord(Upload draft) {
        BooleanSupplier seen = () -> log.record(draft.table(), draft.id()).value() != null;
        if (!node.catalog().awaitUntil(seen, 3000)) {
            throw Upload.overtaken();
        }
        return log.record(draft.table(), draft.id());
    }

    private static Outcome endOf(UploadWorkflow workflow, Function<UploadWorkflow, Outcome> work) {
        try {
            return work.apply(workflow);
        } catch (AlmanacException e) {
            return workflow.fail(e.problem());
        } catch (MissingObjectException e) {
            return workflow.fail(Upload.overtaken().problem());
        }
    }
}
