package almanac.engine.commit;

import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.ColumnsTag;
import almanac.engine.protocol.Fold;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.storage.Damage;
import almanac.engine.tenant.Tenant;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Kept;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Enters in a draft the operations that go alone: all but row edits and {@link Settlements}. */
final class TableOperations {
    private final Node node;
    private final History history;
    private final Draft draft;
    private final Merges merges;
    private final Table table;
    private final DraftPlacement placement;
    private final UploadOperations uploads;

    TableOperations(Node node, History history, Draft draft, Merges merges) {
        this.merges = merges;
        this.node = node;
        this.history = history;
        this.draft = draft;
        this.table = draft.table();
        this.placement = new DraftPlacement(node, draft);
        this.uploads = new UploadOperations(node, history, draft, placement);
    }

    Outcome apply(Operation operation) {
        if (!table.exists()
                && (operation instanceof Operation.CreateTable || operation instanceof Operation.OpenUpload)) {
            draft.transaction()
                    .require(Tenant.undeleted(node.catalog(), draft.name().tenant()));
        }
        return switch (operation) {
            case Operation.CreateTable(Request request, Schema schema) ->
                draft.onceAlone(request, () -> create(request, schema));
            case Operation.DropTable(Request request) -> draft.onceAlone(request, () -> drop(request));
            case Operation.Configure configure -> draft.onceAlone(configure.request(), () -> configure(configure));
            case Operation.ChangeColumns change -> new ColumnOperations(node, history, draft, placement).change(change);
            case Operation.NoteSync noting -> draft.onceAlone(noting.request(), () -> noteSync(noting));
            case Operation.OpenUpload open -> uploads.open(open.upload(), open.file());
            case Operation.CommitUpload commit -> uploads.commit(commit);
            case Operation.CommitEdits commit -> uploads.commit(commit);
            case Operation.HoldUpload hold -> uploads.hold(hold);
            case Operation.CloseUpload close -> uploads.close(close);
            case Operation.Compact compact -> compact(compact);
            case Operation.Fold fold -> fold(fold);
            case Operation.KeepUndo keep -> keepUndo(keep);
            case Operation.Purge purge -> new PurgeOperations(node, draft).purge(purge);
            case Operation.Wipe wipe -> new PurgeOperations(node, draft).wipe(wipe);
            case Operation.Expire expire -> new ExpiredEdits(node, draft).clear(expire);
            case Operation.Relocate(long claimsBefore) -> relocate(claimsBefore);
            case Operation.EditRows _, Operation.EditEach _, Operation.Settle _ ->
                throw new IllegalArgumentException("it goes in a batch");
        };
    }

    private Outcome create(Request request, Schema schema) {
        if (!table.exists()) {
            Base base = table.base().create(draft.nextVersion(), schema);
            draft.replace(Commit.Kind.CREATE, request, base);
            placement.giveHolders();
        } else if (!table.schema().hasShapeOf(schema)) {
            throw ErrorCode.TABLE_EXISTS.because("The table exists with key "
                    + KeyChoice.describe(table.schema()) + " and columns "
                    + Problem.quote(table.schema().columns()) + ". Drop it first, or choose another name.");
        }
        return new Outcome.Committed(draft.table().version());
    }

    private Outcome drop(Request request) {
        if (!table.exists()) {
            throw node.notFound(draft.name(), table.version());
        }
        node.catalog().awaitRevision(draft.generation());
        ColumnSuccession columns = ColumnSuccession.of(draft, placement, null, false);
        Placement had = DraftPlacement.withRules(node.placement(draft.name()), columns.rules());
        Base.Dropped dropped = new Base.Dropped(Placement.FAMILY.encoder().apply(had.heldBy(List.of())));
        // Keeping a damaged version would hold up the erasures beside its files.
        boolean isAbandoned = request.abandonsHistory() && node.damage().survey(draft.name()) != null;
        List<Kept> kept = isAbandoned ? history.kept(table) : history.keptAfter(table, draft.revision());
        Base base = draft.nextBase(dropped).keeping(kept, table.base());
        Base noted = base.with(new ReturningMerges(node, history, table)
                .afterDrop(base.lineage().standing(), had.policy().effectiveMergeHours()));
        draft.replace(Commit.Kind.DROP, request, columns.applyTo(noted, ColumnHistory.Cause.FILE, 0));
        placement.remove();
        return new Outcome.Committed(draft.table().version());
    }

    private Outcome configure(Operation.Configure configure) {
        if (!table.exists()) {
            throw node.notFound(draft.name(), table.version());
        }
        ColumnsTag.check(table, configure.ifColumns());
        Versioned<Placement> record = placement.record();
        Placement was = Objects.requireNonNullElse(record.value(), Placement.DEFAULT);
        List<String> tags = configure.ifMatch();
        if (tags != null && !tags.contains("*") && !tags.contains('"' + was.tag() + '"')) {
            // The mirror may be behind, so the refusal too depends on the record.
            draft.transaction().require(record.unchanged());
            throw ErrorCode.SETTINGS_CHANGED.because(
                    "The table's settings have changed since they were read. Get them again, with their settings_tag.");
        }
        EditPolicy policy = configure.policy().or(was.policy());
        if (configure.policy().rules() != null) {
            draft.transaction().require(record.unchanged());
            policy = policy.with(policy.effectiveRules()
                    .fittedTo(table.schema(), was.policy().effectiveRules()));
        }
        Placement next = was.withSettings(
                Objects.requireNonNullElse(configure.copies(), was.copies()),
                Objects.requireNonNullElse(configure.overwriteEdits(), was.overwriteEdits()),
                policy);
        Integer shards = configure.shards();
        if (shards != null) {
            if (shards > 1 && table.schema().match() == KeyKind.Match.CIDR) {
                throw ErrorCode.INVALID_REQUEST.because(
                        "A table with match=cidr can't be split, since the ranges around one address may be in any shard. Give shards as 1 or auto.");
            }
            next = next.withShards(shards == Operation.Configure.AUTO_SHARDS ? null : shards);
        }
        draft.transaction().replace(record, placement.withMoreHolders(next));
        if (policy.effectiveMergeHours() != was.policy().effectiveMergeHours()) {
            noteLapsedMerges(was.policy().effectiveMergeHours());
        }
        return new Outcome.Committed(table.version());
    }

