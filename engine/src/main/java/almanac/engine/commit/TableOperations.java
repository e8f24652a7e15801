package almanac.engine.commit;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.Node;
import almanac.engine.Problem;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Versioned;
import almanac.engine.history.History;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.upload.Rebased;
import almanac.engine.upload.Rebaser;
import almanac.engine.upload.Replacement;
import almanac.engine.upload.SmallFile;
import almanac.engine.upload.Upload;
import almanac.engine.upload.UploadResult;
import almanac.format.Address;
import almanac.format.Base;
import almanac.format.Commit;
import almanac.format.FileRef;
import almanac.format.FileSet;
import almanac.format.Key;
import almanac.format.Run;
import almanac.format.Schema;
import almanac.format.Snapshot;
import almanac.format.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Enters in a draft the operations that go alone: all but row edits. */
final class TableOperations {
    private final Node node;
    private final History history;
    private final Draft draft;
    private final Table table;

    TableOperations(Node node, History history, Draft draft) {
        this.node = node;
        this.history = history;
        this.draft = draft;
        this.table = draft.table();
    }

    Outcome apply(Operation operation) {
        return switch (operation) {
            case Operation.CreateTable(Request request, Schema schema) -> once(request, () -> create(request, schema));
            case Operation.DropTable(Request request) -> once(request, () -> drop(request));
            case Operation.Configure configure -> once(configure.request(), () -> configure(configure));
            case Operation.BindKey(Request request) -> once(request, () -> new Outcome.Committed(table.version()));
            case Operation.OpenUpload open -> open(open.upload(), open.file());
            case Operation.CommitUpload commit -> end(commit.upload(), commit.guards(), () -> commit(commit));
            case Operation.CloseUpload close -> end(close.upload(), List.of(close.guard()), close::end);
            case Operation.Compact compact -> compact(compact);
            case Operation.Relocate(long claimsBefore) -> relocate(claimsBefore);
            case Operation.EditRows _ -> throw new IllegalArgumentException("edits go in batches");
        };
    }

    private Outcome once(Request request, Supplier<Outcome> decide) {
        draft.readOutcomes(List.of(draft.keyOf(request)));
        return draft.once(request, decide);
    }

    private Outcome create(Request request, Schema schema) {
        if (!table.exists()) {
            Base base = table.base().create(draft.nextVersion(), schema);
            draft.replace(Commit.Kind.CREATE, request.token(), 0, 0, base, List.of());
            place();
        } else if (!table.schema().hasShapeOf(schema)) {
            throw ErrorCode.TABLE_EXISTS.because("The table exists with key "
                    + Problem.quote(table.schema().key()) + " and columns "
                    + Problem.quote(table.schema().columns()) + ". Drop it first, or choose another name.");
        }
        return new Outcome.Committed(draft.table().version());
    }

    private Outcome drop(Request request) {
        if (!table.exists()) {
            throw draft.name().notFound();
        }
        draft.replace(Commit.Kind.DROP, request.token(), 0, 0, nextBase(null, FileSet.EMPTY), List.of());
        node.catalog().awaitRevision(draft.generation());
        draft.transaction().replace(placement(), null);
        return new Outcome.Committed(draft.table().version());
    }

    private Outcome configure(Operation.Configure configure) {
        if (!table.exists()) {
            throw draft.name().notFound();
        }
        Placement was = Objects.requireNonNullElse(placement().value(), Placement.DEFAULT);
        Placement next = new Placement(
                Objects.requireNonNullElse(configure.copies(), was.copies()),
                Objects.requireNonNullElse(configure.overwriteEdits(), was.overwriteEdits()),
                was.holders());
        draft.transaction().replace(placement(), next.on(node.members(), node.catalog(), draft.name()));
        return new Outcome.Committed(table.version());
    }

    private Outcome open(Upload asked, @Nullable SmallFile file) {
        Request request = asked.request();
        if (asked.resumable()) {
            return once(request, () -> {
                Upload upload = asked.from(table.version(), settings());
                upload.checkOpening(table, history);
                return record(upload);
            });
        }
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
        Upload upload = asked.from(base, settings());
        Outcome.Ended ended = file == null ? null : commitAtOnce(upload, file);
        if (ended != null) {
            return remember(upload, ended);
        }
        Outcome.Opened opened = record(upload);
        draft.remember(ownKey, new Remembered(0, opened));
        if (asked.bindsKey() && earlier == null) {
            draft.remember(key, new Remembered(request.fingerprint(), new Outcome.Opened(asked.id(), base, false)));
        }
        return opened;
    }

