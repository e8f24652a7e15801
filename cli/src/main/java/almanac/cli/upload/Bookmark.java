package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.client.ClusterInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives all runs of one command one idempotency key, until one of them has told its user the key's outcome. The key is saved
 * before it is sent. It is all that a later run needs, since the cluster keeps the base, the parts and the outcome under it.
 * Only a run with the same bytes takes an earlier run's key. Any other ends an earlier run's record only once it is known to be committed
 * itself, or once that run can never commit.
 */
final class Bookmark {
    enum Use {
        /** Takes the key of an unsettled run of the same command, if there is one. */
        CARRY_ON,
        RESTART,
        /** The user holds the key, and may have sent it before. It is saved only so that it supersedes others. */
        GIVEN_KEY,
        /** A dry run has no outcome to keep. */
        NONE
    }

    private final UnsettledFile file;
    private final ClusterInfo cluster;
    private final LaterWrites laterWrites;
    private final Use use;
    private final Output output;
    private final String build = Fingerprints.ofBuild();
    private volatile Unsettled upload;

    /** Earlier runs with these options, of which only the content can tell whether this is a rerun. */
    private List<Unsettled> lookalikes = List.of();

    private boolean isRerun;
    private boolean mayBeNew;
    private boolean isSaved = true;

    Bookmark(
            UnsettledFile file,
            ClusterInfo cluster,
            LaterWrites laterWrites,
            Unsettled.Command command,
            boolean isOfFolder,
            String newKey,
            @Nullable Long version,
            Use use,
            Output output)
            throws IOException {
        this.file = file;
        this.cluster = cluster;
        this.laterWrites = laterWrites;
        this.use = use;
        this.output = output;
        long windowSeconds = cluster.idempotencyWindow().toSeconds();
        this.upload = new Unsettled(
                newKey,
                cluster.id(),
                cluster.line(),
                System.currentTimeMillis(),
                windowSeconds,
                build,
                command,
                null,
                version,
                isOfFolder ? Boolean.FALSE : null,
                null,
                null,
                null);
    }

    /** Finds or saves the key, as far as that can be done without reading the content. */
    void open() throws IOException {
        if (use == Use.NONE) {
            return;
        }
        List<Unsettled> all = readable();
        if (upload.command().stamp() == null) {
            all = save(this::hold);
        } else if (sameCommandIn(all) == null) {
            // Of two runs that start at once, the second finds the first here.
            all = save(uploads -> {
                if (sameCommandIn(uploads) == null) {
                    enter(uploads);
                }
            });
        }
        Unsettled earlier = sameCommandIn(all);
        if (earlier != null) {
            carryOn(earlier);
        }
        lookalikes = knowsContent()
                ? List.of()
                : alikeIn(all).stream().filter(other -> other.content() != null).toList();
    }

    /** Whether an earlier run had these bytes, and this one is to carry it on. */
    boolean recognises(String content) throws IOException {
        return runWith(content) != null;
    }

    private @Nullable Unsettled runWith(String content) throws IOException {
        for (Unsettled run : lookalikes) {
            if (content.equals(run.content())) {
                if (!isSupersededByItsJob(run)) {
                    return run;
                }
                forget(List.of(run));
                lookalikes =
                        lookalikes.stream().filter(other -> !other.equals(run)).toList();
            }
        }
        return null;
    }

    /** A later run from its origin has committed, and would have ended its record if it had been told. */
    private boolean isSupersededByItsJob(Unsettled run) {
        return run.command().origin() != null
                && lookalikes.stream()
                        .skip(lookalikes.indexOf(run) + 1L)
                        .anyMatch(
                                later -> later.command().hasOriginOf(run.command()) && laterWrites.hasCommitOf(later));
    }

    /** Saves which bytes these are. Returns true if they are an earlier run's, whose key this one has from now on. */
    boolean identify(String content) throws IOException {
        Unsettled earlier = runWith(content);
        lookalikes = List.of();
        if (earlier == null) {
            upload = upload.with(content);
            save(this::enterAgain);
        } else {
            endUnwritten();
            mayBeNew = earlier.mayPrecede(upload.command(), file.read());
            carryOn(earlier);
        }
        return earlier != null;
    }

