package almanac.engine.commit;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Request;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.storage.Damage;
import almanac.engine.tenant.Tenant;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The commit that lets a damaged table be dropped or overwritten. It gives up the outcomes that are lost, and never a row
 * that can still be read. If the snapshot itself is lost, nothing can, so the table is dropped and its history ends.
 *
 * <p>No node can tell a loss from read errors that will pass, or from a disk that will be brought back. So nothing is given up
 * unless the writer has said so.
 */
final class Salvage {
    private Salvage() {}

    /** Whether the write itself says that all the table's rows and edits may go. */
    static boolean isAskedBy(Operation operation) {
        if (operation instanceof Operation.OpenUpload(Upload upload, SmallFile _)) {
            UploadOptions options = upload.options();
            return Boolean.TRUE.equals(options.overwriteEdits())
                    && upload.plan().replacesFile()
                    && !upload.awaitsApproval()
                    && options.create()
                    && options.base() == null;
        }
        return operation instanceof Operation.DropTable || operation instanceof Operation.Wipe;
    }

    /**
     * Throws unless the write may go on over the loss.
     *
     * @param known as in {@link #draft}
     */
    static void requireLeave(Operation operation, Damage.Loss loss, @Nullable Table known, Catalog catalog) {
        Pointer pointer = loss.pointer().get();
        if (deletesTenant(operation, pointer, catalog)) {
            return;
        }
        Request request = pointer.exists() && !isAskedBy(operation) ? null : startingOver(operation, pointer);
        if (request == null) {
            throw Damage.error();
        }
        boolean givesUp = known == null || known.snapshot().outcomes().stream().anyMatch(loss::hits);
        if (givesUp && !request.abandonsHistory()) {
            throw ErrorCode.HISTORY_UNREADABLE.because(
                    "The store can't read this table's history, or the outcomes of its"
                            + " recent writes. Check the store's disks, and try again. If the files are lost for good, pass"
                            + " abandon_history=true: earlier versions may then be gone, and a retried write may apply twice.");
        }
    }

    /** That gives up all of its tables anyway. It closes a table's uploads before it can wipe it. */
    private static boolean deletesTenant(Operation operation, Pointer pointer, Catalog catalog) {
        if (operation instanceof Operation.CloseUpload close && !pointer.exists()) {
            Tenant tenant = catalog.get(Tenant.FAMILY, close.upload().table().tenant());
            return tenant != null && tenant.state() == Tenant.State.DELETING;
        }
        return operation instanceof Operation.Wipe wipe && catalog.holds(wipe.guard());
    }

    /** The request of a write that drops the table or makes it anew. Null for any other, such as upkeep, an edit or a restore. */
    private static @Nullable Request startingOver(Operation operation, Pointer pointer) {
        return switch (operation) {
            case Operation.DropTable drop -> drop.request();
            case Operation.CreateTable create -> create.request();
            case Operation.OpenUpload open
            when makesAnew(open.upload()) -> open.upload().request();
            case Operation.CommitUpload commit
            when makesAnew(commit.upload()) && commit.upload().base() >= pointer.version() ->
                commit.upload().request();
            default -> null;
        };
    }

    private static boolean makesAnew(Upload upload) {
        return !(upload.plan() instanceof UploadPlan.Restore)
                && upload.plan().commits()
                && !upload.awaitsApproval()
                && upload.options().create();
    }

    /**
     * @param known the table at the loss's pointer, from the store or from memory
     * @param seed for a table that starts anew, if its pointer has none
     */
    static Draft draft(
            Damage.Loss loss,
            @Nullable Table known,
            Operation operation,
            long seed,
            @Nullable Recovered recovered,
            Function<TableWriter.Committed, Draft> drafts,
            Function<Draft, TableOperations> operations) {
        Table table = known != null ? known : standIn(loss, seed, recovered);
        Draft draft = drafts.apply(new TableWriter.Committed(loss.pointer(), table));
        if (known != null || !table.exists()) {
            draft.set(withoutLostOutcomes(table, loss));
        } else if (operation instanceof Operation.OpenUpload(Upload upload, SmallFile _)) {
            // Unlike a drop that was asked for, this keeps the table's settings.
            draft.replace(Commit.Kind.DROP, upload.request(), draft.nextBase(Base.NONE.content()));
        } else {
            operations.apply(draft).apply(operation);
        }
        return draft;
    }

    /** The base is written again, since it may be left only in memory. */
    private static Table withoutLostOutcomes(Table table, Damage.Loss loss) {
        Snapshot was = table.snapshot();
        return new Table(
                new Snapshot(
                        was.version(),
                        was.seed(),
                        table.base().encode(),
                        was.edits(),
                        was.outcomes().stream().filter(run -> !loss.hits(run)).toList(),
                        was.purgedThrough(),
                        was.forgottenThrough(),
                        was.commit(),
                        was.links()),
                table.base());
    }

    /** All that the pointer tells. The columns of one that exists are never saved. */
    private static Table standIn(Damage.Loss loss, long seed, @Nullable Recovered recovered) {
        long saved = loss.pointer().get().version();
        long version = saved == 0 || recovered == null ? saved : Math.max(saved, recovered.version());
        Base.Content content =
                loss.pointer().get().exists() ? Base.Live.empty(new Schema(List.of("key"), 0)) : Base.NONE.content();
        Base base = new Base(version, version, content, List.of(), version + 1);
        return new Table(Snapshot.none(loss.pointer().get().seed().orElse(seed)).numbered(version), base);
    }
}
