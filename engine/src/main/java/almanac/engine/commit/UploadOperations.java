package almanac.engine.commit;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Deadlines;
import almanac.engine.catalog.Exports;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Request;
import almanac.engine.history.EditTags;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.EditRights;
import almanac.engine.protocol.Fold;
import almanac.engine.protocol.OpenedAt;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.CatchUp;
import almanac.engine.rebase.LeftOut;
import almanac.engine.rebase.Prepared;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Rebaser;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.SupersededException;
import almanac.engine.rebase.TooWideException;
import almanac.engine.tenant.Token;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Key;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Enters in a draft the opening or the end of an upload: the committer's side of {@code UploadWorkflow}. */
final class UploadOperations {
    /** Edits wait during the last round, so the builder does another if that would read more than this many slices. */
    private static final int LAST_ROUND_SLICES = 2;

    /** Or if it would read more than this of the trail: the keys of a few thousand merged rows. */
    private static final int LAST_TRAIL_BYTES = 64 << 10;

    /** A builder that hasn't caught up with the edits in so many rounds never will, unless they wait. */
    private static final int MAX_ROUNDS = 10;

    /** A round here may write this part of a run's file. The one that can't be left to the builder may write a whole one. */
    private static final int ROUND_SHARE = 4;

    private final Node node;
    private final History history;
    private final Draft draft;
    private final Table table;
    private final DraftPlacement placement;
    private final UploadNews news;

    UploadOperations(Node node, History history, Draft draft, DraftPlacement placement) {
        this.node = node;
        this.history = history;
        this.draft = draft;
        this.table = draft.table();
        this.placement = placement;
        this.news = new UploadNews(node, draft);
    }

    Outcome open(Upload asked, @Nullable SmallFile file) {
        Request request = asked.request();
        if (!asked.standsForItsFile()) {
            return draft.onceAlone(request, () -> {
                authorize(asked);
                Upload upload = opened(asked, draft.outcome(draft.keyOf(request)));
                upload.checks().checkOpening(table, history);
                return record(upload);
            });
        }
        // Its commit needs no such check, since a tenant's deletion closes its uploads.
        draft.requireTenantOf(request);
        Key key = draft.keyOf(request);
        Key ownKey = Remembered.keyOfUpload(draft.hash(), asked.id());
        draft.readOutcomes(List.of(key, ownKey, news.key()));
        Remembered earlier = draft.outcome(key);
        if (earlier != null && earlier.isFinal()) {
            return earlier.replayFor(request);
        }
        Remembered own = draft.outcome(ownKey);
        if (own != null) {
            return own.outcome();
        }
        try {
            authorize(asked);
        } catch (AlmanacException refusal) {
            return draft.turnAway(refusal);
        }
        Upload upload = opened(asked, earlier);
        if (upload.resumable() && !upload.checks().mayOpen(table, history)) {
            return new Outcome.Refused(Upload.uncut().problem());
        }
        Outcome.Ended ended = file == null ? null : commitAtOnce(upload, file);
        if (ended != null) {
            return remember(upload, ended);
        }
        Outcome.Opened opened = record(upload);
        draft.remember(ownKey, new Remembered(opened));
        if (asked.bindsKey() && earlier == null) {
            draft.remember(
                    key,
                    new Remembered(
                            request,
                            new Outcome.Opened(asked.id(), baseFor(asked, earlier), false, upload.openedAt())));
            news.begun(upload);
        }
        return opened;
    }

