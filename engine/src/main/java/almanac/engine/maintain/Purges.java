package almanac.engine.maintain;

import almanac.engine.build.Compactor;
import almanac.engine.build.Staging;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Horizon;
import almanac.engine.commit.PurgeOperations;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Request;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.ErasedKeys;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Purged;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.engine.task.Permits;
import almanac.engine.upload.DeadAttempts;
import almanac.engine.upload.MergePause;
import almanac.engine.upload.UploadLog;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Purges a table: writes it anew without its deleted rows and the cells of its removed columns, and commits that without a history and without a new version.
 * The cleaner then erases all that the table wrote before. Edits go on meanwhile, and a row whose deletion
 * they clear stays. One that they delete is in the files just written, so it is left to the next purge. Tasks only.
 */
public final class Purges {
    private static final int ATTEMPTS = 3;
    private static final int SMALL_AT_ONCE = 8;
    private static final int MEDIUM_ROW_FILES = 16;

    /** The most that a committer is asked to rewrite while edits wait. */
    private static final long MOST_BYTES_BEHIND = 16L * Settings.Sizes.DEFAULT.sliceBytes();

    private record Purge(String kind) {}

    private final Node node;
    private final UploadLog log;
    private final Folds folds;
    // A purge holds a few row files throughout. Tables of each size have their own turns, so none waits for a far
    // longer one.
    private final Permits smallTurns;
    private final Permits mediumTurns;
    private final Permits largeTurns;

    public Purges(Node node, UploadLog log, Folds folds) {
        this.node = node;
        this.log = log;
        this.folds = folds;
        int large = Math.clamp(node.settings().cacheBytes() / 4 / node.sizes().rowFileBytes(), 1, SMALL_AT_ONCE);
        this.smallTurns = new Permits(node.scheduler(), SMALL_AT_ONCE);
        this.mediumTurns = new Permits(node.scheduler(), large);
        this.largeTurns = new Permits(node.scheduler(), large);
    }

    public Outcome.Erased purge(TableName name, Caller caller) {
        try (MergePause pause = new MergePause(node, name)) {
            return purge(name, Request.of(caller, new Purge("purge")), pause);
        }
    }

