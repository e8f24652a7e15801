package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.admit.Precedence;
import almanac.engine.build.Arrivals;
import almanac.engine.build.HeadStart;
import almanac.engine.build.Likeness;
import almanac.engine.build.NextShards;
import almanac.engine.build.PreviousFile;
import almanac.engine.build.Staging;
import almanac.engine.build.UploadWrites;
import almanac.engine.build.Workshop;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Page;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.protocol.UploadResult;
import almanac.engine.protocol.Writes;
import almanac.engine.rebase.Rebased;
import almanac.engine.storage.LocalTables;
import almanac.engine.tenant.Quotas;
import almanac.engine.tenant.Token;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.rule.Fate;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens uploads, and tells what became of them. */
public final class UploadLog {
    /** At most about so many files and parts are on their way in, or being built. */
    private static final int MAX_RUNNING = 1024;

    /** An edited row of an upload's report. */
    public record ReportedRow(String key, Schema schema, Fate fate) {}

    private final Node node;
    private final UploadWrites writes;
    private final Quotas quotas;
    private final Barriers barriers;
    private final Workshop workshop;
    private final Map<Long, Arrivals> arrivals = new HashMap<>();
    private final Budget budget;
    private final History history;
    private final Openings openings;
    private final ReviewedFiles reviewed;
    private final Precedence precedence = new Precedence();

    private final Map<Long, UploadWorkflow> running = new HashMap<>();

    public UploadLog(Node node, Writes writes, Quotas quotas, LocalTables local, Budget budget) {
        this.budget = budget;
        this.history = new History(node);
        this.node = node;
        this.writes = new UploadWrites(node, writes);
        this.quotas = quotas;
        this.workshop = Workshop.of(node, this.writes, quotas, budget, local);
        this.barriers = new Barriers(node);
        this.openings = new Openings(node.catalog(), this, new KeyedWrites(node, writes::send));
        this.reviewed = new ReviewedFiles(node.settings().cacheBytes());
    }

    Openings openings() {
        return openings;
    }

    ReviewedFiles reviewed() {
        return reviewed;
    }

    public Workshop workshop() {
        return workshop;
    }

    public UploadStatus status(TableName table, long id) {
        node.catalog().sync();
        endIfRefused(record(table, id));
        Upload upload = record(table, id).value();
        if (upload == null || upload.progress().state() == Upload.State.IN_REVIEW) {
            Outcome.Ended end = upload == null ? end(table, id) : summaryOf(upload);
            return new UploadStatus(
                    id,
                    end.state(),
                    end.base(),
                    /* trustsParts= */ false,
                    /* merges= */ false,
                    /* escapes= */ false,
                    List.of(),
                    UploadStatus.Work.NONE,
                    end);
        }
        UploadWorkflow workflow = running.get(id);
        UploadStatus.Work work = workflow == null ? UploadStatus.Work.NONE : workflow.work();
        Upload.State state = upload.progress().state();
        if (work.files() > 0) {
            state = work.filesDone() < work.files() ? Upload.State.BUILDING : Upload.State.STAGING;
        }
        CsvLayout layout = upload.options().layout();
        return new UploadStatus(
                id,
                state,
                upload.base(),
                upload.plan().commits() && upload.options().ruleOptions().expectRows() == null,
                upload.plan() instanceof UploadPlan.Merge,
                layout != null && Boolean.TRUE.equals(layout.backslashes()),
                List.copyOf(Part.sizes(node.catalog(), id).keySet()),
                work,
                null);
    }

    /** A key's outcome may say that its upload came into review. This is what has become of that. */
    Outcome.Ended upToDate(TableName table, Outcome.Ended ofKey) {
        return ofKey.state() != Upload.State.IN_REVIEW
                ? ofKey
                : endAtLast(table, ofKey.upload()).lastWord();
    }

    private Outcome.Ended endAtLast(TableName table, long id) {
        Outcome.Ended end = status(table, id).end();
        return end != null ? end : awaitEnd(table, id);
    }

    /** Waits until an upload that needs nothing more from its client has ended, or is in review. */
    Outcome.Ended awaitEnd(TableName table, long id) {
        BooleanSupplier isAtRest = () -> {
            UploadHead head = node.catalog().get(UploadHead.FAMILY, Ids.text(id));
            return head == null || head.isInReview();
        };
        while (!node.catalog().awaitUntil(isAtRest, 5000)) {
            node.catalog().sync();
        }
        Upload upload = record(table, id).value();
        return upload == null ? end(table, id) : summaryOf(upload);
    }

