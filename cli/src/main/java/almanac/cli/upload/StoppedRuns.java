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
import java.util.List;

/**
 * The earlier runs of a pipe that is not known to bring their bytes. Nothing tells whether it is their retry or the job's next run, so
 * it is a new upload, unless that would erase what a retry must keep.
 *
 * @param mayGoInParts of this pipe, and so of those with its options
 */
record StoppedRuns(Bookmark bookmark, LaterWrites laterWrites, Transfer pipe, boolean mayGoInParts) {
    /** Throws unless the pipe may go on. Its own base must be fixed, so that whatever is written after this look stays. */
    void settle(Output output) throws IOException {
        List<Unsettled> runs = bookmark.stoppedRuns();
        boolean overwrites = !runs.isEmpty() && laterWrites.areOverwritten();
        List<Unsettled> ended = new ArrayList<>();
        for (Unsettled run : runs) {
            // A bare pipe may be another job's, whose rerun will bring its bytes.
            boolean isOwn = run.command().origin() != null || run.content() == null;
            if (!isOwn && !overwrites) {
                continue;
            }
            if (bookmark.restarts()) {
                ended.add(run);
                continue;
            }
            boolean mayBeSaved = mayBeSaved(run, isOwn);
            boolean mayErase = overwrites || (mayBeSaved && run.command().kind() == Unsettled.Kind.MERGE);
            if (mayErase && laterWrites.follow(run, mayBeSaved)) {
                throw new Failure(
                        Exit.OUTCOME_UNKNOWN,
                        "the run of this command at " + run.begun()
                                + (mayBeSaved ? " may have been saved" : " was cut off")
                                + ", and others may have written since: see `almanac history`.\nThis run could erase their"
                                + " writes, so it has saved nothing. If its rows are newer than theirs, add --restart");
            }
            if (mayBeSaved) {
                output.remark("The run of this command at " + run.begun()
                        + " may have been saved. Its output was different, so this is a new upload.");
            } else if (isOwn) {
                ended.add(run);
            }
        }
        bookmark.forget(ended);
    }

    /** A run saves its content before it sends anything that could commit. */
    private boolean mayBeSaved(Unsettled run, boolean abortsParts) throws InterruptedIOException {
        return (mayGoInParts && areSaved(run.key() + Delivery.OF_PARTS, abortsParts))
                || (run.content() != null && pipe.hasOutcome(run.key()));
    }

    /** It waits for a commit that has begun. */
    private boolean areSaved(String keyOfParts, boolean aborts) throws InterruptedIOException {
        return switch (Outcome.ofRetry(() -> pipe.open(keyOfParts))) {
            case Outcome.Committed<Upload>(Upload parts) -> areSaved(parts, aborts);
            case Outcome.Refused<Upload> _ -> false;
            case Outcome.Unknown<Upload>(AlmanacClientException cause) -> throw cause;
        };
    }

    private static boolean areSaved(Upload parts, boolean aborts) throws InterruptedIOException {
        if (aborts) {
            Delivery.abortIfOpen(parts);
        } else if (Delivery.isOpen(parts.status())) {
            return false;
        }
        try {
            return !parts.await(_ -> {}).isInReview();
        } catch (RefusedException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the upload was interrupted");
        }
    }
}
