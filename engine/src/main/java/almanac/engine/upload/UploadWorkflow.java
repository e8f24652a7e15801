package almanac.engine.upload;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.Limits;
import almanac.engine.Node;
import almanac.engine.Problem;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.commit.Operation;
import almanac.engine.commit.Outcome;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.port.RowSorter;
import almanac.engine.quota.Quotas;
import almanac.engine.rewrite.Rebased;
import almanac.engine.rewrite.Rebaser;
import almanac.engine.rewrite.Replacement;
import almanac.engine.serve.Staging;
import almanac.engine.storage.ObjectWriter;
import almanac.engine.task.Tasks;
import almanac.engine.upkeep.Compactor;
import almanac.format.Address;
import almanac.format.FileLayer;
import almanac.format.FileRef;
import almanac.format.FileSet;
import almanac.format.KeyHash;
import almanac.format.Layer;
import almanac.format.Rename;
import almanac.format.Run;
import almanac.format.Schema;
import almanac.format.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One builder's attempt at an upload whose rows have all arrived. What happens to an upload:
 *
 * <ol>
 *   <li><b>Open</b> ({@link Uploads}): the committer records it with its base, and its rows are sorted as they arrive.
 *   <li><b>Build</b>: the rows become data files, each saved and then fetched by the copies, while edits flow on.
 *
 *   <li><b>Stage</b>: the table's edits are rebased, then those that came meanwhile, and the copies finish fetching.
 *   <li><b>Commit</b>: the committer rebases the last few edits, and swaps the pointer and the upload's record as one.
 * </ol>
 *
 * <p>A {@link SmallFile} is built first, and usually committed by the swap that would have opened its upload.
 *
 * <p>Each swap requires the record's generation, so an attempt that was overtaken can't commit.
 */
final class UploadWorkflow {
    private static final int MAX_ROUNDS = 6;
    /** A round this quick leaves the committer so few edits that it needn't be followed by another. */
    private static final long QUICK_ROUND_MILLIS = 50;

    private final Node node;
    private final UploadWrites writes;
    private final Quotas quotas;
    private final ObjectWriter objects;
    private final Staging staging;
    private Upload upload;
    private PointerStore.Condition guard;
    private @Nullable String digest;

    private int files;
    private int filesDone;
    private long roomBytes;

    UploadWorkflow(Node node, UploadWrites writes, Quotas quotas, Versioned<Upload> record) {
        this.node = node;
        this.writes = writes;
        this.quotas = quotas;
        this.upload = record.get();
        this.guard = record.unchanged();
        this.objects = new ObjectWriter(node, upload.id(), upload.progress().epoch());
        this.staging = new Staging(node, upload.table(), guard);
    }

    Upload upload() {
        return upload;
    }

    UploadStatus.Work work() {
        return new UploadStatus.Work(filesDone, files);
    }

    /** Notes the digest of a file that came in one request. */
    void setDigest(String fileDigest) {
        digest = fileDigest;
    }

    /** The table as it is now. Throws if the upload has no chance any more, so that no work is wasted on it. */
    Table checkedTable() {
        if (!node.catalog().holds(guard)) {
            throw overtaken();
        }
        Table table = node.table(upload.table());
        upload.check(table);
        return table;
    }

    Replacement build(RowSorter sorter, Schema schema, List<RowSorter.Spill> spills) {
        checkSize(spills);
        roomBytes = quotas.roomFor(upload.table());
        RowSorter.Sort sort = sorter.sort(spills, upload.options().duplicates());
        files = 1 << sort.partitionBits();
        FileRef[] saved = new FileRef[files];
        Tasks.forEach(
                node.scheduler(), files, sort.parallelism(), partition -> saved[partition] = save(sort, partition));
        FileLayer file =
                new FileLayer(new FileSet(List.of(saved)), spills.stream().noneMatch(RowSorter.Spill::endsInsideLine));
        Replacement built = Replacement.of(schema, upload.renames(checkedTable()), file);
        if (upload.resumable() && file.files().getFirst().address() instanceof Address.Stored) {
            checkpoint(built);
        }
        // The caller now frees the rows, which can stall a virtual machine's network for many seconds.
        staging.awaitPassingOn();
        return built;
    }

