package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Role;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.rebase.EarlierMerges;
import almanac.engine.rebase.LastRoundPractice;
import almanac.engine.rebase.ReadAhead;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Rebaser;
import almanac.engine.rebase.Replacement;
import almanac.engine.storage.Label;
import almanac.engine.task.Tasks;
import almanac.format.keyed.Run;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Table;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Meets a table's many standing edits while a file is still arriving. Once that looks like the previous file, the first
 * round is rehearsed with the previous one, so that only the keys that differ are left to meet after the last byte.
 * For any other file there is a {@link ReadAhead}. Without either the rebase is slower, and no different. Tasks only.
 */
public final class HeadStart implements AutoCloseable {
    /** Up to so many slices of edits take less time to meet than a second round. */
    private static final int FEW_SLICES = 2;

    /** Makes about eight million rows a large file. With fewer, the rest may arrive before a round has ended. */
    private static final int KEYED_BYTES_PER_ROW = 4;

    /** A slow file practises again, on the edits that race it, whenever it has taken this and twice as long. */
    private static final long PRACTICE_PAUSE_MILLIS = 10_000;

    /** More are read ahead only for a slow file. Beside a quick one that gains no time, and holds lookups up: see journal/aged-tables.md. */
    private static final long HARMLESS_EDIT_BYTES = 32 << 20;

    private final Node node;
    private final Staging staging;
    private Upload upload;
    private boolean mayBegin;
    private boolean isClosed;
    private @Nullable Rebaser rehearsing;
    private CompletableFuture<Boolean> rehearsed = CompletableFuture.completedFuture(false);
    private Rebaser.@Nullable Rehearsal rehearsal;
    private @Nullable ReadAhead readAhead;
    private long beganMillis;
    private long nextPracticeMillis = Long.MAX_VALUE;
    private long nextPracticeRows = Long.MAX_VALUE;
    private CompletableFuture<Boolean> practised = CompletableFuture.completedFuture(false);

    public HeadStart(Node node, Upload upload, Staging staging) {
        this.node = node;
        this.upload = upload;
        this.staging = staging;
        // Builders that only take parts won't do the rebase.
        this.mayBegin = upload.plan().commits()
                && upload.earlier() == Terms.Earlier.STAND
                && upload.progress().builder().equals(node.id());
    }

    /** From now on the edits meet the file on this upload's terms. */
    public void goOnAs(Upload revised) {
        upload = revised;
    }

    /** Another chunk of the file has come, which makes so many rows. */
    public void carryOn(boolean isComparing, long rows) {
        if (node.nowMillis() >= nextPracticeMillis) {
            Table table = node.table(upload.table());
            practise(table, rows, isComparing);
            if (!isComparing) {
                readAheadOnce(table);
            }
        }
        if (rows >= nextPracticeRows && practised.isDone()) {
            practise(node.table(upload.table()), rows, isComparing);
        }
        boolean isLarge = rows >= node.sizes().keyedBytes() / KEYED_BYTES_PER_ROW;
        if (!mayBegin || !(isComparing || isLarge)) {
            return;
        }
        Table table = node.table(upload.table());
        boolean rehearses = isComparing && hasManyEdits(table);
        if (!rehearses && !isLarge) {
            return;
        }
        mayBegin = false;
        beganMillis = node.nowMillis();
        if (rehearses) {
            rehearse(table, writer());
            return;
        }
        practise(table, rows, isComparing);
        if (!isComparing) {
            practiseMerges(table);
        }
        if (Run.bytes(table.snapshot().edits()) <= HARMLESS_EDIT_BYTES) {
            readAheadOnce(table);
        }
    }

    private void readAheadOnce(Table table) {
        if (readAhead == null && hasManyEdits(table)) {
            readAhead = new ReadAhead(node, upload.table(), table);
            readAhead.start(nothing(table));
        }
    }

    private boolean hasManyEdits(Table table) {
        return Run.bytes(table.snapshot().edits())
                > (long) FEW_SLICES * node.sizes().sliceBytes();
    }

    private ObjectWriter writer() {
        return ObjectWriter.atRandom(node, upload.id())
                .labelled(new Label(upload.table(), node.catalog().revision()));
    }