    private void noteLapsedMerges(double hours) {
        Standing next =
                table.standing().lapsedUnder(hours, () -> node.clock().read().millis());
        if (!next.equals(table.standing())) {
            draft.set(table.with(table.base().with(next)));
        }
    }

    private Outcome noteSync(Operation.NoteSync noting) {
        if (!table.exists()) {
            throw node.notFound(draft.name(), table.version());
        }
        if (!table.deliveries().syncNote().equals(noting.previous())) {
            throw ErrorCode.SOURCE_CHANGED.because(
                    "The table's sync_note has changed since it was read. Get it again.");
        }
        draft.set(table.with(table.base().with(table.deliveries().noting(noting.note()))));
        return new Outcome.Committed(table.version());
    }

    private Outcome compact(Operation.Compact compact) {
        Snapshot merged = table.snapshot().compact(compact.inputs(), compact.output(), compact.purgedThrough());
        Base base = table.base().compact(compact.inputs(), compact.output(), compact.purgedThrough());
        if (!base.equals(table.base())) {
            merged = merged.move(base.encode(), UnaryOperator.identity(), UnaryOperator.identity());
        }
        if (!merged.equals(table.snapshot()) && draft.guard(compact.guards())) {
            draft.set(new Table(merged, base));
        }
        return new Outcome.Done();
    }

    private Outcome fold(Operation.Fold fold) {
        // An upload is opened by a swap of the table's pointer. So the mirror now has all that this swap can follow.
        node.catalog().awaitRevision(draft.generation());
        long expiredBefore = Horizon.of(node.catalog()).history().expiredBefore();
        Base base = table.base()
                .fold(table.snapshot().base(), fold.input(), fold.output(), draft.revision(), expiredBefore);
        if (!base.equals(table.base())
                && !Fold.isRaced(node.catalog(), draft.name())
                && draft.guard(List.of(fold.guard()))) {
            placement.showRewritten(table.base(), base);
            draft.set(table.with(base));
        }
        return new Outcome.Done();
    }

    private Outcome keepUndo(Operation.KeepUndo keep) {
        // A purge or the history's end since the builder's look leaves nothing to keep.
        if (keep.tenure().equals(history.recordedTenure(table)) && draft.guard(keep.guards())) {
            draft.set(table.with(
                    table.base().with(table.lineage().with(keep.tenure()).keeping(keep.kept()))));
        }
        return new Outcome.Done();
    }

    private Outcome relocate(long claimsBefore) {
        if (draft.generation() == 0) {
            return new Outcome.Done();
        }
        List<FileRef> all = table.snapshot().files();
        all.addAll(table.base().files());
        Predicate<FileRef> isOld =
                file -> file.address() instanceof Address.Packed packed && packed.claim() < claimsBefore;
        // Their merge takes them out of their packs. If it fails, the cleaner asks again.
        all.removeAll(merges.inputFiles());
        Map<FileRef, CompletableFuture<byte[]>> reads = new HashMap<>();
        for (FileRef file : all) {
            if (isOld.test(file)) {
                reads.put(file, node.files().readOnce(file, ObjectStore.Lane.PROMPT));
            }
        }
        UnaryOperator<FileRef> lift = file -> {
            CompletableFuture<byte[]> read = reads.get(file);
            return read == null ? file : file.at(new Address.Inline(node.await(read)));
        };
        Base base = table.base().move(lift, lift);
        base = base.with(base.lineage()
                .keeping(history.kept(table).stream()
                        .map(kept -> lifted(kept, isOld))
                        .toList()));
        FileRef baseFile = table.snapshot().base();
        if (reads.containsKey(baseFile) || !base.equals(table.base())) {
            baseFile = base.encode();
        }
        draft.set(new Table(table.snapshot().move(baseFile, lift, lift), base));
        return new Outcome.Done();
    }

    /** With its old files inline. One that has lost some stays where it is, and must not keep the table from moving. */
    private Kept lifted(Kept kept, Predicate<FileRef> isOld) {
        UnaryOperator<FileRef> inline =
                file -> file.at(new Address.Inline(node.await(node.files().readOnce(file, ObjectStore.Lane.PROMPT))));
        try {
            Table version = node.snapshots().withBase(node.snapshots().snapshot(kept.snapshot()));
            return isOld.test(kept.snapshot()) || version.files().stream().anyMatch(isOld)
                    ? Kept.of(version, kept.endRevision()).move(file -> isOld.test(file) ? inline.apply(file) : file)
                    : kept;
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return kept;
        }
    }
}
