package almanac.engine.commit;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import almanac.engine.core.Request;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Rebaser;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.TooWideException;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Enters in a draft the opening or the end of an upload: the committer's side of {@code UploadWorkflow}. */
final class UploadOperations {
    /** Edits wait during the last round, so the builder does another if that would read more than this many slices. */
    private static final int LAST_ROUND_SLICES = 2;

    /** A builder that hasn't caught up with the edits in so many rounds never will, unless they wait. */
    private static final int MAX_ROUNDS = 10;

    /** A round here may write this part of a run's file. The one that can't be left to the builder may write a whole one. */
    private static final int ROUND_SHARE = 4;

    private final Node node;
    private final History history;
    private final Draft draft;
    private final Table table;
    private final DraftPlacement placement;

    UploadOperations(Node node, History history, Draft draft, DraftPlacement placement) {
        this.node = node;
        this.history = history;
        this.draft = draft;
        this.table = draft.table();
        this.placement = placement;
    }

    Outcome open(Upload asked, @Nullable SmallFile file) {
        Request request = asked.request();
        if (asked.resumable()) {
            return draft.onceAlone(request, () -> {
                Upload upload = asked.from(table.version(), placement.settings(), node.settings());
                upload.checks().checkOpening(table, history);
                return record(upload);
            });
        }
        // Its commit needs no such check, since a tenant's deletion closes its uploads.
        draft.requireTenantOf(request);
        Key key = draft.keyOf(request);
        Key ownKey = Remembered.keyOfUpload(draft.hash(), asked.id());
        draft.readOutcomes(List.of(key, ownKey));
        Remembered earlier = draft.outcome(key);
        if (earlier != null && earlier.isFinal()) {
            return earlier.replayFor(request);
        }
        Remembered own = draft.outcome(ownKey);
        if (own != null) {
            return own.outcome();
        }
        long base = earlier != null && earlier.outcome() instanceof Outcome.Opened cutShort
                ? cutShort.base()
                : table.version();
        Upload upload = asked.from(base, placement.settings(), node.settings());
        Outcome.Ended ended = file == null ? null : commitAtOnce(upload, file);
        if (ended != null) {
            return remember(upload, ended);
        }
        Outcome.Opened opened = record(upload);
        draft.remember(ownKey, new Remembered(opened));
        if (asked.bindsKey() && earlier == null) {
            draft.remember(key, new Remembered(request, new Outcome.Opened(asked.id(), base, false)));
        }
        return opened;
    }

    Outcome commit(Operation.CommitUpload commit) {
        Rebased soFar = commit.rebased();
        if (table.base().replacedAt() <= commit.upload().base()
                && soFar.rounds() < MAX_ROUNDS
                && Run.bytes(soFar.unseen(table))
                        > (long) LAST_ROUND_SLICES * node.sizes().sliceBytes()) {
            return new Outcome.Behind();
        }
        try {
            return end(commit.upload(), commit.guards(), () -> rebaseAndReplace(commit));
        } catch (TooWideException _) {
            if (soFar.rounds() < MAX_ROUNDS) {
                return new Outcome.Behind();
            }
            throw Budget.tooMany("The table's rows are edited faster than the upload can rebase them: its last round"
                    + " may write " + roundBytes(soFar) + " bytes. Try again when there are fewer edits.");
        }
    }

    Outcome commit(Operation.CommitEdits commit) {
        return end(commit.upload(), List.of(commit.guard()), () -> edit(commit));
    }

    Outcome close(Operation.CloseUpload close) {
        return end(close.upload(), List.of(close.guard()), close::end);
    }

    /** Null if the builder has more to do: to build the file again, to rebase many edits, or to refuse the upload. */
    private Outcome.@Nullable Ended commitAtOnce(Upload upload, SmallFile file) {
        Rebased rebased;
        try {
            upload.checks().checkOpening(table, history);
            if (!file.suits(upload, table)
                    || Run.bytes(table.snapshot().edits()) > node.sizes().inlineMergeBytes()) {
                return null;
            }
            rebased = rebase(
                    upload,
                    file.built(),
                    Rebased.nothing(upload.terms(node.clock().read()), /* reportMayStop= */ false));
        } catch (TooWideException _) {
            return null;
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return null;
        }
        return replaceBase(upload, file.built(), rebased, file.digest());
    }

    private Outcome.Opened record(Upload upload) {
        draft.transaction().replace(new Versioned<>(Upload.FAMILY, Ids.text(upload.id()), 0, null), upload);
        placement.giveHolders();
        return new Outcome.Opened(upload.id(), upload.base(), upload.resumable());
    }

