package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.client.AlmanacClientException;
import almanac.client.Outcome;
import almanac.client.RefusedException;
import almanac.client.Upload;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The earlier runs of a pipe that is not known to bring their bytes. Nothing tells whether it is their retry or the job's next run, so
 * it is a new upload, unless that would erase what a retry must keep.
 *
 * @param mayGoInParts of this pipe, and so of those with its options
 */
record StoppedRuns(Bookmark bookmark, LaterWrites laterWrites, Transfer pipe, boolean mayGoInParts) {
    /**
     * @param uploads the ids of those that are known to be its own
     * @param isOver it can never commit, and a rerun would find nothing to carry on
     */
    private record Settled(Unsettled run, boolean mayBeSaved, List<String> uploads, boolean isOver) {}

    /**
     * Throws unless the pipe may go on. Its own base must be fixed, so that whatever is written after this look stays.
     *
     * @param opened its own upload in parts
     */
    void settle(@Nullable Upload opened, Output output) throws IOException {
        List<Unsettled> runs = bookmark.stoppedRuns();
        boolean overwrites = !runs.isEmpty() && laterWrites.areOverwritten();
        List<Settled> settled = new ArrayList<>();
        for (Unsettled run : runs) {
            if (overwrites || isSurelyOfThisJob(run)) {
                settled.add(settle(run));
            }
        }
        Set<String> own = new HashSet<>(opened == null ? List.of() : List.of(opened.id()));
        settled.forEach(each -> own.addAll(each.uploads));
        List<String> ownKeys = Stream.concat(Stream.of(bookmark.upload()), runs.stream())
                .flatMap(Unsettled::keysOfItsJob)
                .toList();
        for (Settled each : settled) {
            if ((overwrites || (each.mayBeSaved && merges())) && mayBeFollowed(each.run, own, ownKeys)) {
                throw new Failure(
                        Exit.OUTCOME_UNKNOWN,
                        "the run of this command at " + each.run.begun()
                                + (each.mayBeSaved ? " may have been saved" : " was cut off")
                                + ", and others may have written since: see `almanac history` and `almanac uploads`."
                                + "\nThis run could erase their writes, so it has saved nothing. If its rows are newer than theirs, add --restart");
            }
        }
        settled.stream()
                .filter(Settled::mayBeSaved)
                .forEach(each -> output.remark("The run of this command at " + each.run.begun()
                        + " may have been saved. Its output was different, so this is a new upload."));
        bookmark.forget(
                settled.stream().filter(Settled::isOver).map(Settled::run).toList());
    }

    /** A bare pipe may be another job's, whose rerun will bring its bytes. */
    private static boolean isSurelyOfThisJob(Unsettled run) {
        return run.command().origin() != null || run.content() == null;
    }

    private boolean merges() {
        return bookmark.upload().command().kind() == Unsettled.Kind.MERGE;
    }

    private boolean mayBeFollowed(Unsettled run, Set<String> own, List<String> ownKeys) {
        return run.isOfAnotherLineThan(bookmark.cluster())
                || (merges() && (laterWrites.areBegun(run, ownKeys) || laterWrites.areUnderWay(own)))
                || laterWrites.follow(run, own);
    }

    /** A run saves its content before it sends anything that could commit. */
    private Settled settle(Unsettled run) throws InterruptedIOException {
        boolean mayBeForgotten = run.mayBeForgottenBy(bookmark.cluster());
        boolean mayBeSaved = mayBeForgotten && run.content() != null;
        List<Upload> uploads = new ArrayList<>(partsOf(run).stream().toList());
        boolean aborts = (mayBeForgotten || isSurelyOfThisJob(run))
                && !uploads.isEmpty()
                && Delivery.isOpen(uploads.getFirst().status());
        if (aborts) {
            Delivery.abortIfOpen(uploads.getFirst());
        }
        if (run.content() != null && pipe.hasOutcome(run.key())) {
            Optional<Upload> whole = laterWrites.uploadUnder(run.key());
            whole.ifPresent(uploads::add);
            mayBeSaved |= whole.isEmpty();
        }
        for (Upload upload : uploads) {
            mayBeSaved |= isSaved(upload);
        }
        return new Settled(
                run,
                mayBeSaved,
                uploads.stream().map(Upload::id).toList(),
                !mayBeSaved && (aborts || run.content() == null));
    }

    /** Under a key that the cluster doesn't know, this opens an upload. */
    private Optional<Upload> partsOf(Unsettled run) {
        if (!mayGoInParts) {
            return Optional.empty();
        }
        return switch (Outcome.ofRetry(() -> pipe.open(run.key() + Delivery.OF_PARTS))) {
            case Outcome.Committed<Upload>(Upload parts) -> Optional.of(parts);
            case Outcome.Refused<Upload> _ -> Optional.empty();
            case Outcome.Unknown<Upload>(AlmanacClientException cause) -> throw cause;
        };
    }

    /** It waits for a commit that has begun. */
    private static boolean isSaved(Upload upload) throws InterruptedIOException {
        if (Delivery.isOpen(upload.status())) {
            return false;
        }
        try {
            return !upload.await(_ -> {}).isInReview();
        } catch (RefusedException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the upload was interrupted");
        }
    }
}
