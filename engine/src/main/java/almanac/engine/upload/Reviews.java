package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.admit.FairQueue;
import almanac.engine.build.Staging;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.Reads;
import almanac.engine.node.Node;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Builders;
import almanac.engine.protocol.EditRights;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.CatchUp;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.task.Tasks;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces that wait for an approval. Such an upload is received, built, staged and compared like any other, and then held: its
 * record says so, and its parts are all that it needs to outlast a crash. An approval is an accepted commit, which the
 * {@link Resumer} sees to its end. So the same checks and the same swap decide it.
 *
 * <p>The rest only saves time. The table's builder keeps the built file, and has the copies keep what they have staged. Tasks only.
 */
public final class Reviews {
    private static final String WORK = "keep an upload in review ready";

    /** For each key its row or null, if the upload were approved at that version of its table. */
    public record Rows(long version, List<@Nullable Map<String, String>> rows) {}

    private record Approve(long approved) {}

    private final Node node;
    private final UploadLog log;
    private final KeyedWrites keyed;
    private final RowParser parser;
    private final Resumer resumer;
    private final ReviewedFiles files;
    private final Map<Long, CompletableFuture<ReviewedFile>> rebuilding = new HashMap<>();

    /** Much of a round is done in its task, which holds up all others. So a tenant has one at a time. */
    private final FairQueue lookupRounds = FairQueue.ofEach(1);

    Reviews(Node node, UploadLog log, KeyedWrites keyed, RowParser parser, Resumer resumer) {
        this.node = node;
        this.log = log;
        this.keyed = keyed;
        this.parser = parser;
        this.resumer = resumer;
        this.files = log.reviewed();
    }

    void start() {
        Tasks.repeat(node.scheduler(), "keep reviews ready", node.settings().cleaningMillis(), () -> {
            files.keepOnly(id -> Upload.isRecorded(node.catalog(), id));
            Builders builders = new Builders(node.members(), node.catalog());
            for (UploadHead head : UploadHead.all(node.catalog())) {
                if (head.isInReview()
                        && builders.ranked(head.table()).getFirst().equals(node.id())) {
                    node.scheduler().troubles().attempt(WORK, head.table(), () -> keepReady(head));
                }
            }
        });
    }

    /** Commits the upload, with the base of its opening. A refusal ends it. */
    public UploadResult approve(TableName table, Caller caller, long id) {
        Request request = Request.of(caller, new Approve(id));
        node.catalog().sync();
        keyed.checkUnlessRetried(table, request, () -> {
            EditRights.admit(node, request.credential(), table, id);
            if (EditRights.binds(node.catalog(), request.credential())) {
                EditRights.checkApproval(node.placement(table));
            }
            log.endIfRefused(log.record(table, id));
        });
        if (keyed.once(table, request, transaction -> accept(table, request, id, transaction))
                instanceof Outcome.Ended end) {
            return end.lastWord().orThrow();
        }
        Outcome.Ended end = log.status(table, id).end();
        resumer.resumeWhatIsDue();
        return (end != null ? end.lastWord() : log.awaitEnd(table, id)).orThrow();
    }

    /** Any key that a lookup takes. */
    public Rows lookup(TableName table, String credential, long id, List<String> keys, Charge charge) {
        return reading(table, credential, id, charge, rows -> new Rows(rows.version(), rows.of(keys, lookupRounds)));
    }

    /** As {@link Reads#export}, with the version that the rows are set against. */
    public void export(TableName table, String credential, long id, Reads.Output output, Charge charge) {
        reading(table, credential, id, charge, rows -> {
            rows.export(log.workshop().local(), output);
            return true;
        });
    }

    private Outcome accept(TableName table, Request request, long id, Transaction transaction) {
        Versioned<Upload> record = log.record(table, id);
        Upload upload = record.value();
        if (upload == null) {
            Outcome.Ended end = log.end(table, id);
            if (end.result() != null && end.state() != Upload.State.COMMITTED) {
                throw notInReview();
            }
            return end.withoutReport();
        }
        if (upload.progress().review() == null) {
            throw notInReview();
        }
        if (upload.awaitsApproval()) {
            transaction.replace(record, upload.at(upload.progress().approved(node.id(), request.credential())));
        }
        return new Outcome.Opened(id, upload.base(), true);
    }

