package almanac.server.pointer;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.catalog.Membership;
import almanac.engine.core.AlmanacException;
import almanac.engine.port.PointerStore.Changes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.FirstMembership;
import almanac.server.config.NodeConfig;
import almanac.server.disk.ProofFolder;
import almanac.server.pointer.Report.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node in the Raft group, on one thread. A member never starts from its own disk, which may be old. It
 * {@linkplain #join joins} with an image that the others committed after it started or, when no quorum is left, waits
 * for all the voters, and one {@linkplain #found founds} a new group on the most advanced log. A crash at any step
 * leads back to the start. Only one that knows what it promised may {@linkplain #resume resume}: a process that has lived
 * on, or one with a {@link Comeback}. While it leads, it brings the group's voters into line with the map.
 * A spare only waits.
 */
final class Member implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);
    private static final long POLL_MILLIS = 50;
    private static final long STEADY_POLL_MILLIS = 250;
    private static final long FAILURE_PAUSE_MILLIS = 500;
    /** Even a forced member gives the others this long to answer. */
    private static final long FORCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A founder may be the only member that can't reach the store, so it keeps its turn no longer than this. */
    private static final long STORE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Members that stop together don't take each other for lost. */
    private static final long LOST_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final Image NOTHING = new Image(Position.NONE, new Changes(0, true, List.of()));

    /** All that a report is made of, replaced as a whole. Without a run, {@code electors} are those of a cold start from its log. */
    private record State(
            Voters electors,
            Phase phase,
            long ticket,
            Position logEnd,
            boolean forced,
            @Nullable RaftRun run,
            List<Long> invited) {}

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final Contacts contacts;
    private final MemberDisk disk;
    private final ProofFolder proofs;
    private final Deposits deposits;
    private final EraGuard guard;
    private final MemberCalls calls;
    private final Runnable onChange;
    private final SecureRandom random = new SecureRandom();
    private final Thread thread =
            Thread.ofPlatform().name("pointer-member").daemon().unstarted(this::loop);

    private volatile State state;
    private volatile Census census;
    private volatile boolean caughtUp;
    private volatile boolean slow;
    private volatile BooleanSupplier hasLostDisk = () -> false;
    private volatile long polledAtNanos = System.nanoTime();
    private volatile String note = "starting";
    private volatile boolean closed;
    /** What the disk holds, read once for each wait. */
    private volatile @Nullable Image own;

    private @Nullable Membership ownMembers;

    /** See {@link Report#turn}. It never falls while this member waits, so it takes no turn from a founder at work. */
    private volatile long turn;

    /** Those of the last run, until this member joins anew or says that it waits. */
    private @Nullable Promises promises;

    /** While the pledge is all that this process knows of its promises, and it hasn't said that it waits. */
    private boolean mayComeBack = true;

    private volatile @Nullable Comeback comeback;
    /** See {@link Runs}. */
    private volatile long runNumber;

    /** See {@link #forget}. */
    private volatile long toForget;

    /** Without a run, the disk has nothing from before this revision. */
    private volatile long forgottenThrough;

    private final ProgressWatch progress;
    private final Succession succession;
    private @Nullable Position catchUpTarget;
    private long outSinceNanos = System.nanoTime();

    /** When it last found all the voters, or a quorum without itself. */
    private long dispensableAtNanos = System.nanoTime() - LOST_NANOS;

    /** The same without those that are busy or stalled. At a start all are busy, so that counts only once it lasts. */
    private long sparedAtNanos = System.nanoTime();

    Member(
            ClusterConfig cluster,
            NodeConfig node,
            MemberDisk disk,
            ProofFolder proofs,
            EraGuard guard,
            MemberCalls calls,
            Runnable onChange) {
        this.cluster = cluster;
        this.node = node;
        this.contacts = new Contacts(cluster, calls);
        this.disk = disk;
        this.proofs = proofs;
        this.deposits = new Deposits(node.id(), cluster.folderOf(node), proofs, calls);
        this.guard = guard;
        this.calls = calls;
        this.onChange = onChange;
        this.succession = new Succession(
                this::run, contacts::all, calls, RaftSettings.of(cluster).electionMillis());
        this.progress = new ProgressWatch(RaftSettings.of(cluster));
        this.state = new State(
                Voters.of(Voters.namesOf(cluster.voters())),
                Phase.BUSY,
                random.nextLong(),
                Position.NONE,
                false,
                null,
                List.of());
        this.census = new Census(report(), List.of(), List.of());
    }

    void start() {
        thread.start();
        succession.start();
    }

    /** Takes in other members and seeds. Any thread. */
    void learn(ClusterConfig changed) {
        contacts.learn(changed);
    }

    /** Whether the group works without this member, which is ready to be called in. Any thread. */
    boolean isSpare() {
        return state.phase() == Phase.WAITING && census.selfIsSpare();
    }

    /** If this member leads, has another take over, and waits a little for that. Any thread. */
    void handOver() {
        RaftRun run = run();
        if (run != null && run.leads()) {
            census.successor(run.wantedVoters()).map(Report::id).ifPresent(run::handOverTo);
        }
    }

    /** Any thread. */
    void setSlow(boolean isSlow) {
        slow = isSlow;
        LockSupport.unpark(thread);
    }

    void watchDisk(BooleanSupplier isLost) {
        hasLostDisk = isLost;
    }

    /**
     * Whether its disk keeps it from doing anything for the group. It then gives no report, so that the others act as they
     * would beside a dead process. One that waits can still lend the log that it has read. Any thread.
     */
    boolean isLost() {
        State now = state;
        RaftRun run = now.run();
        boolean works = run != null
                ? !run.isStalled()
                : now.phase() == Phase.WAITING && System.nanoTime() - polledAtNanos < LOST_NANOS;
        return !works && hasLostDisk.getAsBoolean();
    }

    /** Takes in the members as a seed knows them. Any thread. */
    void hear(Membership members) {
        contacts.hear(members);
    }

    @Nullable
    RaftRun run() {
        return state.run();
    }

    /** Whether the disk has nothing from before that revision. If it has, this member sets about that. Any thread. */
    boolean forget(long revision) {
        toForget = revision;
        RaftRun run = run();
        if (revision <= (run == null ? forgottenThrough : run.forgottenThrough())) {
            return true;
        }
        LockSupport.unpark(thread);
        return false;
    }

    Deposits deposits() {
        return deposits;
    }

    Roll roll() {
        return new Roll(contacts.all());
    }

    /** All that the disk holds, for a founder. Empty unless this member has read it to wait. Any thread. */
    Optional<Image> waitingLog() {
        return Optional.ofNullable(own);
    }

    /** Fails unless this member runs, or has a comeback. It may read the disk. Any thread. */
    Word word() {
        RaftRun run = run();
        if (run == null) {
            return Objects.requireNonNull(comeback, "it is in no group").word();
        }
        try {
            Word word = new Word(
                    node.id(),
                    run.map().position().groupId(),
                    runNumber,
                    new Voters(run.voters(), run.formerVoters()),
                    run.runs());
            if (!run.equals(run())) {
                throw new IOException("it has begun another run meanwhile");
            }
            return word;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Report report() {
        State now = state;
        RaftRun run = now.run();
        List<String> voters = run == null ? now.electors().certain() : run.voters();
        return new Report(
                node.id(),
                run == null ? now.electors().all() : run.listed(),
                voters,
                now.phase(),
                now.ticket(),
                run == null ? now.logEnd() : run.map().position(),
                run == null ? 0 : run.term(),
                run != null && run.leads(),
                run != null && voters.contains(node.id()) && caughtUp && run.knowsLeader() && !run.isBehindLeadersLog(),
                run != null && (slow || succession.isStarved()),
                run != null && run.isStalled(),
                now.forced(),
                now.invited(),
                turn,
                run == null ? 0 : run.map().membership().map(Membership::epoch).orElse(0L));
    }

    Map<String, Object> status() {
        Report self = report();
        RaftRun run = run();
        Census latest = census;
        Map<String, Object> status = new LinkedHashMap<>();
        boolean isSpare = isSpare();
        status.put(
                "role", run != null ? run.role() : isSpare ? "spare" : self.phase() == Phase.BUSY ? "busy" : "waiting");
        status.put("ready", self.ready() || isSpare);
        status.put("era", self.position().era());
        status.put("term", self.term());
        status.put("index", self.position().index());
        status.put("revision", run == null ? 0 : run.map().revision());
        // One that is being taken out counts until the change is through.
        List<String> former = run == null ? List.of() : run.formerVoters();
        List<String> voters = (run == null ? latest.mostAdvanced() : self).voters();
        status.put("voters", new Voters(voters, former).all());
        status.put("absent", latest.absent());
        status.put("safe_to_stop", isSpare || latest.othersHoldQuorum());
        status.put("note", note);
        return status;
    }

    private void loop() {
        while (!closed) {
            long pauseMillis;
            polledAtNanos = System.nanoTime();
            try {
                census = poll();
                if (census.absent().isEmpty() || census.othersHoldQuorum()) {
                    dispensableAtNanos = System.nanoTime();
                }
                if (census.canSpareSelf()) {
                    sparedAtNanos = System.nanoTime();
                }
                RaftRun run = run();
                if (run == null) {
                    recover();
                } else {
                    tend(run);
                }
                boolean steady = report().ready()
                        && census.self().voters().equals(census.self().listed())
                        && census.absent().isEmpty()
                        && census.othersHoldQuorum();
                pauseMillis = steady || isSpare() || guard.objection() != null ? STEADY_POLL_MILLIS : POLL_MILLIS;
            } catch (IOException | RuntimeException e) {
                note("trying again after " + AlmanacException.unwrap(e));
                // When all start together, the store is only a moment behind.
                boolean awaitsStore = comeback != null && AlmanacException.unwrap(e) instanceof AlmanacException;
                pauseMillis = awaitsStore ? POLL_MILLIS : FAILURE_PAUSE_MILLIS;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
        }
        boolean wasRunning = run() != null;
        stop();
        long now = System.nanoTime();
        if (wasRunning && Math.max(now - dispensableAtNanos, now - sparedAtNanos) > LOST_NANOS) {
            census.fellowVoter().ifPresent(this::leavePledgeWith);
        }
    }

    /** Beside a lost member, a reboot would otherwise need a person. The group can't go on without the keeper anyway. */
    private void leavePledgeWith(Report keeper) {
        try {
            deposits.leaveWith(contacts.known(keeper.id()));
            note("left its pledge with " + keeper.id());
        } catch (IOException | RuntimeException e) {
            note("could not leave its pledge with " + keeper.id() + ": " + AlmanacException.unwrap(e));
        }
    }

    private Census poll() {
        RaftRun run = run();
        List<String> former = run == null ? List.of() : run.formerVoters();
        Report self = report();
        if (run != null) {
            run.map().membership().ifPresent(members -> contacts.lookUp(self.listed(), members));
        }
        // A voter's polls must not wait for a spare that is away.
        List<CompletableFuture<@Nullable Report>> answers = contacts.all().stream()
                .filter(other -> !other.id().equals(node.id())
                        && (!self.ready() || self.listed().contains(other.id())))
                .map(calls::report)
                .toList();
        List<Report> others = answers.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList();
        others.forEach(other -> contacts.find(other.id()).ifPresent(member -> contacts.inquire(member, other)));
        return new Census(report(), others, former);
    }

    private void recover() throws IOException {
        Optional<Report> inviter = census.inviter();
        Optional<Report> leader = census.welcomingLeader();
        if (inviter.isPresent()) {
            join(inviter.get(), Wire.IMAGE);
        } else if (mayComeBack && leader.filter(census::hasQuorum).isEmpty()) {
            // A join can't be committed.
            mayComeBack = comeBack();
        } else if (leader.isPresent()) {
            join(leader.get(), Wire.JOIN);
        } else if (promises != null && census.barsColdStart() && !census.selfIsSpare()) {
            resume(promises);
        } else if (census.selfShouldFound()) {
            takeTurn();
        } else {
            guard.forgetObstacle();
            await();
            if (isSpare() && forgottenThrough < toForget) {
                replaceOldLog(census.leader().orElseThrow());
            }
        }
    }

    /** A spare that has voted still has its log. A committed image that is not behind it serves a cold start as well. */
    private void replaceOldLog(Report leader) throws IOException {
        if (disk.isEmpty()) {
            forgottenThrough = toForget;
            return;
        }
        Image image = fetch(leader, Wire.IMAGE).image();
        if (!state.logEnd().isAfter(image.position()) && guard.mayInstall(image)) {
            state = busy(random.nextLong());
            own = null;
            disk.install(image);
            forgottenThrough = image.map().revision();
            await();
        }
    }

    /** Resumes by the last process's pledge, or waits to. Returns whether that is still worth a try. */
    private boolean comeBack() throws IOException {
        if (comeback == null) {
            Optional<String> keeper = deposits.reclaim(contacts);
            if (keeper.isPresent()) {
                note("waiting for a leader, or for " + keeper.get() + ", which keeps its pledge");
                return !isForced() && !census.isForced();
            }
            comeback = Comeback.of(node.id(), proofs, disk, contacts).orElse(null);
            if (comeback == null) {
                return false;
            }
        }
        Comeback back = comeback;
        boolean hasPolled = state.phase() == Phase.RETURNING;
        state = new State(
                back.log().voters(),
                Phase.RETURNING,
                state.ticket(),
                back.log().position(),
                isForced(),
                null,
                List.of());
        List<Word> words = calls.words(census.others().stream()
                .map(other -> contacts.known(other.id()))
                .toList());
        if (back.word().isOutdatedBy(words) || census.selfIsSpare()) {
            return false;
        }
        if (!back.word().isConfirmedBy(words)) {
            note("waiting for a leader, or for " + census.absent() + " to start");
            return !hasPolled || census.barsColdStart() || census.mayYetHearMoreThan(words);
        }
        if (guard.isOfLatestEra(back.log())) {
            runNumber = back.pledge().run();
            // After a failure it is the promises in memory that count.
            mayComeBack = false;
            resume(back.promises(disk, contacts));
        }
        return false;
    }

    /** The leader answers {@link Wire#JOIN} only after committing a barrier, which this member had no part in. */
    private void join(Report source, String path) throws IOException {
        comeback = null;
        state = busy(state.ticket());
        Admission admission = fetch(source, path.equals(Wire.JOIN) ? requestToJoin(source) : path);
        if (path.equals(Wire.JOIN)) {
            // The group works. Left for a later stop, the override would give up swaps that the operator never did.
            disk.endForce();
        }
        if (!guard.mayInstall(admission.image())) {
            await();
            return;
        }
        runNumber = Runs.of(node.id(), admission.image());
        begin(admission, admission.image().position().term(), List.of());
        note("joined with an image from " + source.id());
    }

    /** The claim keeps the pledge good, should the join get no further than a log. */
    private String requestToJoin(Report leader) throws IOException {
        deposits.reclaim(contacts);
        OptionalLong claimed = Pledge.claimNextRun(proofs, leader.position().groupId());
        runNumber = claimed.orElse(runNumber);
        return Wire.JOIN + "?member=" + URLEncoder.encode(node.id(), UTF_8) + "&claim=" + claimed.orElse(Runs.NO_CLAIM);
    }

    /** Goes on in the same group with the same log, as any Raft member may after a crash. */
    private void resume(Promises made) throws IOException {
        // A log that doesn't bear the promises out once never will.
        promises = null;
        List<LogEntryProto> entries = disk.entriesAfter(made);
        promises = made;
        start(made.applied(), entries, made.term(), List.of());
        note("resumed from its own log");
    }

    private void await() throws IOException {
        promises = null;
        mayComeBack = false;
        comeback = null;
        if (state.phase() != Phase.WAITING) {
            deposits.giveUp();
            Pledge.withdraw(proofs);
        }
        if (own == null) {
            own = disk.load().orElse(NOTHING);
            ownMembers = Membership.of(own.map());
        }
        Voters electors = Voters.ofColdStart(own, ownMembers, contacts.given());
        if (ownMembers != null) {
            contacts.lookUp(electors.all(), ownMembers);
        }

        boolean forced = isForced();
        // Until its force counts, no cold start may take its log for a whole one.
        Phase phase = !forced && disk.isForced() ? Phase.BUSY : Phase.WAITING;
        state = new State(electors, phase, state.ticket(), own.position(), forced, null, List.of());
        String obstacle = guard.obstacle();
        if (obstacle != null) {
            note(obstacle);
        } else if (census.selfIsSpare()) {
            note("a spare");
        } else if (!census.absent().isEmpty()) {
            note("waiting for a leader, or for " + census.absent() + " to start");
        } else if (census.nobodyHasData()) {
            note("no member has data; format a new cluster, or restore a backup");
        } else {
            note("waiting for a leader or a cold start");
        }
    }

    private boolean isForced() {
        return disk.isForced() && System.nanoTime() - outSinceNanos > FORCE_DELAY_NANOS;
    }

    /** A founder's disk may fail at any step, even once Ratis runs, so every try sends it to the back of the queue. */
    private void takeTurn() throws IOException {
        boolean tried = true;
        try {
            tried = found();
        } finally {
            if (tried) {
                turn = census.lastTurn();
            }
        }
        if (run() == null) {
            await();
        }
    }

    /**
     * Entries that were never committed count too: their outcome was unknown, so they may still land. Returns false if no
     * member could have begun a group now, as far as this one can tell.
     */
    private boolean found() throws IOException {
        Report source = census.mostAdvanced();
        boolean isOwn = source.equals(census.self());
        Image log = isOwn ? Objects.requireNonNull(own) : fetchLog(source);
        List<String> voters = census.firstVoters();
        boolean mayLoseSwaps = census.mayLoseSwaps();
        boolean outgrowsOne = log.voters().all().size() == 1 && voters.size() > 1;
        Membership known = Membership.of(log.map());
        Membership members =
                known != null ? known.withVoters(voters) : FirstMembership.of(contacts.given(), log.map(), voters);
        Image first = guard.nextEra(
                        log,
                        members,
                        census.isForced(),
                        mayLoseSwaps || outgrowsOne,
                        census.lacksAMajorityOf(log.voters().now()))
                .orElse(null);
        if (first == null) {
            return guard.nanosWithoutStore() > STORE_WAIT_NANOS;
        }
        if (!isOwn && !guard.mayInstall(first)) {
            return true;
        }
        // Two equal polls prove a moment at which every member waited, so no earlier group can commit again.
        if (!census.equals(poll())) {
            return false;
        }
        runNumber = Runs.of(node.id(), first);
        begin(
                new Admission(voters.stream().map(contacts::peer).toList(), first),
                first.position().term(),
                census.tickets());
        note("cold start at revision " + first.map().revision()
                + (mayLoseSwaps ? ", without the logs of some members" : ""));
        return true;
    }

    private Image fetchLog(Report source) throws IOException {
        Image log =
                Image.read(calls.download(contacts.known(source.id()), Wire.LOG).join());
        if (!log.position().equals(source.position())) {
            throw new IOException(source.id() + " no longer has the log that it reported");
        }
        return log;
    }

    private void tend(RaftRun run) throws IOException {
        if (census.selfIsSpare()) {
            note("no longer a voter");
            stop();
            return;
        }
        Optional<String> failure = run.failure();
        if (failure.isPresent()) {
            stopToResume(run);
            throw new IOException(failure.get());
        }
        if (guard.isDisputed()) {
            note("a node has seen a later history than this group's; stopping");
            stop();
            return;
        }
        // One that doesn't vote never times out, and so never forgets its leader.
        if (!(run.knowsLeader() && run.voters().contains(node.id())) && census.groupIsLost()) {
            note("too many members have restarted; stopping for a cold start");
            stop();
            return;
        }
        if (census.soleVoterHasCompany()) {
            note("no longer the only member; stopping for a cold start");
            stop();
            return;
        }
        if (run.isBehindLeadersLog() && census.furthestAhead().isPresent()) {
            skipAhead(run, census.furthestAhead().get());
            return;
        }
        if (progress.isStuck(census, run.hasEntriesToApply(), succession.slack())) {
            LOG.warn("pointer member {} starts Ratis anew: a majority runs, yet it applies nothing", node.id());
            stopToResume(run);
            if (promises != null) {
                resume(promises);
            }
            return;
        }
        run.renewPledgeIfDeleted();
        run.lengthenFirstElection();
        run.watch().stepDownIfCutOff(census.selfIsInRunningQuorum(), succession.slack());
        checkCaughtUp(run);
        if (!run.wantedVoters().contains(node.id()) || (slow && census.hasPromptSuccessor(run.wantedVoters()))) {
            handOver();
        }
        if (run.leads()) {
            census.nextVoters(run.wantedVoters()).ifPresent(next -> run.changeVoters(next, contacts::peer));
        }
        run.snapshotIfDue(!census.others().stream().allMatch(Report::ready));
        run.forgetThrough(toForget, census.others());
    }

    /** Caught up means having applied what the leader had applied one poll earlier. */
    private void checkCaughtUp(RaftRun run) {
        Position applied = run.map().position();
        Position leaders = census.leader().map(Report::position).orElse(null);
        if (catchUpTarget == null) {
            catchUpTarget = leaders;
        }
        if (catchUpTarget != null && !catchUpTarget.isAfter(applied)) {
            caughtUp = true;
            turn = 0;
        } else {
            catchUpTarget = leaders;
        }
    }

    /**
     * For a follower whose next entry has been purged. It has forgotten nothing, so it needs no barrier, as long as it
     * keeps its term and the image covers every entry that it acknowledged.
     */
    private void skipAhead(RaftRun run, Report source) throws IOException {
        Admission admission = fetch(source, Wire.IMAGE);
        Image image = admission.image();
        stop();
        if (disk.load()
                .filter(held -> !held.position().isAfter(image.position()))
                .isPresent()) {
            begin(admission, Math.max(run.term(), image.position().term()), List.of());
            note("caught up with an image from " + source.id());
        }
    }

    private Admission fetch(Report source, String path) throws IOException {
        Admission admission =
                Admission.read(calls.download(contacts.known(source.id()), path).join());
        if (admission.image().position().groupId() != source.position().groupId()) {
            throw new IOException(source.id() + " has moved to another group");
        }
        return admission;
    }

    private void begin(Admission admission, long term, List<Long> invited) throws IOException {
        state = busy(random.nextLong());
        own = null;
        promises = null;
        start(admission, List.of(), term, invited);
    }

    private void start(Admission admission, List<LogEntryProto> entries, long term, List<Long> invited)
            throws IOException {
        mayComeBack = false;
        deposits.giveUp();
        forgottenThrough = 0;
        Path folder = disk.install(admission.image(), entries);
        Position applied = admission.image().position();
        Position logEnd = entries.isEmpty()
                ? applied
                : applied.at(entries.getLast().getTerm(), entries.getLast().getIndex());
        Pledge pledge = new Pledge(proofs, runNumber, term, logEnd, contacts.all());
        RaftRun run = new RaftRun(cluster, node, calls.sockets(), folder, admission, term, pledge, onChange);
        guard.follow(admission.image(), run.map());
        promises = null;
        progress.startOver();
        state = new State(Voters.UNKNOWN, Phase.RUNNING, random.nextLong(), Position.NONE, false, run, invited);
        comeback = null;
    }

    private void stopToResume(RaftRun run) {
        stop();
        promises = run.promises().orElse(null);
        // Ratis can't start from an image within a change of the voters, but it can from the snapshot before.
        mayComeBack = promises == null;
    }

    private void stop() {
        RaftRun run = run();
        state = busy(state.ticket());
        guard.stopped();
        caughtUp = false;
        catchUpTarget = null;
        outSinceNanos = System.nanoTime();
        if (run != null) {
            try {
                run.close();
            } catch (IOException e) {
                LOG.warn("Ratis did not close cleanly", e);
            }
        }
    }

    private State busy(long ticket) {
        RaftRun run = run();
        Voters electors = run == null ? state.electors() : Voters.of(run.voters());
        return new State(electors, Phase.BUSY, ticket, Position.NONE, false, null, List.of());
    }

    private void note(String text) {
        if (!text.equals(note)) {
            LOG.info("pointer member {}: {}", node.id(), text);
            note = text;
        }
    }

    @Override
    public void close() {
        closed = true;
        succession.close();
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
