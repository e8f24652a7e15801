package almanac.cli.upload;

import static almanac.cli.terminal.Text.count;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Progress;
import almanac.client.AlmanacClientException;
import almanac.client.Outcome;
import almanac.client.OutcomeUnknownException;
import almanac.client.RefusedException;
import almanac.client.TableName;
import almanac.client.Upload;
import almanac.client.UploadResult;
import almanac.client.UploadStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes one run of an upload to its key's outcome. Every run does the same, whether it is the first or not:
 *
 * <ol>
 *   <li>It has the cluster fix the base under the {@link Bookmark}'s key, before any reading.
 *   <li>It saves the content's fingerprint, and takes an earlier run's key if that had the same. If no earlier run can have, it sends parts meanwhile.
 *       A pipe with other bytes first settles the runs that stopped before it.
 *   <li>It sends what the cluster lacks, and asks for the commit.
 *   <li>It reports the outcome that the cluster has recorded. Nothing else ends the bookmark.
 * </ol>
 */
final class Delivery {
    /** A pipe's base is fixed for both ways before its first bytes choose one, and each way needs a key. */
    static final String OF_PARTS = "-parts";

    interface Way {
        Outcome<UploadResult> go() throws IOException, InterruptedException;
    }

    private final Bookmark bookmark;
    private final Output output;
    private final Progress progress;
    private final TableName table;
    private final LaterWrites laterWrites;

    /** Throws if a folder no longer has the files that it had. */
    private final InParts.Step requireSameFiles;

    private @Nullable Upload opened;

    /** Why this run gave its upload up, which says more than the abort that the cluster has recorded. */
    private @Nullable Failure obstacle;

    private boolean hasAskedToCommit;
    private boolean hasSentAll;

    /** Saves the fingerprint of files whose parts are being sent. */
    private @Nullable CompletableFuture<?> identifying;

    Delivery(
            LaterWrites laterWrites,
            Bookmark bookmark,
            Output output,
            Progress progress,
            InParts.Step requireSameFiles) {
        this.laterWrites = laterWrites;
        this.requireSameFiles = requireSameFiles;
        this.bookmark = bookmark;
        this.output = output;
        this.progress = progress;
        this.table = laterWrites.table().name();
    }

    /** Throws any outcome but a commit. The caller ends the bookmark of that, once it has shown the result. */
    UploadResult by(Way way) throws IOException, InterruptedException {
        Outcome<UploadResult> outcome;
        try {
            outcome = way.go();
        } catch (AlmanacClientException failure) {
            outcome = Outcome.ofFailure(failure, bookmark.isRetry());
        } finally {
            // Or it might save the bookmark again after its end.
            awaitIdentifying();
        }
        return switch (outcome) {
            case Outcome.Committed(UploadResult result) -> result;
            case Outcome.Refused(RefusedException refused) -> {
                bookmark.endUnwritten();
                throw obstacle != null ? obstacle : new Failure(Exit.of(outcome), Failure.errorOf(refused));
            }
            case Outcome.Unknown(AlmanacClientException cause) -> throw leftOpen(Exit.of(outcome), cause);
        };
    }

    /** @param uncut the same file as one part */
    Outcome<UploadResult> ofFile(Transfer file, ManyFiles uncut, boolean mayBeCut)
            throws IOException, InterruptedException {
        boolean isCuttable = mayBeCut && file.isCsv();
        if (bookmark.awaitsContent()) {
            // The way depends on the size of the parts, and that on whose bytes these are.
            beforeReading(() -> file.fixBase(bookmark.key()));
            if (isCuttable && file.fillsSeveralParts()) {
                beforeReading(() -> open(file));
            } else if (bookmark.isInParts()) {
                beforeReading(() -> open(uncut));
            }
            identify(file);
        }
        if (isCuttable && file.fillsSeveralParts()) {
            return inParts(file);
        }
        return bookmark.isInParts() ? ofFiles(uncut) : inOneRequest(file);
    }

    Outcome<UploadResult> ofFiles(ManyFiles files) throws IOException, InterruptedException {
        return bookmark.hasGivenKey() ? underGivenKey(files) : inParts(files);
    }

    private Outcome<UploadResult> inOneRequest(Transfer file) throws IOException {
        if (!bookmark.knowsContent()) {
            beforeReading(() -> file.fixBase(bookmark.key()));
            identify(file);
        }
        discardOpened();
        if (bookmark.mayBeNew() && !file.hasOutcome(bookmark.key())) {
            requireUnfollowed();
        }
        file.fixBase(bookmark.key());
        requireSameFiles.run();
        hasAskedToCommit = true;
        return new Outcome.Committed<>(file.inOneRequest(bookmark.key()));
    }