    /** Null if the builder has more to do: to build the file again, to rebase many edits, or to refuse the upload. */
    private Outcome.@Nullable Ended commitAtOnce(Upload upload, SmallFile file) {
        Rebased rebased;
        try {
            upload.checkOpening(table, history);
            if (!file.suits(upload, table)
                    || Run.bytes(table.snapshot().edits()) > node.sizes().inlineMergeBytes()) {
                return null;
            }
            rebased = new Rebaser(node, upload, file.built(), null).advance(table, Rebased.NOTHING);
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
        place();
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
        if (!guard(guards)) {
            return new Outcome.Fenced();
        }
        draft.transaction().delete(guards.getFirst());
        if (replay != null) {
            // A twin of this upload under the same key got there first.
            draft.remember(ownKey, new Remembered(0, upload.aborted()));
            return replay;
        }
        return remember(upload, decide.get());
    }

    private Outcome.Ended remember(Upload upload, Outcome.Ended ended) {
        draft.remember(Remembered.keyOfUpload(draft.hash(), upload.id()), new Remembered(0, ended));
        if (upload.bindsKey() && Upload.bindsKey(ended)) {
            draft.remember(
                    draft.keyOf(upload.request()),
                    new Remembered(upload.request().fingerprint(), ended));
        }
        return ended;
    }

    private Outcome.Ended commit(Operation.CommitUpload commit) {
        Upload upload = commit.upload();
        Replacement replacement = commit.replacement();
        Rebased rebased;
        try {
            rebased = new Rebaser(node, upload, replacement, null).advance(table, commit.rebased());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return Outcome.Ended.without(upload, Upload.State.REFUSED, e.problem(), commit.digest());
        }
        return replaceBase(upload, replacement, rebased, commit.digest());
    }

    private Outcome.Ended replaceBase(
            Upload upload, Replacement replacement, Rebased rebased, @Nullable String digest) {
        draft.replace(
                upload.isRestore() ? Commit.Kind.RESTORE : Commit.Kind.REPLACE,
                upload.request().token(),
                upload.id(),
                replacement.data().rows(),
                nextBase(replacement.schema(), replacement.data()),
                rebased.editsOver(replacement));
        place();
        UploadResult result = UploadResult.of(upload, draft.table().version(), table, replacement, rebased, null);
        return rebased.end(upload, Upload.State.COMMITTED, result, replacement, digest);
    }

    private Outcome compact(Operation.Compact compact) {
        Snapshot merged = table.snapshot().compact(compact.inputs(), compact.output(), compact.purgedThrough());
        if (!merged.equals(table.snapshot()) && guard(compact.guards())) {
            draft.set(new Table(merged, table.base()));
        }
        return new Outcome.Done();
    }

    private Outcome relocate(long claimsBefore) {
        if (draft.generation() == 0) {
            return new Outcome.Done();
        }
        List<FileRef> all = table.snapshot().files();
        all.addAll(table.base().files().files());
        Map<FileRef, CompletableFuture<byte[]>> reads = new HashMap<>();
        for (FileRef file : all) {
            if (file.address() instanceof Address.Packed packed && packed.claim() < claimsBefore) {
                reads.put(file, node.files().readOnce(file, ObjectStore.Lane.PROMPT));
            }
        }
        UnaryOperator<FileRef> lift = file -> {
            CompletableFuture<byte[]> read = reads.get(file);
            return read == null ? file : file.at(new Address.Inline(node.await(read)));
        };
        Base base = table.base().withFiles(table.base().files().map(lift));
        FileRef baseFile = table.snapshot().base();
        if (reads.containsKey(baseFile) || !base.equals(table.base())) {
            baseFile = base.encode();
        }
        draft.set(new Table(table.snapshot().move(baseFile, lift, lift), base));
        return new Outcome.Done();
    }

    /** Makes the swap depend on records. False if one has changed already. */
    private boolean guard(List<PointerStore.Condition> guards) {
        guards.forEach(guard -> node.catalog().awaitRevision(guard.generation()));
        if (!guards.stream().allMatch(node.catalog()::holds)) {
            return false;
        }
        guards.forEach(draft.transaction()::require);
        return true;
    }

    private Base nextBase(@Nullable Schema schema, FileSet data) {
        return table.base()
                .replace(
                        draft.nextVersion(),
                        draft.revision(),
                        schema,
                        data,
                        node.settings().pastUploads());
    }

    /** Gives the table holders if it has none, so that an upload can be staged on them. */
    private void place() {
        Versioned<Placement> placement = placement();
        if (placement.value() == null) {
            draft.transaction()
                    .replace(
                            placement,
                            new Placement(node.settings().defaultCopies(), false, List.of())
                                    .on(node.members(), node.catalog(), draft.name()));
        } else {
            draft.transaction().require(placement.unchanged());
        }
    }

    /** Makes the swap depend on them, since the mirror may be behind. */
    private Placement settings() {
        draft.transaction().require(placement().unchanged());
        return node.placement(draft.name());
    }

    private Versioned<Placement> placement() {
        return node.catalog().read(Placement.FAMILY, draft.name().toString());
    }
}