    /** Takes on another version's rows. Its data files are shared; what lies in packs and runs is copied. */
    Replacement borrow(Table source, List<Rename> renames) {
        FileLayer data = source.base()
                .file()
                .map(file -> file.address() instanceof Address.Packed
                        ? file.at(new Address.Inline(node.await(node.files().readOnce(file, ObjectStore.Lane.BULK))))
                        : file);
        List<Run> carried = copy(source.snapshot().edits(), source.hash());
        carried.forEach(run -> staging.add(run.files()));
        return new Replacement(
                source.schema(), renames, data, carried, copy(source.base().notes(), source.hash()));
    }

    private List<Run> copy(List<Run> runs, KeyHash hash) {
        Run merged = Compactor.merge(node, runs, hash, () -> objects, (_, _) -> _ -> true);
        return merged.isEmpty() ? List.of() : List.of(merged);
    }

    Outcome stageAndCommit(Replacement replacement, List<PointerStore.Condition> pins) {
        Rebaser rebaser = new Rebaser(node, upload.table(), replacement, () -> objects);
        Table table = checkedTable();
        upload.check(table, replacement);
        Rebased rebased =
                rebaser.advance(table, Rebased.nothing(upload.terms(node.clock().millis())));
        if (upload.options().dryRun()) {
            List<Layer> after = Table.layers(rebased.editsOver(table, replacement), replacement.file());
            Table before = table;
            Preview preview =
                    node.damage().explaining(upload.table(), () -> Preview.compare(node, before, replacement, after));
            UploadResult result = UploadResult.of(upload, table.version(), table, replacement, rebased, preview);
            return close(result.end(Upload.State.ABORTED, rebased, digest));
        }
        staging.add(replacement.file().files());
        for (int round = 1; round < MAX_ROUNDS; round++) {
            rebased.edits().forEach(run -> staging.add(run.files()));
            staging.await();
            long startMillis = node.nowMillis();
            table = checkedTable();
            upload.check(table, replacement);
            rebased = rebaser.advance(table, rebased);
            if (node.nowMillis() - startMillis <= QUICK_ROUND_MILLIS) {
                break;
            }
        }
        List<PointerStore.Condition> guards =
                Stream.concat(Stream.of(guard), pins.stream()).toList();
        return writes.send(upload.table(), new Operation.CommitUpload(upload, guards, replacement, rebased, digest));
    }

    /** Ends the upload because of a problem, unless it has ended otherwise. */
    Outcome fail(Problem problem) {
        Upload.State state =
                problem.code().isRefusal() || upload.resumable() ? Upload.State.REFUSED : Upload.State.ABORTED;
        return close(Outcome.Ended.without(upload, state, problem, digest));
    }

    private Outcome close(Outcome.Ended end) {
        return writes.send(upload.table(), new Operation.CloseUpload(upload, guard, end));
    }

    private FileRef save(RowSorter.Sort sort, int partition) {
        checkedTable();
        FileRef file = FileRef.inlineKeyed(node.await(sort.file(partition)));
        roomBytes -= file.length();
        if (roomBytes < 0) {
            throw quotas.noRoom(upload.table());
        }
        boolean fitsPack = files == 1 && node.sizes().inlineBytes() >= file.length();
        FileRef saved = fitsPack ? file : objects.save(Address.Kind.BASE, file);
        staging.add(List.of(saved));
        filesDone++;
        return saved;
    }

    private void checkSize(List<RowSorter.Spill> spills) {
        long rows = spills.stream().mapToLong(RowSorter.Spill::rows).sum();
        Limits.checkUpload(
                rows, spills.stream().mapToLong(RowSorter.Spill::bytes).sum());
        if (rows == 0 && !upload.options().allowEmpty()) {
            throw ErrorCode.EMPTY_UPLOAD.because("The file has no rows. To empty the table, add allow_empty=true.");
        }
    }

    private void checkpoint(Replacement built) {
        Upload.Progress was = upload.progress();
        Upload next = upload.at(new Upload.Progress(
                Upload.State.STAGING, was.builder(), was.epoch(), was.parts(), built, was.attempts()));
        String name = Ids.text(upload.id());
        node.catalog()
                .swap(new Transaction()
                        .replace(new Versioned<>(Upload.FAMILY, name, guard.generation(), upload), next));
        Versioned<Upload> record = node.catalog().read(Upload.FAMILY, name);
        if (record.value() == null || !record.get().progress().equals(next.progress())) {
            throw overtaken();
        }
        upload = next;
        guard = record.unchanged();
    }

    static AlmanacException overtaken() {
        return ErrorCode.UNAVAILABLE.because("The upload was aborted, or taken over by another node. Try again.");
    }
}
