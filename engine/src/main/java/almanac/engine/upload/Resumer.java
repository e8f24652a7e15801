package almanac.engine.upload;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Members;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Builders;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Sees uploads in parts from their accepted commit to their end, taking over from any builder that fails. The record
 * counts the attempts, since an upload may itself be what kills its builders.
 */
final class Resumer {

    private static final int MAX_ATTEMPTS = 4;

    /** After so many lost attempts an upload is a suspect. Those run one at a time, so that none is blamed for another. */
    private static final int SUSPECT_ATTEMPTS = 2;

    private static final String WORK = "finish upload";

    private final Node node;
    private final UploadLog log;
    private final RowParser parser;
    private final BooleanSupplier isDiskSound;
    private final Builders builders;
    private final Set<Long> active = new HashSet<>();
    private final Set<Long> activeSuspects = new HashSet<>();

    /** For each upload, this process's attempt. It lasts through outages and takeovers, which are no fault of either. */
    private final Map<Long, Long> ownAttempts = new HashMap<>();

    /** For each upload, the attempt whose builder said that it was stopping or cut off, and so didn't die of it. */
    private final Map<Long, Long> excusedAttempts = new HashMap<>();

    Resumer(Node node, UploadLog log, RowParser parser, BooleanSupplier isDiskSound) {
        this.node = node;
        this.log = log;
        this.parser = parser;
        this.isDiskSound = isDiskSound;
        this.builders = new Builders(node.members(), node.catalog());
    }

    void start() {
        Tasks.repeat(node.scheduler(), "resume uploads", 500, this::resumeWhatIsDue);
        Tasks.repeat(node.scheduler(), "mark builder", 250, () -> {
            if (node.catalog().isFollowing()) {
                builders.mark(node.id(), isDiskSound.getAsBoolean());
            }
        });
    }

    void resumeWhatIsDue() {
        if (!node.catalog().isFollowing()) {
            return;
        }
        log.forgetEndedArrivals();
        ownAttempts.keySet().removeIf(id -> !Upload.isRecorded(node.catalog(), id));
        excusedAttempts.keySet().removeIf(id -> !Upload.isRecorded(node.catalog(), id));
        for (UploadHead upload : UploadHead.all(node.catalog())) {
            long id = upload.id();
            String tenant = upload.table().tenant();
            Upload.Progress progress = upload.progress();
            if ((node.members().isLeaving(progress.builder()) || node.members().isCutOff(progress.builder()))
                    && !progress.attempts().isEmpty()) {
                excusedAttempts.put(id, progress.attempts().getLast());
            }
            boolean suspect = othersAttempts(id, progress).size() >= SUSPECT_ATTEMPTS;
            // An accepted commit can't be refused for want of a slot, so it waits for one.
            boolean due = isDue(upload) && (!suspect || activeSuspects.isEmpty()) && !active.contains(id);
            Charge slot = due ? log.trySlot(tenant) : null;
            if (slot != null) {
                Versioned<Upload> record = upload.record(node.catalog());
                active.add(id);
                if (suspect) {
                    activeSuspects.add(id);
                }
                node.scheduler().start("upload", () -> {
                    boolean ended = node.scheduler().troubles().attempt(WORK, Ids.text(id), () -> takeOn(record));
                    activeSuspects.remove(id);
                    if (!ended) {
                        node.scheduler().sleep(1000);
                    }
                    active.remove(id);
                    slot.close();
                });
            }
        }
    }

    private boolean isDue(UploadHead upload) {
        String builder = upload.progress().builder();
        Members members = node.members();
        boolean orphaned = !members.isReachable(builder)
                || members.isCutOff(builder)
                || !members.with(Role.BUILD).contains(builder);
        return upload.resumable()
                && upload.progress().state() != Upload.State.OPEN
                && (builder.equals(node.id())
                        || (orphaned
                                && builders.ranked(upload.table()).getFirst().equals(node.id())));
    }

    private List<Long> othersAttempts(long id, Upload.Progress progress) {
        Long own = ownAttempts.get(id);
        return progress.attempts().stream()
                .filter(attempt -> !attempt.equals(own) && !attempt.equals(excusedAttempts.get(id)))
                .toList();
    }

    /** Each run has an epoch of its own, so that no two write an object of one name. */
    private void takeOn(Versioned<Upload> record) {
        Upload upload = record.get();
        List<Long> attempts = new ArrayList<>(othersAttempts(upload.id(), upload.progress()));
        attempts.add(ownAttempts.computeIfAbsent(upload.id(), _ -> Ids.next(node.scheduler())));
        Upload.Progress mine = upload.progress().passedTo(node.id(), attempts);
        // A conflict may be with this very swap, so the record decides.
        node.catalog().swap(new Transaction().replace(record, upload.at(mine)));
        Versioned<Upload> taken = node.catalog().read(Upload.FAMILY, record.name());
        if (taken.value() != null && taken.get().progress().equals(mine)) {
            log.run(taken, workflow -> attempts.size() > MAX_ATTEMPTS ? workflow.fail(tooHeavy()) : finish(workflow));
        }
    }

    private static Problem tooHeavy() {
        return ErrorCode.TOO_LARGE
                .because(
                        "A builder stopped or failed " + MAX_ATTEMPTS + " times while it worked on this upload, so it"
                                + " was given up and wrote nothing. It may need more memory than the builders have; see their logs.")
                .problem();
    }

    private Outcome finish(UploadWorkflow workflow) {
        try {
            return workflow.stageAndCommit(new SavedParts(node, parser, workflow).build(), List.of());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal() && !isDiskSound.getAsBoolean()) {
                return passOn(workflow, e);
            }
            if (!e.code().isRefusal() && e.code() != ErrorCode.STORAGE_FULL && e.code() != ErrorCode.TABLE_DAMAGED) {
                throw e;
            }
            return workflow.fail(e.problem());
        } catch (MissingObjectException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            node.scheduler().troubles().failed(WORK, Ids.text(workflow.upload().id()), e);
            return passOn(workflow, ErrorCode.INTERNAL.because("Node " + node.id() + " failed; see its log."));
        }
    }

    /**
     * After a failure of this builder's own, has another try, or this one if it is alone. The last failure is the end.
     * None counts while a sound builder is only away.
     */
    private Outcome passOn(UploadWorkflow workflow, AlmanacException failure) {
        Upload upload = workflow.upload();
        List<String> others = builders.ranked(upload.table()).stream()
                .filter(builder -> !builder.equals(node.id()))
                .toList();
        List<String> sound = others.stream().filter(builders::isSound).toList();
        if (!sound.isEmpty() && !isAble(sound.getFirst())) {
            throw failure;
        }
        if (upload.progress().attempts().size() >= MAX_ATTEMPTS) {
            return workflow.fail(failure.problem());
        }
        Versioned<Upload> record = log.record(upload.table(), upload.id());
        if (record.value() != null && record.get().progress().equals(upload.progress())) {
            ownAttempts.remove(upload.id());
            String next = others.stream().filter(this::isAble).findFirst().orElse(node.id());
            Upload.Progress passed =
                    upload.progress().passedTo(next, upload.progress().attempts());
            node.catalog().swap(new Transaction().replace(record, upload.at(passed)));
        }
        throw failure;
    }

    private boolean isAble(String builder) {
        return node.members().isLive(builder) && !node.members().isCutOff(builder);
    }
}
