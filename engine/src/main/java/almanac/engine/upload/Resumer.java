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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Sees uploads from the accepted commit of their parts, or their approval, to their end, taking over from any builder that fails. The record
 * counts the attempts, since an upload may itself be what kills its builders.
 */
final class Resumer {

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

    private final Attempts attempts;

    Resumer(Node node, UploadLog log, RowParser parser, BooleanSupplier isDiskSound) {
        this.node = node;
        this.log = log;
        this.attempts = new Attempts(node);
        this.parser = parser;
        this.isDiskSound = isDiskSound;
        this.builders = new Builders(node.members(), node.catalog());
    }

    void start() {
        attempts.start();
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
        attempts.forgetEndedUploads();
        for (UploadHead upload : UploadHead.all(node.catalog())) {
            long id = upload.id();
            String tenant = upload.table().tenant();
            attempts.observe(id, upload.progress());
            boolean suspect = attempts.lost(id, upload.progress()).size() >= SUSPECT_ATTEMPTS;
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
                // One whose disk hangs can't pass its work on.
                || (!builders.isSound(builder) && builders.isSound(node.id()))
                || !members.with(Role.BUILD).contains(builder);
        return upload.resumable()
                && !upload.progress().awaitsClient()
                && (builder.equals(node.id())
                        || (orphaned
                                && builders.ranked(upload.table()).getFirst().equals(node.id())));
    }

    /** Each run has an epoch of its own, so that no two write an object of one name. */
    private void takeOn(Versioned<Upload> record) {
        Upload upload = record.get();
        Upload.Progress mine = upload.progress().passedTo(node.id(), attempts.withOwn(upload));
        // A conflict may be with this very swap, so the record decides.
        node.catalog().swap(new Transaction().replace(record, upload.at(mine)));
        Versioned<Upload> taken = node.catalog().read(Upload.FAMILY, record.name());
        if (taken.value() != null && taken.get().progress().equals(mine)) {
            int lost = mine.attempts().size() - 1;
            boolean isGivenUp = lost > 0 && lost >= attempts.allowed(upload.id());
            log.run(taken, workflow -> isGivenUp ? workflow.fail(tooHeavy(lost)) : finish(workflow));
        }
    }

    private static Problem tooHeavy(int lostAttempts) {
        return ErrorCode.TOO_LARGE
                .because(
                        "A builder stopped or failed " + lostAttempts + " times while it worked on this upload, so it"
                                + " was given up and wrote nothing. It may need more memory than the builders have; see their logs.")
                .problem();
    }

    private Outcome finish(UploadWorkflow workflow) {
        try {
            Outcome approved = workflow.commitAsReviewed();
            return approved != null ? approved : workflow.commit(new SavedParts(node, parser, workflow).gather());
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
        if (upload.progress().attempts().size() >= attempts.allowed(upload.id())) {
            return workflow.fail(failure.problem());
        }
        Versioned<Upload> record = log.record(upload.table(), upload.id());
        if (record.value() != null && record.get().progress().equals(upload.progress())) {
            attempts.fail(upload.id());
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