    private <T> T reading(TableName table, String credential, long id, Charge charge, Function<ReviewedRows, T> read) {
        node.catalog().sync();
        EditRights.admit(node, credential, table, id);
        log.endIfRefused(log.record(table, id));
        Versioned<Upload> record = log.record(table, id);
        Upload upload = record.value();
        if (upload == null) {
            Outcome.Ended end = log.end(table, id);
            Problem problem = end.problem();
            throw ErrorCode.UPLOAD_CLOSED.because("The upload is no longer in review. "
                    + (problem != null ? problem.message() : "Read the table itself."));
        }
        if (upload.progress().state() != Upload.State.IN_REVIEW) {
            throw upload.progress().review() == null
                    ? notInReview()
                    : ErrorCode.UPLOAD_CLOSED.because("The upload has been approved. Read the table itself.");
        }
        new History(node).chargeBase(table, charge);
        return node.damage()
                .explaining(table, () -> read.apply(new ReviewedRows(node, upload, upToDate(record), charge)));
    }

    /** At a table that is no older than the mirror's was at this call. */
    private ReviewedFile upToDate(Versioned<Upload> record) {
        ReviewedFile kept = files.get(record.get().id());
        if (kept != null) {
            try {
                ReviewedFile file = caughtUp(record.get(), kept);
                if (file != null) {
                    return file;
                }
            } catch (RuntimeException e) {
                // What it was last set against has left the history.
                if (!Damage.isLoss(e)) {
                    throw e;
                }
            }
        }
        ReviewedFile file = caughtUp(record.get(), rebuilt(record));
        if (file == null) {
            throw ErrorCode.UNAVAILABLE.because("The table's columns keep changing. Try again.");
        }
        return file;
    }

    /** Null if it must be built anew. */
    private @Nullable ReviewedFile caughtUp(Upload upload, ReviewedFile was) {
        Table table = node.table(upload.table());
        if (was.isOutdatedBy(table)) {
            return null;
        }
        upload.checks().check(table, was.replacement());
        ObjectWriter objects = ObjectWriter.atRandom(node, upload.id())
                .labelled(new Label(upload.table(), node.catalog().revision()));
        ReviewedFile file = was.at(
                table,
                CatchUp.ofBuilder(node, upload.table(), upload.mergeTerms(), () -> objects),
                ReviewedRows.nothing(node, upload));
        files.put(upload.id(), file);
        return file;
    }

    /** Those who ask at once share the work. */
    private ReviewedFile rebuilt(Versioned<Upload> record) {
        long id = record.get().id();
        CompletableFuture<ReviewedFile> work = rebuilding.computeIfAbsent(
                id,
                _ -> node.scheduler().spawn(() -> {
                    try {
                        return log.inSlot(
                                record.get().table(),
                                () -> log.run(
                                        record,
                                        workflow -> workflow.rebuild(new SavedParts(node, parser, workflow).gather())));
                    } finally {
                        rebuilding.remove(id);
                    }
                }));
        return node.await(work);
    }

    /** A small file is built when it is asked for. Merges are taken in only then too, since each time writes a run. */
    private void keepReady(UploadHead head) {
        log.endIfRefused(head.record(node.catalog()));
        Versioned<Upload> record = head.record(node.catalog());
        if (record.value() == null || record.get().progress().state() != Upload.State.IN_REVIEW) {
            return;
        }
        Table table = node.table(head.table());
        ReviewedFile file = files.get(head.id());
        boolean isLost = file == null || file.isOutdatedBy(table);
        if (isLost ? isLarge(head) : requireNonNull(file).hasMergesOf(table)) {
            try {
                file = upToDate(record);
            } catch (AlmanacException e) {
                // Its approval will be told, and the cause may have gone by then.
                if (e.code().isRefusal()
                        || e.code() == ErrorCode.STORAGE_FULL
                        || !node.catalog().holds(record.unchanged())) {
                    return;
                }
                throw e;
            }
        }
        if (file != null) {
            new Staging(node, head.table(), record.unchanged())
                    .keep(file.replacement().file(), table.snapshot().seed());
        }
    }

    private boolean isLarge(UploadHead head) {
        return Part.all(node.catalog(), head.id()).values().stream()
                        .mapToLong(part -> requireNonNull(part.get().parsed())
                                .received()
                                .totals()
                                .bytes())
                        .sum()
                > node.sizes().keyedBytes();
    }

    private static AlmanacException notInReview() {
        return ErrorCode.CONFLICT.because(
                "The upload is not in review. Open it with review=true, and wait until its state is in_review.");
    }
}