    /**
     * The user holds the key, so the bookmark can't tell whether it comes back with the same files. The cluster does: all parts are sent
     * again, and they and the commit have keys that follow from the upload.
     */
    private Outcome<UploadResult> underGivenKey(ManyFiles files) throws IOException, InterruptedException {
        Upload upload = files.open(bookmark.key());
        opened = upload;
        identify(files);
        Outcome<UploadResult> outcome = finish(files, upload);
        if (outcome instanceof Outcome.Committed && !hasSentAll) {
            try {
                files.requireToBeThoseOf(upload);
            } catch (Failure failure) {
                if (!failure.error().path("code").asString("").equals("idempotency_key_reused")) {
                    throw new Failure(Exit.UNAVAILABLE, failure.error()).underGivenKey(bookmark.key());
                }
                bookmark.endUnwritten();
                throw failure;
            }
        }
        return outcome;
    }

    private Outcome<UploadResult> inParts(InParts files) throws IOException, InterruptedException {
        if (!bookmark.knowsContent()) {
            beforeReading(() -> open(files));
            if (bookmark.awaitsContent() || !files.isSlowToRead()) {
                identify(files);
            } else {
                // On a quarter of the cores, since the first parts are more urgent.
                identifying = CompletableFuture.runAsync(
                        () -> identifyAside(files),
                        new ForkJoinPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4)));
            }
        }
        return finish(files, open(files));
    }

    /** @param guard throws if the pipe may not be trusted. It runs once the base is fixed, so that what it saw still holds */
    Outcome<UploadResult> fromPipe(Transfer pipe, boolean mayGoInParts, Runnable guard)
            throws IOException, InterruptedException {
        beforeReading(() -> pipe.fixBase(bookmark.key()));
        if (mayGoInParts) {
            beforeReading(() -> open(pipe));
        }
        InParts.Step beginAnew = () -> {
            guard.run();
            new StoppedRuns(bookmark, laterWrites, pipe, mayGoInParts).settle(opened, output);
        };
        boolean isCuttable;
        try {
            boolean mayBeRerun = bookmark.awaitsContent();
            if (!mayBeRerun) {
                beginAnew.run();
            }
            isCuttable = mayGoInParts && pipe.isCsv();
            if (!isCuttable || mayBeRerun || pipe.mayBeForSpreadsheet()) {
                pipe.spool();
                pipe.checkLastLine();
                pipe.checkApostrophes();
                // Before the content is saved, or a rerun would carry this one on.
                if (mayBeRerun && !bookmark.recognises(contentOf(pipe))) {
                    beginAnew.run();
                }
                identify(pipe);
            }
        } catch (Failure | IOException unsent) {
            discardOpened();
            bookmark.endUnsent();
            throw unsent;
        }
        return isCuttable && !bookmark.isOneRequest() ? finish(pipe, open(pipe)) : inOneRequest(pipe);
    }

    /** Under the first run's key these bytes would lose to whatever came since, which is wrong if they are a job's next file. */
    private void requireUnfollowed() {
        if (laterWrites.follow(bookmark.upload(), Set.of())) {
            throw new Failure(
                    Exit.OUTCOME_UNKNOWN,
                    "the run at " + bookmark.upload().begun()
                            + " had these bytes and got no outcome, and another upload may have followed: see `almanac history`."
                            + "\nThis run has saved nothing. To upload the file now, over whatever came since, add --restart");
        }
    }

    /** A refusal may be the work of an earlier run's commit, so it waits until the content has told. The key keeps it. */
    private void beforeReading(Supplier<?> fixBase) {
        try {
            var _ = fixBase.get();
        } catch (RefusedException refused) {
            if (!bookmark.awaitsContent()) {
                throw refused;
            }
        } catch (OutcomeUnknownException unknown) {
            if (!bookmark.awaitsContent() || !isOfFullStore(unknown)) {
                throw unknown;
            }
        }
    }

    private void identify(InParts files) throws IOException {
        if (bookmark.identify(contentOf(files))) {
            discardOpened();
        }
    }

    private static String contentOf(InParts files) throws IOException {
        return Long.toHexString(files.fingerprint());
    }

    private void identifyAside(InParts files) {
        try {
            identify(files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** If it failed, the content is still unknown. */
    private void awaitIdentifying() {
        if (identifying != null) {
            var _ = identifying.exceptionally(_ -> null).join();
        }
    }

    /** A later run must be able to tell that it has the same bytes. */
    private void prepareToCommit(InParts files) throws IOException {
        awaitIdentifying();
        if (!bookmark.knowsContent()) {
            identify(files);
        }
        requireSameFiles.run();
        hasAskedToCommit = true;
    }

    private Upload open(InParts files) {
        if (opened == null) {
            opened = files.open(bookmark.key() + OF_PARTS);
        }
        return opened;
    }

    private void discardOpened() {
        Upload unwanted = opened;
        opened = null;
        if (unwanted != null) {
            // If this fails, the cluster aborts it in time.
            var _ = Outcome.of(unwanted::abort);
        }
    }

    /** The refusal of one request is never the upload's outcome, since another run may have committed it. */
    private Outcome<UploadResult> finish(InParts files, Upload upload) throws IOException, InterruptedException {
        try {
            if (bookmark.mayBeNew() && isOpen(upload.status())) {
                requireUnfollowed();
            }
            close(files, upload);
        } catch (RefusedException refused) {
            return new Outcome.Unknown<>(refused);
        }
        try {
            return new Outcome.Committed<>(upload.await(status -> progress.show(() -> describe(status))));
        } catch (RefusedException recorded) {
            if (obstacle == null || obstacle.error().path("code").asString("").equals("upload_closed")) {
                obstacle = files.explain(recorded);
            }
            return new Outcome.Refused<>(recorded);
        }
    }

    /** Leaves the upload ended, or on its way to an end. */
    private void close(InParts files, Upload upload) throws InterruptedException {
        UploadStatus status = upload.status();
        try {
            if (isOpen(status)) {
                commit(files, upload, status.parts());
            }
        } catch (Failure | RefusedException | IOException thrown) {
            giveUp(upload, Failure.explain(thrown).orElseThrow());
        } catch (OutcomeUnknownException unknown) {
            if (!isOfFullStore(unknown)) {
                throw unknown;
            }
            giveUp(upload, new Failure(Exit.REFUSED, errorOf(unknown, "")));
        }
    }

    private void commit(InParts files, Upload upload, List<Integer> saved) throws IOException, InterruptedException {
        if (files.isCutHere() && bookmark.isOfAnotherBuild()) {
            // The rows between its cuts and this build's would be in no part.
            throw new Failure(
                    Exit.REFUSED,
                    "another build of almanac began this upload, and may have cut the file elsewhere. So it was aborted,"
                            + " and wrote nothing.\nThe same command now starts a new one, over whatever came since.");
        }
        if (saved.isEmpty() && (identifying != null || bookmark.knowsContent())) {
            if (files.commitIfSame(upload, () -> prepareToCommit(files)).isPresent()) {
                output.remark("This is the table's last file again, so it was not sent.");
                return;
            }
            hasAskedToCommit = false;
        } else if (!saved.isEmpty()) {
            output.remark("Resuming upload " + upload.id() + ", which has " + count(saved.size(), "part") + ".");
        }
        int parts = files.sendParts(upload, saved);
        prepareToCommit(files);
        files.startCommit(upload, parts);
        hasSentAll = true;
    }

    private void giveUp(Upload upload, Failure why) {
        obstacle = why;
        abortIfOpen(upload);
    }

    static void abortIfOpen(Upload upload) {
        try {
            if (isOpen(upload.status())) {
                upload.abort();
            }
        } catch (RefusedException tooLate) {
            if (!tooLate.code().equals("upload_closed")) {
                throw tooLate;
            }
        }
    }

    private Failure leftOpen(Exit exit, AlmanacClientException cause) throws IOException {
        boolean isUnwritten = bookmark.isOfDryRun() || !(hasAskedToCommit || bookmark.isRetry());
        if (isUnwritten && isOfFullStore(cause)) {
            bookmark.endUnwritten();
            return new Failure(Exit.REFUSED, errorOf(cause, ""));
        }
        bookmark.keep();
        if (exit != Exit.OUTCOME_UNKNOWN) {
            return new Failure(exit, Failure.errorOf(cause));
        }
        if (cause.code().equals("tenant_changed")) {
            return new Failure(exit, errorOf(cause, "\nTo upload the file into the present tenant, add --restart"));
        }
        if (isUnwritten) {
            return new Failure(
                    Exit.UNAVAILABLE, errorOf(cause, "\nNothing was committed. Run the same command again."));
        }
        if (bookmark.isFoundAgain()) {
            ObjectNode error = errorOf(cause, "\n" + UploadCommand.SAME_COMMAND);
            boolean isKeyEnough = opened == null && hasAskedToCommit;
            return new Failure(exit, isKeyEnough ? error.put("idempotency_key", bookmark.key()) : error);
        }
        return opened == null || bookmark.hasGivenKey()
                ? new Failure(Exit.UNAVAILABLE, errorOf(cause, "")).underGivenKey(bookmark.key())
                : new Failure(
                        exit,
                        errorOf(
                                cause,
                                "\nIt may be saved or not. See: almanac uploads show " + table + " " + opened.id()));
    }

    private static ObjectNode errorOf(AlmanacClientException cause, String cure) {
        return Failure.errorOf(cause)
                .put("message", cause.problem().message() + cure)
                .without("idempotency_key");
    }

    private static boolean isOfFullStore(AlmanacClientException failure) {
        return failure.code().equals("storage_full");
    }

    static boolean isOpen(UploadStatus status) {
        return status.state().equals("open");
    }

    private static String describe(UploadStatus status) {
        if (status.state().equals("staging")) {
            return "Loading into the copies";
        }
        return "Building"
                + (status.files() == 0 ? "" : " " + Progress.bar((double) status.filesDone() / status.files()));
    }
}