    /** The earlier runs of this {@code --from} command, or of any bare pipe with these options, that have stopped without an outcome. */
    List<Unsettled> stoppedRuns() throws IOException {
        List<Unsettled> runs = new ArrayList<>();
        for (Unsettled other : isSaved && use == Use.CARRY_ON ? file.read() : List.<Unsettled>of()) {
            if (isAlike(other)
                    && other.command().hasOriginOf(upload.command())
                    && !other.isLeftBehind()
                    && !UnsettledFile.isHeld(other.key())) {
                runs.add(other);
            }
        }
        return runs;
    }

    ClusterInfo cluster() {
        return cluster;
    }

    /** Ends the records of other runs, so that no later one takes their keys. */
    void forget(List<Unsettled> runs) throws IOException {
        if (!runs.isEmpty()) {
            save(uploads -> uploads.removeIf(other -> runs.stream().anyMatch(other::isOfRunOf)));
        }
    }

    /** Its own record, which is that of the first run if this is a rerun. */
    Unsettled upload() {
        return upload;
    }

    void endCommitted() {
        tidy(uploads -> {
            List<Unsettled> untilOwn = uploads.subList(0, positionIn(uploads) + 1);
            untilOwn.removeIf(other -> isOwn(other) || upload.supersedes(other));
            untilOwn.replaceAll(other -> other.after(upload));
        });
    }

    void endUnwritten() {
        tidy(uploads -> uploads.removeIf(this::isOwn));
    }

    /** For a run that ends without an outcome. Another with the same key may have had one meanwhile, and removed it. */
    void keep() throws IOException {
        if (knowsContent() && positionIn(file.read()) < 0) {
            save(this::enterAgain);
        }
    }

    /** For a pipe that brought no file. */
    void endUnsent() {
        if (!isRerun) {
            endUnwritten();
        }
    }

    /** The later uploads without an outcome that, if one was committed, make this command a new upload. */
    List<Unsettled> possibleSuccessors() throws IOException {
        if (!isRerun) {
            return List.of();
        }
        List<Unsettled> all = file.read();
        return all.stream()
                .skip(positionIn(all) + 1L)
                .filter(later -> positionIn(all) >= 0 && later.supersedes(upload))
                .toList();
    }

    /** That of the first run, whose parts a rerun must cut alike. */
    int partBytes() {
        return TypedOptions.partMegabytes(upload.command().options()) << 20;
    }

    boolean isOneRequest() {
        return Boolean.TRUE.equals(upload.isOneRequest());
    }

    /** Even if it is of one small file. */
    boolean isInParts() {
        return Boolean.FALSE.equals(upload.isOneRequest());
    }

    String key() {
        return upload.key();
    }

    boolean knowsContent() {
        return upload.content() != null;
    }

    boolean awaitsContent() {
        return !lookalikes.isEmpty();
    }

    /** Whether another run may have committed this upload. */
    boolean isRetry() {
        return isRerun || awaitsContent() || use == Use.GIVEN_KEY;
    }

    /** Whether only its bytes gave this run an earlier one's key. */
    boolean mayBeNew() {
        return mayBeNew;
    }

    /** Whether the same command, without {@code --restart}, will have this key. */
    boolean isFoundAgain() {
        return isSaved && (use == Use.CARRY_ON || use == Use.RESTART);
    }

    boolean hasGivenKey() {
        return use == Use.GIVEN_KEY;
    }

    boolean isOfDryRun() {
        return use == Use.NONE;
    }

    boolean isOfAnotherBuild() {
        return !upload.build().equals(build);
    }

    private void carryOn(Unsettled earlier) {
        if (earlier.mayBeForgottenBy(cluster)) {
            throw new Failure(
                    Exit.OUTCOME_UNKNOWN,
                    "a run of this command at " + earlier.begun()
                            + " got no outcome, and the cluster may have forgotten it"
                            + " since, with age or in a recovery. It may be saved or not: see `almanac history`."
                            + "\nTo upload the file now, over whatever came since, add --restart");
        }
        output.remark("Carrying on the run of this command at " + earlier.begun() + ", which has no outcome yet.");
        upload = earlier;
        isRerun = true;
        isSaved = true;
    }