    /** One swap checks the upload's record, deletes it, saves the upload's end and moves the pointer. */
    private Outcome end(Upload upload, List<PointerStore.Condition> guards, Supplier<Outcome.Ended> decide) {
        Key ownKey = Remembered.keyOfUpload(draft.hash(), upload.id());
        Key key = draft.keyOf(upload.request());
        draft.readOutcomes(List.of(ownKey, key));
        Remembered own = draft.outcome(ownKey);
        Remembered bound = upload.bindsKey() ? draft.outcome(key) : null;
        Outcome replay = bound != null && bound.isFinal() ? bound.replayFor(upload.request()) : null;
        if (own != null && own.outcome() instanceof Outcome.Ended ended) {
            return replay != null ? replay : ended;
        }
        if (!draft.guard(guards)) {
            return new Outcome.Fenced();
        }
        Outcome outcome = replay != null ? replay : remember(upload, decide.get());
        draft.transaction().delete(guards.getFirst());
        if (replay != null) {
            // A twin of this upload under the same key got there first.
            draft.remember(ownKey, new Remembered(upload.aborted()));
        }
        return outcome;
    }

    private Outcome.Ended remember(Upload upload, Outcome.Ended ended) {
        draft.remember(Remembered.keyOfUpload(draft.hash(), upload.id()), new Remembered(ended));
        if (upload.bindsKey() && Upload.bindsKey(ended)) {
            draft.remember(draft.keyOf(upload.request()), new Remembered(upload.request(), ended));
        }
        return ended;
    }

    private Outcome.Ended rebaseAndReplace(Operation.CommitUpload commit) {
        Upload upload = commit.upload();
        Replacement replacement = commit.replacement();
        Rebased rebased;
        try {
            rebased = rebase(upload, replacement, commit.rebased());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return Outcome.Ended.without(upload, Upload.State.REFUSED, e.problem(), commit.digest());
        }
        return replaceBase(upload, replacement, rebased, commit.digest());
    }

    /** A file that changes nothing makes no version. */
    private Outcome.Ended edit(Operation.CommitEdits commit) {
        Upload upload = commit.upload();
        Run change;
        try {
            upload.tokens().forEach(draft::authorize);
            change = commit.export().entries(node, upload, table, ObjectStore.Lane.PROMPT);
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return Outcome.Ended.without(upload, Upload.State.REFUSED, e.problem(), commit.digest());
        }
        if (!change.isEmpty()) {
            draft.edit(
                    List.of(upload.request().token()),
                    upload.id(),
                    commit.export().changes(),
                    change);
        }
        return commit.export().end(upload, draft.table(), commit.digest());
    }

    private Rebased rebase(Upload upload, Replacement replacement, Rebased soFar) {
        upload.tokens().forEach(draft::authorize);
        upload.checks().check(table, replacement);
        if (!soFar.unseen(table).isEmpty()) {
            draft.awaitRoom(Math.min(roundBytes(soFar), Rebaser.mostWrittenBytes(table, replacement)));
        }
        return new Rebaser(node, draft.name(), replacement, roundBytes(soFar)).advance(table, soFar);
    }

    private long roundBytes(Rebased soFar) {
        return Math.max(
                Limits.LIGHT_BYTES, node.sizes().runFileBytes() / (soFar.rounds() < MAX_ROUNDS ? ROUND_SHARE : 1));
    }

    private Outcome.Ended replaceBase(Upload upload, Replacement built, Rebased rebased, @Nullable String digest) {
        boolean restores = upload.plan() instanceof UploadPlan.Restore;
        Replacement replacement = !restores && repeatsPreviousFile(built) ? built.unchanged() : built;
        Base.Live content = rebased.contentOf(table, replacement);
        draft.replace(
                restores ? Commit.Kind.RESTORE : Commit.Kind.REPLACE,
                upload.request().token(),
                upload.id(),
                replacement.knownChanges(),
                draft.nextBase(
                        restores ? content : content.uploadedAt(node.scheduler().wallMillis())),
                rebased.editsOver(table, replacement));
        if (restores && table.base().content() instanceof Base.Dropped dropped && dropped.settings().length > 0) {
            placement.bringBack(dropped);
        } else {
            placement.giveHolders();
        }
        UploadResult result = UploadResult.of(upload, draft.table().version(), table, replacement, rebased, null);
        return result.end(Upload.State.COMMITTED, rebased, digest);
    }

    /** Whether a file that came for the pack is, byte for byte, the one that the store and the copies have already. */
    private boolean repeatsPreviousFile(Replacement replacement) {
        List<FileRef> previous = table.base().file().files();
        List<FileRef> files = replacement.file().files();
        if (replacement.changes() != null
                || previous.size() != 1
                || files.size() != 1
                || !(files.getFirst().address() instanceof Address.Inline(byte[] bytes))
                || !files.getFirst().at(previous.getFirst().address()).equals(previous.getFirst())
                || !replacement.schema().equals(table.schema())) {
            return false;
        }
        return node.await(node.files()
                .readOnce(previous.getFirst(), ObjectStore.Lane.PROMPT)
                .handle((stored, _) -> Arrays.equals(stored, bytes)));
    }
}