    Outcome commit(Operation.CommitUpload commit) {
        Rebased soFar = commit.rebased();

        try {
            return end(commit.upload(), commit.guards(), () -> rebaseAndReplace(commit));
        } catch (SupersededException _) {
            return new Outcome.Behind();
        } catch (TooWideException _) {
            if (soFar.rounds() < MAX_ROUNDS || table.base().replacedAt() > soFar.through()) {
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
        return end(close.upload(), List.of(close.guard()), () -> {
            draft.leaveBehind(close.unusedBytes());
            return close.end();
        });
    }

    /** One swap binds the key and makes the upload resumable, so a retry either finds it in review or begins anew. */
    Outcome hold(Operation.HoldUpload hold) {
        Upload upload = hold.upload();
        Key key = draft.keyOf(upload.request());
        draft.readOutcomes(List.of(key));
        Remembered bound = upload.bindsKey() ? draft.outcome(key) : null;
        if (bound != null && bound.isFinal()) {
            // A twin got there first, or this very write did.
            return end(upload, List.of(hold.guard()), upload::aborted);
        }
        if (!draft.guard(List.of(hold.guard()))) {
            return new Outcome.Fenced();
        }
        Versioned<Upload> record = new Versioned<>(
                Upload.FAMILY, Ids.text(upload.id()), hold.guard().generation(), upload);
        draft.transaction().replace(record, upload.at(upload.progress().inReview(hold.summary())));
        Outcome.Ended ofKey = upload.outcomeOfKey(hold.reply());
        if (ofKey != null) {
            draft.remember(key, new Remembered(upload.request(), ofKey));
        }
        return hold.reply();
    }

    /** Null if the builder has more to do: to build the file again, to meet merges or many edits, or to refuse the upload. */
    private Outcome.@Nullable Ended commitAtOnce(Upload upload, SmallFile file) {
        Prepared work;
        try {
            upload.checks().checkOpening(table, history);
            if (!file.suits(upload, table)
                    || table.base().replacedAt() > upload.base()
                    || table.standing().meetsFiles()
                    || (upload.mayMeetEditsOf(table) && isExport(file))
                    || upload.checks().guardsChanges(table, LeftOut.NONE)
                    || Run.bytes(table.snapshot().edits()) > node.sizes().inlineMergeBytes()) {
                return null;
            }
            Replacement built = comparedWithLastFile(upload, file.built());
            if (built == null) {
                return null;
            }
            check(upload, built);
            checkGuards(upload, built);
            work = catchUp(
                    upload,
                    new Prepared(
                            table,
                            built,
                            Rebased.nothing(upload.terms(node.clock().read()), /* reportMayStop= */ false)));
        } catch (TooWideException _) {
            return null;
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return null;
        }
        return replaceBase(upload, work, file.digest());
    }

    /** Makes the swap depend on the answer, since the mirror may be behind. */
    private boolean isExport(SmallFile file) {
        Versioned<Exports> exports =
                node.catalog().read(Exports.FAMILY, draft.name().toString());
        draft.transaction().require(exports.unchanged());
        return exports.value() != null && exports.get().find(file.digest()).isPresent();
    }

    /** An attempt that was cut short has bound its base to the key, whichever way the file comes next. A sync names that of its failed pass. */
    private long baseFor(Upload asked, @Nullable Remembered earlier) {
        long own = earlier != null && earlier.outcome() instanceof Outcome.Opened cutShort
                ? cutShort.base()
                : table.version();
        return Math.min(
                own, Objects.requireNonNullElse(asked.options().ruleOptions().firstSeenAt(), own));
    }

    /** It has no origin if the table no longer tells what came after its base. Its checks then refuse it. */
    private Upload opened(Upload asked, @Nullable Remembered earlier) {
        long version = baseFor(asked, earlier);
        Upload upload = asked.from(version, placement.settings(), node.settings());
        Origin origin = Origin.find(upload, table, history);
        OpenedAt at = momentFor(asked, earlier);
        if (Objects.equals(asked.options().ruleOptions().firstSeenAt(), version)) {
            at = at.backAt(version, table, history);
        }
        if (origin == null || at == null) {
            return upload.startingFrom(null);
        }
        long lapsedMillis = table.standing()
                .lapsedFor(
                        asked.options().ruleOptions().ageMillis(),
                        at.millis(),
                        upload.policy().effectiveMergeHours());
        return upload.startingFrom(origin.opened(new Origin.Opening(version, table.version()), at, lapsedMillis));
    }

    /** An attempt that was cut short has bound its moment to the key too. */
    private OpenedAt momentFor(Upload asked, @Nullable Remembered earlier) {
        if (earlier != null && earlier.outcome() instanceof Outcome.Opened cutShort) {
            return Objects.requireNonNullElse(cutShort.at(), OpenedAt.UNKNOWN);
        }
        Standing standing = table.standing();
        boolean needsTime = asked.plan() instanceof UploadPlan.Replace && standing.meetsFiles();
        return new OpenedAt(draft.revision(), needsTime ? node.clock().read().millis() : 0, standing.lastMillis());
    }

    private Outcome.Opened record(Upload upload) {
        draft.transaction().replace(new Versioned<>(Upload.FAMILY, Ids.text(upload.id()), 0, null), upload);
        placement.giveHolders();
        return new Outcome.Opened(upload.id(), upload.base(), upload.resumable());
    }

    /** One swap checks the upload's record, deletes it, saves the upload's end and moves the pointer. */
    private Outcome end(Upload upload, List<PointerStore.Condition> guards, Supplier<Outcome> decide) {
        Key ownKey = Remembered.keyOfUpload(draft.hash(), upload.id());
        Key key = draft.keyOf(upload.request());
        draft.readOutcomes(List.of(ownKey, key, news.key()));
        Remembered own = draft.outcome(ownKey);
        Remembered bound = upload.bindsKey() ? draft.outcome(key) : null;
        Outcome replay = bound != null && bound.isFinal() ? bound.replayFor(upload.request()) : null;
        if (own != null && own.outcome() instanceof Outcome.Ended ended) {
            return replay != null ? replay : ended;
        }
        if (!draft.guard(guards)) {
            return new Outcome.Fenced();
        }
        Outcome outcome = replay != null ? replay : decide.get();
        if (outcome instanceof Outcome.Behind) {
            return outcome;
        }
        draft.transaction().delete(guards.getFirst());
        if (replay != null) {
            // A twin of this upload under the same key got there first.
            draft.remember(ownKey, new Remembered(upload.aborted()));
        } else {
            remember(upload, (Outcome.Ended) outcome);
        }
        return outcome;
    }

    private Outcome.Ended remember(Upload upload, Outcome.Ended ended) {
        news.ended(upload, ended);
        draft.remember(Remembered.keyOfUpload(draft.hash(), upload.id()), new Remembered(ended));
        Outcome.Ended ofKey = upload.outcomeOfKey(ended);
        if (ofKey != null) {
            draft.remember(draft.keyOf(upload.request()), new Remembered(upload.request(), ofKey));
        }
        return ended;
    }

    private Outcome rebaseAndReplace(Operation.CommitUpload commit) {
        Upload upload = commit.upload();
        Prepared work;
        // A committer that is new to the table may know only of a version before the one that the upload has met.
        if (table.version() < commit.rebased().through()) {
            return new Outcome.Behind();
        }
        if (upload.tokens().stream().anyMatch(credential -> Token.isInDoubt(node, credential))) {
            throw ErrorCode.UNAVAILABLE.because(
                    "The upload's token may just have expired, but most nodes haven't said so. Try again, and check the nodes' clocks.");
        }
        try {
            authorize(upload);
            upload.checks().check(table);
            Prepared sent = asSent(commit);
            if (sent == null || isFarBehind(sent)) {
                return new Outcome.Behind();
            }
            check(upload, commit.replacement());
            work = catchUp(upload, wouldCrossReplace(sent.replacement()) ? sent.asDifference() : sent);
            checkGuards(upload, work.replacement());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return Outcome.Ended.without(upload, Upload.State.REFUSED, e.problem(), commit.digest());
        }
        return replaceBase(upload, work, commit.digest());
    }

    /** Null if the base that it met has left the history. */
    private @Nullable Prepared asSent(Operation.CommitUpload commit) {
        Snapshot met = table.snapshot()
                .numbered(commit.rebased().through())
                .move(commit.metBase(), UnaryOperator.identity(), UnaryOperator.identity());
        try {
            Table then = met.base().equals(table.snapshot().base())
                    ? new Table(met, table.base())
                    : node.snapshots().withBase(met);
            return new Prepared(then, commit.replacement(), commit.rebased());
        } catch (MissingObjectException _) {
            return null;
        }
    }

    private boolean isFarBehind(Prepared work) {
        boolean isLong = work.editBytesBehind(table)
                        > (long) LAST_ROUND_SLICES * node.sizes().sliceBytes()
                || work.trailBytesBehind(table) > LAST_TRAIL_BYTES;
        return work.isOutdatedBy(table) || (isLong && work.rebased().rounds() < MAX_ROUNDS);
    }

    /** Whether it is a merge that writes the row files anew. Like a fold, that gives way to a replace that may hold their rows' numbers. */
    private boolean wouldCrossReplace(Replacement replacement) {
        if (replacement.merged() == null
                || replacement.changes() != null
                || !table.base().file().hasRowFiles()) {
            return false;
        }
        node.catalog().awaitRevision(draft.generation());
        return Fold.isRaced(node.catalog(), draft.name());
    }

    /** A file that changes nothing makes no version. */
    private Outcome.Ended edit(Operation.CommitEdits commit) {
        Upload upload = commit.upload();
        EditTags tags = new EditTags(node, upload.policy(), /* mayExpire= */ false);
        Run change;
        try {
            authorize(upload);
            change = commit.export().entries(node, upload, table, tags, draft.lane());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return Outcome.Ended.without(upload, Upload.State.REFUSED, e.problem(), commit.digest());
        }
        if (!change.isEmpty()) {
            draft.changeDeadlines(tags::addTo);
            draft.edit(upload.request(), upload.id(), commit.export().changes(), change);
        }
        return commit.export().end(upload, draft.table(), commit.digest());
    }

    private void check(Upload upload, Replacement replacement) {
        authorize(upload);
        upload.checks().check(table, replacement);
        if (EditRights.bind(node.catalog(), upload)) {
            EditRights.checkColumns(table, replacement);
        }
    }

    private void checkGuards(Upload upload, Replacement replacement) {
        upload.checks().checkGuards(table, replacement);
        if (EditRights.bind(node.catalog(), upload)) {
            EditRights.checkRows(table, replacement);
        }
    }

    private void authorize(Upload upload) {
        upload.tokens().forEach(draft::authorize);
        if (EditRights.bind(node.catalog(), upload)) {
            EditRights.checkOptions(upload.options(), upload.plan(), table, placement.settings(), node.settings());
        }
        String approver = upload.progress().approvedBy();
        if (approver != null && EditRights.binds(node.catalog(), approver)) {
            EditRights.checkApproval(placement.settings());
        }
    }

    private Prepared catchUp(Upload upload, Prepared work) {
        long mostBytes = roundBytes(work.rebased());
        if (work.editBytesBehind(table) + work.trailBytesBehind(table) > 0) {
            draft.awaitRoom(Math.min(mostBytes, Rebaser.mostWrittenBytes(table, work.replacement())));
        }
        return CatchUp.ofCommitter(node, draft.name(), upload.mergeTerms(), mostBytes)
                .to(table, work);
    }

    private long roundBytes(Rebased soFar) {
        return Math.max(
                Limits.LIGHT_BYTES, node.sizes().runFileBytes() / (soFar.rounds() < MAX_ROUNDS ? ROUND_SHARE : 1));
    }

    private Outcome.Ended replaceBase(Upload upload, Prepared work, @Nullable String digest) {
        boolean restores = upload.plan() instanceof UploadPlan.Restore;
        Replacement replacement = work.replacement();
        Rebased rebased = work.rebased();
        ColumnSuccession columns = ColumnSuccession.of(draft, placement, replacement.columns(), restores);
        Base.Live content = rebased.contentOf(table, replacement).with(columns.columns());
        Base base = new Succession(node, history, draft, upload, work)
                .baseWith(
                        restores ? content : content.uploadedAt(node.scheduler().wallMillis()));
        draft.replace(
                restores ? Commit.Kind.RESTORE : Commit.Kind.REPLACE,
                upload.request(),
                upload.progress().approvedBy(),
                upload.id(),
                UploadResult.rowsOf(upload, replacement),
                replacement.knownChanges(),
                new Commit.Details(
                        upload.action(), Objects.requireNonNullElse(upload.restored(), 0L), ColumnChange.NONE),
                columns.applyTo(base, ColumnHistory.Cause.FILE, upload.id()),
                rebased.editsOver(table, replacement));
        if (restores) {
            draft.changeDeadlines(Deadlines::restored);
        }
        if (restores && table.base().content() instanceof Base.Dropped dropped && dropped.settings().length > 0) {
            placement.bringBack(dropped, content.file().shards(), columns.rules(), upload.restored());
        } else {
            placement.showFile(content.file().shards(), columns.rules(), upload, replacement.schema());
        }
        UploadResult result = UploadResult.of(upload, draft.table().version(), work, null, history);
        return result.end(Upload.State.COMMITTED, work, digest);
    }

    /**
     * A file that came for the pack, as no difference if it is byte for byte the one that the store and the copies have already.
     * Null if only its builder can tell whether it is a repeat. One that overwrites may also have to mend a lost trail.
     */
    private @Nullable Replacement comparedWithLastFile(Upload upload, Replacement built) {
        FileLayer last = table.base().file();
        if (built.file().rows() != last.rows()
                || !built.columns().equals(table.base().columns())) {
            return built;
        }
        if (last.files().size() != 1
                || last.keyed().isEmpty()
                || (upload.overwrite() && !table.lineage().trail().runs().isEmpty())) {
            return null;
        }
        FileRef previous = last.files().getFirst();
        FileRef file = built.file().files().getFirst();
        boolean isSame = file.at(previous.address()).equals(previous)
                && node.await(node.files()
                        .readOnce(previous, ObjectStore.Lane.PROMPT)
                        .handle((stored, _) -> Arrays.equals(stored, file.inlineBytes())));
        return isSame ? built.unchanged() : built;
    }
}