    private Outcome.Erased purge(TableName name, Request request, MergePause pause) {
        KeyedWrites keyed = new KeyedWrites(node, log.writes()::send);
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Outcome outcome = keyed.earlier(name, request);
            if (outcome == null) {
                new DeadAttempts(node, log).abort(name);
                // A purge that is refused must end none.
                if (Upload.of(node.catalog(), name)
                        .allMatch(
                                open -> open.outlastsPurges() || open.progress().state() == Upload.State.IN_REVIEW)) {
                    log.abortReviews(name);
                }
            }
            if (outcome == null
                    && PurgeOperations.holdingUp(node.catalog(), name).isPresent()) {
                outcome = keyed.once(name, request, _ -> {
                    PurgeOperations.requireNoUpload(node.catalog(), name);
                    throw busy();
                });
            } else if (outcome == null) {
                outcome = log.inSlot(
                        name,
                        () -> turnsFor(name).with(name.tenant(), () -> {
                            pause.begin();
                            return attempt(name, request);
                        }));
            }
            switch (outcome) {
                case Outcome.Erased erased -> {
                    return erased;
                }
                case Outcome.Committed(long version) -> {
                    return new Outcome.Erased(version, version);
                }
                case Outcome.Refused refused -> throw new AlmanacException(refused.problem());
                default -> {}
            }
        }
        throw busy();
    }

    /**
     * Whether a name has never been a table, and remembers no upload. The store may still have rows that the outcome of a dry
     * run or a refusal quoted, since garbage stays for a history after that has expired.
     */
    private boolean isUnused(Table table) {
        if (table.version() > 0) {
            return false;
        }
        List<Layer> outcomes = Run.layers(table.snapshot().outcomes());
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
        return Slice.ALL.split(Slice.bitsFor(outcomes, node.sizes().sliceBytes())).stream()
                .allMatch(slice -> reader.walk(
                                        outcomes,
                                        slice,
                                        at -> Remembered.decode(at.value()).outcome() instanceof Outcome.Ended)
                                .keys()
                                .count()
                        == 0);
    }

    private Permits turnsFor(TableName name) {
        Table table = node.table(name);
        long bytes = table.bytes() + Run.bytes(table.snapshot().outcomes());
        return bytes <= node.sizes().sliceBytes()
                ? smallTurns
                : bytes <= (long) MEDIUM_ROW_FILES * node.sizes().rowFileBytes() ? mediumTurns : largeTurns;
    }

    private Outcome attempt(TableName name, Request request) {
        // Another purge may have erased rows that this one has kept.
        PointerStore.Condition noOtherPurge =
                node.catalog().read(Erasure.FAMILY, name.toString()).unchanged();
        var record = node.pointer(name);
        var pointer = record.value();
        try (Claims.Held claim =
                node.claims().open(pointer == null ? null : pointer.snapshot(), Claims.Source.of(record))) {
            return node.damage()
                    .explaining(name, () -> rewrite(name, node.snapshots().at(pointer), request, claim, noOtherPurge));
        } catch (MissingObjectException _) {
            return new Outcome.Fenced();
        }
    }

    private Outcome rewrite(
            TableName name, Table table, Request request, Claims.Held claim, PointerStore.Condition noOtherPurge) {
        // Epoch 0 is the fold's.
        ObjectWriter objects = new ObjectWriter(node, claim.id(), 1)
                .labelled(new Label(name, claim.id()))
                .freeingRoom();
        Purged runs = Purged.NOTHING.advance(node, name, table, () -> objects);
        DeletedRows first = DeletedRows.of(node, name, table, runs.edits(), objects);
        boolean hidesCells =
                !first.file().files().isEmpty() && table.projection().removesAny();
        DeletedRows deleted = first.in(
                first.file().differences().isEmpty() && !hidesCells
                        ? kept(name, first.file())
                        : rewritten(name, table, first.file(), claim, objects));
        List<Base.Past> orders = earlierOrders(table, deleted, objects);
        List<Run> stamps = PurgedStamps.of(node, name, table, deleted.erased(), objects);
        Staging staging = new Staging(node, name, claim.guard());
        for (int round = 0; allowance(round) <= MOST_BYTES_BEHIND && deleted != null; round++) {
            runs.edits().stream().map(Run::files).forEach(staging::add);
            deleted.file().differences().stream().map(Run::files).forEach(staging::add);
            staging.await();
            // A round that went by a late mirror would leave as much to do as it found.
            node.catalog().sync();
            long mostBytes = allowance(round);
            if (runs.bytesBehind(node.table(name).snapshot()) <= mostBytes / 2) {
                Operation purge = new Operation.Purge(
                        request,
                        table.base().version(),
                        table.base().foldedAt(),
                        deleted.file(),
                        deleted.erased(),
                        deleted.notes(),
                        stamps,
                        orders,
                        runs,
                        mostBytes,
                        isUnused(table),
                        List.of(claim.guard(), noOtherPurge));
                Outcome outcome = log.writes().send(name, purge);
                if (!(outcome instanceof Outcome.Fenced)) {
                    return outcome;
                }
                node.catalog().sync();
            }
            Table now = node.table(name);
            if (now.base().version() != table.base().version()
                    || now.base().foldedAt() != table.base().foldedAt()
                    || !runs.canAdvanceTo(now.snapshot())
                    || !node.catalog().holds(noOtherPurge)) {
                break;
            }
            Purged next = runs.advance(node, name, now, () -> objects);
            ErasedKeys erased = deleted.erased();
            deleted = deleted.after(node, name, now, next.editsSince(runs), objects);
            if (deleted != null && !deleted.erased().equals(erased)) {
                stamps = PurgedStamps.of(node, name, table, deleted.erased(), objects);
            }
            runs = next;
        }
        return new Outcome.Fenced();
    }

    /** Where edits keep ahead of the rounds, they are held up a little longer. */
    private long allowance(int round) {
        return (long) node.sizes().sliceBytes() << round / 2;
    }

    /**
     * A listing gives the rows of row files first, and those of keyed files last. The latter become a difference, though the
     * new row files have them too, so that one which is under way finds its rows in the same order.
     */
    private FileLayer rewritten(TableName name, Table table, FileLayer file, Claims.Held claim, ObjectWriter objects) {
        FileLayer folded = folds.rewrite(name, table, file, claim, true);
        if (!folded.hasRowFiles()) {
            return folded;
        }
        return withLast(folded, file.layers(), table, objects);
    }

    /** The same file, with the rows that stand in these layers as its only difference. */
    private FileLayer withLast(FileLayer file, List<Layer> layers, Table table, ObjectWriter objects) {
        Run last = Compactor.map(
                node,
                layers,
                table.hash(),
                () -> objects,
                row -> row.kind().deletes()
                        ? null
                        : new Value(row.kind(), table.projection().erased(row.bytes())));
        return file.withDifferences(last.isEmpty() ? List.of() : List.of(last));
    }

    /**
     * A listing of this version may have begun before a fold, and so give last the rows that were then in keyed files. It gets
     * a base with those as its difference, unless the store is short of room or no longer has them.
     */
    private List<Base.Past> earlierOrders(Table table, DeletedRows deleted, ObjectWriter objects) {
        List<Base.Past> orders = new ArrayList<>();
        if (!deleted.file().hasRowFiles() || !node.store().hasRoomForUploads()) {
            return orders;
        }
        long since = Math.max(
                table.snapshot().commit().revision(),
                Horizon.of(node.catalog()).history().expiredBefore());
        for (Base.Past past : table.base().past()) {
            FileRef stored = past.beforeFold();
            if (stored != null && past.version() == table.base().version() && past.endRevision() >= since) {
                try {
                    FileRef base = inOrderOf(stored, table, deleted, objects);
                    orders.add(new Base.Past(past.tenure(), past.version(), List.of(), past.endRevision(), base, 0));
                } catch (RuntimeException e) {
                    if (!Damage.isLoss(e)) {
                        throw e;
                    }
                }
            }
        }
        return orders;
    }

    private FileRef inOrderOf(FileRef beforeFold, Table table, DeletedRows deleted, ObjectWriter objects) {
        Base was = Base.decode(node.await(node.files().readOnce(beforeFold, Lane.BULK)));
        List<Layer> layers = FileLayer.layersOf(deleted.erased().differences());
        layers.addAll(was.file().layers());
        // No committer places the files of a base that is past.
        FileLayer file = withLast(deleted.file(), layers, table, objects)
                .map(data -> data.address() instanceof Address.Inline ? objects.save(Address.Kind.RUN, data) : data);
        Base base = new Base(was.version(), was.replacedAt(), Base.Live.of(table.columns(), file), List.of(), 0);
        return objects.save(Address.Kind.RUN, base.encode());
    }

    /**
     * A file with nothing hidden in it keeps its objects. They are read all the same, since the history that a purge ends
     * is what would mend their loss.
     */
    private FileLayer kept(TableName name, FileLayer file) {
        if (!file.files().isEmpty() && node.damage().survey(name, Damage.Check.WHOLE) != null) {
            throw Damage.error();
        }
        return file.map(data -> data.address() instanceof Address.Packed
                ? data.at(new Address.Inline(node.await(node.files().readOnce(data, Lane.BULK))))
                : data);
    }

    private static AlmanacException busy() {
        return ErrorCode.UNAVAILABLE.because("The table kept changing while it was purged. Try again.");
    }
}