    private Outcome.Ended summaryOf(Upload inReview) {
        FileRef summary = requireNonNull(inReview.progress().review()).summary();
        return Outcome.Ended.ofFile(node.await(node.files().readOnce(summary, ObjectStore.Lane.PROMPT)));
    }

    /** Ends an upload in review if a commit or a revocation since would refuse its approval. All who tell of one call this first. */
    void endIfRefused(Versioned<Upload> record) {
        Upload upload = record.value();
        if (upload == null || upload.progress().state() != Upload.State.IN_REVIEW) {
            return;
        }
        try {
            upload.tokens().stream()
                    .filter(credential -> !Token.isInDoubt(node, credential))
                    .forEach(credential -> Token.unrevoked(node, credential));
            upload.checks().requireNoConflict(node.table(upload.table()));
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            // Whoever comes to approve it would take a 401 for a verdict on their own token.
            Problem why = e.code() == ErrorCode.UNAUTHORIZED
                    ? ErrorCode.UPLOAD_CLOSED.because(e.problem().message()).problem()
                    : e.problem();
            close(record, Outcome.Ended.without(upload, Upload.State.REFUSED, why, null));
        }
    }

    /** For a purge, since they may hold rows that it erases. One that has been approved meanwhile goes on. */
    public void abortReviews(TableName table) {
        inReview(table).forEach(this::endIfRefused);
        inReview(table).forEach(record -> close(record, record.get().aborted()));
    }

    /** See {@link UploadList}. */
    public UploadList.Lists list(TableName table, Charge charge) {
        node.catalog().sync();
        inReview(table).forEach(this::endIfRefused);
        return UploadList.of(node, table, charge);
    }

    private List<Versioned<Upload>> inReview(TableName table) {
        return UploadHead.all(node.catalog()).stream()
                .filter(head -> head.isInReview() && head.table().equals(table))
                .map(head -> head.record(node.catalog()))
                .toList();
    }

    /** Unless its record has changed. The mirror then shows whichever has happened. */
    private void close(Versioned<Upload> record, Outcome.Ended end) {
        writes.send(record.get().table(), new Operation.CloseUpload(record.get(), record.unchanged(), end));
        node.catalog().sync();
    }

    /** The rows that an upload counted. */
    public Page<ReportedRow> report(TableName table, long id, @Nullable String cursor, int limit, Charge charge) {
        return report(table, status(table, id), cursor, limit, charge);
    }

    public Page<ReportedRow> report(
            TableName table, UploadStatus status, @Nullable String cursor, int limit, Charge charge) {
        Outcome.Ended end = status.end();
        Schema schema = end == null ? null : end.schema();
        UploadResult result = end == null ? null : end.result();
        if (result != null
                && schema == null
                && (!result.edits().equals(Rebased.Counts.ZERO)
                        || result.mergedRows().kept() + result.mergedRows().overwritten() > 0)) {
            throw ErrorCode.VERSION_EXPIRED.because("A purge of the table has erased the list of this upload's edits.");
        }
        if (end == null || schema == null) {
            return new Page<>(List.of(), null);
        }

        return new Reports(node, history, table, end, schema).page(cursor, limit, charge);
    }

    /** Aborts an upload unless it has ended, and returns its end. */
    public Outcome.Ended abort(TableName table, long id) {
        node.catalog().sync();
        endIfRefused(record(table, id));
        for (Versioned<Upload> record = record(table, id); record.value() != null; record = record(table, id)) {
            close(record, record.get().aborted());
        }
        return end(table, id);
    }

    /** The uploads that this node is working on. */
    public int runningCount() {
        return running.size();
    }

    public UploadWrites writes() {
        return writes;
    }

    Precedence.Place placeOf(Upload upload, long earlierBytes) {
        return precedence.enter(upload.table().tenant(), upload.id(), upload.openedMillis(), earlierBytes);
    }

    /** Null if the tenant's share has no room for another upload. */
    @Nullable
    Charge trySlot(String tenant) {
        Charge charge = budget.open(tenant);
        return charge.tryAdd(slotBytes()) ? charge : null;
    }

    public <T> T inSlot(TableName table, Supplier<T> work) {
        try (Charge _ = budget.charge(table.tenant(), slotBytes())) {
            return work.get();
        }
    }

    /** An upload counts as heavy. Its rows are in the sorter's memory, which has a bound of its own. */
    private long slotBytes() {
        return Math.max(Limits.LIGHT_BYTES + 1, budget.bytes() / MAX_RUNNING);
    }