    private List<Unsettled> readable() throws IOException {
        try {
            return file.read();
        } catch (UnsettledFile.DamagedException damaged) {
            if (use != Use.RESTART) {
                throw new Failure(
                        Exit.OUTCOME_UNKNOWN,
                        damaged.getMessage() + ", so an earlier run of this command may have been saved: see `almanac"
                                + " history`.\nTo upload the file now, add --restart");
            }
            Files.deleteIfExists(file.path());
            return List.of();
        }
    }

    /** One that sent nothing has no outcome to lose with age. */
    private @Nullable Unsettled sameCommandIn(List<Unsettled> uploads) {
        return alikeIn(uploads).stream()
                .filter(other -> other.command().isSurely(upload.command()))
                .filter(other -> other.content() != null || !other.mayBeForgottenBy(cluster))
                .findAny()
                .orElse(null);
    }

    private List<Unsettled> alikeIn(List<Unsettled> uploads) {
        return uploads.stream()
                .filter(other -> use == Use.CARRY_ON && isAlike(other))
                .toList();
    }

    private boolean isAlike(Unsettled other) {
        return !isOwn(other) && other.isOf(cluster.id()) && other.command().mayBe(upload.command());
    }

    /** A pipe is entered before its content is known, so that the next run learns when it began, and whether it still runs. */
    private void hold(List<Unsettled> uploads) throws IOException {
        var _ = UnsettledFile.tryToHold(upload.key());
        enter(uploads);
    }

    /** Until this upload is known to be committed, it ends no record that another command may need. */
    private void enter(List<Unsettled> uploads) {
        uploads.removeIf(other -> isAlike(other) && givesWay(other));
        int own = positionIn(uploads);
        if (own >= 0) {
            uploads.set(own, upload);
        } else {
            uploads.add(upload);
        }
    }

    /** A run that began later may have committed meanwhile, and ended or marked this one's record. */
    private void enterAgain(List<Unsettled> uploads) {
        int own = positionIn(uploads);
        if (own < 0) {
            upload = upload.leftBehind();
        } else if (Boolean.TRUE.equals(uploads.get(own).isFollowed())) {
            upload = upload.followed();
        }
        enter(uploads);
    }

    private boolean givesWay(Unsettled alike) {
        if (alike.content() != null) {
            return use == Use.RESTART
                    && (alike.command().isSurely(upload.command())
                            || alike.content().equals(upload.content()));
        }
        boolean hasSameOrigin = alike.command().hasOriginOf(upload.command());
        // A file that was written anew can't be the one that was begun. The next run of a pipe settles it, however old
        // it is.
        return alike.command().stamp() != null
                ? hasSameOrigin || alike.mayBeForgottenBy(cluster)
                : hasSameOrigin && use == Use.RESTART;
    }

    private int positionIn(List<Unsettled> uploads) {
        return IntStream.range(0, uploads.size())
                .filter(at -> isOwn(uploads.get(at)))
                .findAny()
                .orElse(-1);
    }

    private boolean isOwn(Unsettled other) {
        return other.isOfRunOf(upload);
    }

    private List<Unsettled> save(UnsettledFile.Change change) throws IOException {
        try {
            return use == Use.NONE ? List.of() : file.change(change);
        } catch (IOException e) {
            if (isSaved) {
                output.remark(
                        "This upload won't be able to resume: can't write " + file.path() + ". Set XDG_STATE_HOME.");
            }
            isSaved = false;
            return file.read();
        }
    }

    /** A failure here must not hide the upload's outcome. */
    private void tidy(UnsettledFile.Change change) {
        try {
            if (use != Use.NONE && positionIn(file.read()) >= 0) {
                file.change(change);
            }
        } catch (IOException e) {
            output.remark("Can't write " + file.path()
                    + ", so the same command will report this outcome again. Remove that file.");
        }
    }
}