    private void rehearse(Table table, ObjectWriter objects) {
        Rebaser rebaser = new Rebaser(node, upload.table(), sameAs(table).unchanged(), () -> objects);
        rehearsing = rebaser;
        rehearsed = node.scheduler()
                .spawn(() -> Tasks.attempt("rehearse a rebase", () -> {
                    rehearsal = rebaser.rehearse(table, nothing(table));
                    rehearsal.rebased().edits().forEach(run -> staging.add(run.files()));
                }));
    }

    /** Nothing uses its result. A round takes several times as long while its code is cold, here and on the copies. */
    private void practise(Table table, long rows, boolean isComparing) {
        // The optimizing compiler wants more calls than one round of few edits makes.
        nextPracticeRows = hasManyEdits(table) ? Long.MAX_VALUE : 2 * rows;
        nextPracticeMillis = 2 * node.nowMillis() - beganMillis + PRACTICE_PAUSE_MILLIS;
        stopRound();
        if (table.base().file().rows() == 0 || node.fileRows().mayBeUnopened(upload.table())) {
            return;
        }
        ObjectWriter objects = writer();
        Rebaser rebaser = new Rebaser(node, upload.table(), sameAs(table), () -> objects);
        rehearsing = isComparing ? rebaser.atHolders() : rebaser;
        practised = node.scheduler()
                .spawn(() -> Tasks.attempt("practise a rebase", () -> {
                    Rebased soFar = rebaser.practise(table, nothing(table));
                    String committer = node.members()
                            .ranked(Role.COMMIT, upload.table().toString())
                            .getFirst();
                    var call =
                            new LastRoundPractice(upload.table(), table.base().version(), soFar);
                    var _ = node.members().call(committer, call, PRACTICE_PAUSE_MILLIS);
                }));
    }

    private void practiseMerges(Table table) {
        if (upload.plan() instanceof UploadPlan.Replace
                && table.standing().meetsFiles()
                && table.base().file().hasRowFiles()
                && !node.fileRows().mayBeUnopened(upload.table())) {
            Runnable practice =
                    () -> EarlierMerges.practise(node, upload.table(), table, upload.mergeTerms(), () -> !isClosed);
            node.scheduler().start("practise merges", () -> Tasks.attempt("practise merges", practice));
        }
    }

    private static Replacement sameAs(Table table) {
        return Replacement.of(table.columns(), table.base().file());
    }

    /** What is done of the first round, for a file that has all arrived and is up to date with that table. */
    public Rebased before(Table table, Replacement replacement, Supplier<ObjectWriter> objects) {
        if (replacement.changes() == null) {
            close();
            return readAhead == null
                    ? nothing(table)
                    : readAhead.firstRound(table, replacement, objects, nothing(table));
        }
        node.await(rehearsed);
        Rebased nothing = nothing(table);
        // The later rounds read the runs that the rehearsal has seen, and those last only as long as the history.
        // Only the difference's keys are met again, and it may lack those of the merged rows that are kept.
        if (rehearsal == null
                || rehearsal.rebased().terms().sender() != nothing.terms().sender()
                || table.hasOtherColumnsThan(rehearsal.table())
                || (replacement.mergedRows().kept() > 0
                        && (replacement.file().differences().isEmpty()
                                || table.base().replacedAt() > upload.base()))
                || nothing.terms().nowMillis() >= rehearsal.untilMillis()
                || node.nowMillis() - beganMillis > node.settings().historyMillis() / 2) {
            return nothing;
        }
        try {
            Rebaser.Rehearsal upToDate = requireNonNull(rehearsing).carryOn(rehearsal, table);
            return nothing.terms().nowMillis() >= upToDate.untilMillis()
                    ? nothing
                    : new Rebaser(node, upload.table(), replacement, objects).correct(upToDate, nothing.terms());
        } catch (AlmanacException | MissingObjectException _) {
            // Only the table as it is now can give cause for a refusal.
            return nothing;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        mayBegin = false;
        nextPracticeMillis = Long.MAX_VALUE;
        nextPracticeRows = Long.MAX_VALUE;
        if (readAhead != null) {
            readAhead.stop();
        }
        stopRound();
    }

    private void stopRound() {
        if (rehearsing != null) {
            rehearsing.stop();
        }
    }

    public Rebased nothing(Table table) {
        boolean reportMayStop = upload.plan().replacesFile()
                && !upload.awaitsApproval()
                && node.settings().pastUploads() > 0;
        return Rebased.nothing(upload.after(table).terms(node.clock().read()), reportMayStop);
    }
}
