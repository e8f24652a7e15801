package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.Node;
import almanac.engine.Problem;
import almanac.engine.Role;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Members;
import almanac.engine.commit.Outcome;
import almanac.engine.port.Body;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.RowSorter;
import almanac.engine.rewrite.Replacement;
import almanac.engine.task.Tasks;
import almanac.format.Schema;
import almanac.format.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees uploads in parts from their accepted commit to their end, taking over from any builder that fails. */
final class Resumer {
    private static final Logger LOG = LoggerFactory.getLogger(Resumer.class);
    private static final int PARTS_AT_ONCE = 4;

    private final Node node;
    private final UploadLog log;
    private final RowSorter sorter;
    private final Spills spills;
    private final Set<Long> active = new HashSet<>();

    Resumer(Node node, UploadLog log, RowSorter sorter, Spills spills) {
        this.node = node;
        this.log = log;
        this.sorter = sorter;
        this.spills = spills;
    }

    void start() {
        Tasks.repeat(node.scheduler(), "resume uploads", 500, this::resumeWhatIsDue);
    }

    void resumeWhatIsDue() {
        if (!node.catalog().isFollowing()) {
            return;
        }
        spills.dropUnless(id -> Upload.isRecorded(node.catalog(), id));
        for (Versioned<Upload> record : node.catalog().list(Upload.FAMILY, "")) {
            long id = record.get().id();
            String tenant = record.get().table().tenant();
            // An accepted commit can't be refused for want of a slot, so it waits for one.
            if (isDue(record.get()) && log.slots().hasRoomFor(tenant) && active.add(id)) {
                log.slots().take(tenant, 1);
                node.scheduler().start("upload", () -> {
                    if (!Tasks.attempt("upload", () -> takeOn(record))) {
                        node.scheduler().sleep(1000);
                    }
                    active.remove(id);
                    log.slots().giveBack(tenant, 1);
                });
            }
        }
    }

    private boolean isDue(Upload upload) {
        String builder = upload.progress().builder();
        Members members = node.members();
        boolean orphaned = !members.isLive(builder) || !members.with(Role.BUILD).contains(builder);
        return upload.resumable()
                && upload.progress().state() != Upload.State.OPEN
                && (builder.equals(node.id())
                        || (orphaned
                                && members.ranked(Role.BUILD, upload.table().toString())
                                        .getFirst()
                                        .equals(node.id())));
    }

    /** Every attempt has an epoch of its own, so that no two write an object of one name. */
    private void takeOn(Versioned<Upload> record) {
        Upload.Progress was = record.get().progress();
        Upload.Progress mine = new Upload.Progress(was.state(), node.id(), was.epoch() + 1, was.parts(), was.saved());
        // A conflict may be with this very swap, so the record decides.
        node.catalog().swap(new Transaction().replace(record, record.get().at(mine)));
        Versioned<Upload> taken = node.catalog().read(Upload.FAMILY, record.name());
        if (taken.value() != null && taken.get().progress().equals(mine)) {
            log.run(taken, this::finish);
        }
    }

    private Outcome finish(UploadWorkflow workflow) {
        try {
            Replacement built = workflow.upload().progress().saved();
            return workflow.stageAndCommit(built != null ? built : build(workflow), List.of());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal() && e.code() != ErrorCode.STORAGE_FULL) {
                throw e;
            }
            return workflow.fail(e.problem());
        } catch (MissingObjectException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.warn("upload {} failed", Ids.text(workflow.upload().id()), e);
            return workflow.fail(ErrorCode.INTERNAL
                    .because("Node " + node.id() + " failed; see its log.")
                    .problem());
        }
    }

    private Replacement build(UploadWorkflow workflow) {
        Upload upload = workflow.upload();
        Map<Integer, Spills.Spilled> spilled = spills.take(upload.id());
        try {
            Table table = workflow.checkedTable();
            Map<Integer, Versioned<Part>> parts = Part.all(node.catalog(), upload.id());
            int count = upload.progress().parts();
            IntFunction<Part> part = number -> {
                Versioned<Part> saved = parts.get(number);
                if (saved == null) {
                    throw UploadWorkflow.overtaken();
                }
                return saved.get();
            };
            Schema schema = spill(upload, table, 1, part.apply(1), spilled, header -> upload.schemaFor(table, header));
            Tasks.forEach(node.scheduler(), count - 1, PARTS_AT_ONCE, index -> {
                int number = index + 2;
                spill(
                        upload,
                        table,
                        number,
                        part.apply(number),
                        spilled,
                        header -> requireSame(schema, header, number));
            });
            List<RowSorter.Spill> rows = new ArrayList<>();
            for (int number = 1; number <= count; number++) {
                rows.add(requireNonNull(spilled.get(number)).rows());
            }
            return workflow.build(sorter, schema, rows);
        } finally {
            spilled.values().forEach(spill -> spill.rows().close());
        }
    }

    /** Sorts a part from its saved bytes, unless that very attempt is at hand in the right order of columns. */
    private Schema spill(
            Upload upload,
            Table table,
            int number,
            Part part,
            Map<Integer, Spills.Spilled> spilled,
            Function<List<String>, Schema> schemaOf) {
        Spills.Spilled atHand = spilled.get(number);
        if (atHand != null) {
            if (atHand.attempt() == part.firstSequence() && atHand.schema().equals(schemaOf.apply(atHand.header()))) {
                return atHand.schema();
            }
            spilled.remove(number);
            atHand.rows().close();
        }
        Body body = part.body(node.store(), upload.id());
        try (RowSorter.Source source =
                node.await(sorter.open(body, upload.options().dialectOfPart(part.encoding()), number))) {
            Schema schema = schemaOf.apply(source.header());
            RowSorter.Spill rows = node.await(source.spill(schema, table.hash()));
            spilled.put(number, new Spills.Spilled(part.firstSequence(), source.header(), schema, rows));
            return schema;
        }
    }

    private static Schema requireSame(Schema schema, List<String> header, int part) {
        if (!schema.hasColumns(header)) {
            throw ErrorCode.SCHEMA_MISMATCH
                    .because("Part " + part + " has the columns " + Problem.quote(header) + ", but part 1 has "
                            + Problem.quote(schema.columns()) + ". Give every part the same header.")
                    .with("part", part);
        }
        return schema;
    }
}