    /** Refuses a file before it is read, if the disks or the tenant's quotas have no room at all. Returns the bytes left. */
    long checkRoom(Upload upload) {
        TableName table = upload.table();
        if (!node.store().hasRoomForUploads()) {
            throw ErrorCode.STORAGE_FULL.because("The disks are too full for uploads. Edits and lookups go on.");
        }
        quotas.admitTable(table);
        quotas.requireFewLeftovers(table, upload.plan().commits() && !(upload.plan() instanceof UploadPlan.Merge));
        return quotas.roomFor(table);
    }

    /** The whole quota and not what is left of it, since a retry must be read although its file has used the room. */
    long quotaBytes(TableName table) {
        return quotas.storageBytes(table);
    }

    /** The committer fills in the base, and whether it overwrites, as it opens the upload. */
    Upload draft(TableName table, Upload.Kind kind, Request request, UploadOptions options) {
        return draft(table, kind, request, options, null);
    }

    Upload draft(
            TableName table,
            Upload.Kind kind,
            Request request,
            UploadOptions options,
            Outcome.@Nullable BytesRead whole) {
        // The quotas must count an upload that ended a moment ago.
        barriers.pass();
        Upload.Progress progress = Upload.Progress.open(node.id());
        return new Upload(
                Ids.next(node.scheduler()),
                table,
                kind,
                request,
                options,
                false,
                EditPolicy.UNSET,
                0,
                null,
                whole,
                null,
                progress,
                node.scheduler().wallMillis(),
                Level.of(node.catalog()));
    }

    /** The upload's record in the mirror. Another table's upload is as good as none. */
    Versioned<Upload> record(TableName table, long id) {
        Versioned<Upload> record = node.catalog().read(Upload.FAMILY, Ids.text(id));
        if (record.value() != null && !record.get().table().equals(table)) {
            throw notFound();
        }
        return record;
    }

    /** The end of an upload whose record is gone from the mirror. */
    Outcome.Ended end(TableName name, long id) {
        Table table = node.table(name);
        Remembered own = Remembered.find(node.layers(), table, Remembered.keyOfUpload(table.hash(), id));
        if (own != null && own.outcome() instanceof Outcome.Ended end) {
            return end;
        }
        throw notFound();
    }

    /** Release 0.2.0 recorded no {@link Origin}, so a replace that it opened takes that from the history. */
    Versioned<Upload> withOrigin(Versioned<Upload> record) {
        Upload upload = record.get();
        return upload.origin() != null || !(upload.plan() instanceof UploadPlan.Replace)
                ? record
                : new Versioned<>(
                        Upload.FAMILY,
                        record.name(),
                        record.generation(),
                        upload.startingFrom(Origin.find(upload, node.table(upload.table()), history)));
    }

    <T> T run(Versioned<Upload> stored, Function<UploadWorkflow, T> attempt) {
        Versioned<Upload> record = withOrigin(stored);
        // The first attempt at a commit carries on with what the parts have staged and opened.
        Arrivals known =
                Objects.requireNonNullElseGet(arrivals.remove(record.get().id()), () -> newArrivals(record));
        UploadWorkflow workflow = new UploadWorkflow(node, workshop, record, known, reviewed);
        running.put(record.get().id(), workflow);
        try {
            return attempt.apply(workflow);
        } finally {
            running.remove(record.get().id(), workflow);
            workflow.release();
            known.close();
        }
    }

    /** For the parts of an upload. */
    Receiver receiver(Versioned<Upload> record, ObjectWriter objects) {
        return new Receiver(node, workshop, record.get(), objects, arrivals(record));
    }

    Arrivals arrivals(Versioned<Upload> record) {
        return arrivals.computeIfAbsent(record.get().id(), _ -> newArrivals(record));
    }

    void forgetEndedArrivals() {
        for (long id : List.copyOf(arrivals.keySet())) {
            if (!Upload.isRecorded(node.catalog(), id)) {
                requireNonNull(arrivals.remove(id)).close();
            }
        }
    }

    private Arrivals newArrivals(Versioned<Upload> record) {
        Upload upload = record.get();
        PreviousFile previous = new PreviousFile(node, workshop.local(), upload);
        Staging staging = new Staging(node, upload.table(), record.unchanged(), new NextShards(node, upload));
        return new Arrivals(
                staging,
                new Likeness(node, workshop, upload, previous),
                previous,
                new HeadStart(node, upload, staging));
    }

    private static AlmanacException notFound() {
        return ErrorCode.UPLOAD_NOT_FOUND.because("This table has no such upload, or no longer remembers it.");
    }
}
