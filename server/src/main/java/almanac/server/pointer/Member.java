package almanac.server.pointer;

import almanac.engine.AlmanacException;
import almanac.engine.Role;
import almanac.engine.port.PointerStore.Changes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.Report.Phase;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node in the Raft group, on one thread. A member never resumes from its own disk, which may be old. It
 * {@linkplain #join joins} with an image that the others committed after it started or, when no quorum is left, waits
 * for all members, and the one with the most advanced log {@linkplain #found founds} a new group. A crash at any step
 * leads back to the start.
 */
final class Member implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);
    private static final long POLL_MILLIS = 50;
    private static final long STEADY_POLL_MILLIS = 250;
    private static final long FAILURE_PAUSE_MILLIS = 500;
    /** Even a forced member gives the others this long to answer. */
    private static final long FORCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A cold start that may lose swaps skips this many eras and revisions, so as to reuse none. */
    private static final long LOSS_GAP = 1L << 32;

    private static final Image NOTHING = new Image(Position.NONE, new Changes(0, true, List.of()));

    /** All that a report is made of, replaced as a whole. */
    private record State(
            Phase phase,
            long ticket,
            Position logEnd,
            boolean forced,
            @Nullable RaftRun run,
            List<Long> invited) {}

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final List<String> voters;
    private final MemberDisk disk;
    private final MemberCalls calls;
    private final Runnable onChange;
    private final SecureRandom random = new SecureRandom();
    private final Thread thread =
            Thread.ofPlatform().name("pointer-member").daemon().unstarted(this::loop);

    private volatile State state;
    private volatile Census census;
    private volatile boolean caughtUp;
    private volatile String note = "starting";
    private volatile boolean closed;
    /** What the disk holds, read once for each wait. */
    private @Nullable Image own;

    private @Nullable Position catchUpTarget;
    private long outSinceNanos = System.nanoTime();

    Member(ClusterConfig cluster, NodeConfig node, MemberDisk disk, MemberCalls calls, Runnable onChange) {
        this.cluster = cluster;
        this.node = node;
        this.voters =
                cluster.with(Role.POINTER).stream().map(NodeConfig::id).sorted().toList();
        this.disk = disk;
        this.calls = calls;
        this.onChange = onChange;
        this.state = busy(random.nextLong());
        this.census = new Census(report(), List.of());
    }

    void start() {
        thread.start();
    }

    @Nullable
    RaftRun run() {
        return state.run();
    }

    Report report() {
        State now = state;
        RaftRun run = now.run();
        return new Report(
                node.id(),
                voters,
                now.phase(),
                now.ticket(),
                run == null ? now.logEnd() : run.map().position(),
                run == null ? 0 : run.term(),
                run != null && run.leads(),
                run != null && caughtUp && run.knowsLeader() && !run.isBehindLeadersLog(),
                now.forced(),
                now.invited());
    }

    Map<String, Object> status() {
        Report self = report();
        RaftRun run = run();
        Census latest = census;
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("role", run == null ? self.phase().name().toLowerCase(Locale.ROOT) : run.role());
        status.put("ready", self.ready());
        status.put("era", self.position().era());
        status.put("term", self.term());
        status.put("index", self.position().index());
        status.put("revision", run == null ? 0 : run.map().revision());
        status.put("voters", voters);
        status.put("absent", latest.absent());
        status.put("safe_to_stop", latest.othersHoldQuorum());
        status.put("note", note);
        return status;
    }

    private void loop() {
        while (!closed) {
            long pauseMillis;
            try {
                Census previous = census;
                census = poll();
                RaftRun run = run();
                if (run == null) {
                    recover();
                } else {
                    tend(run, previous);
                }
                pauseMillis = report().ready() && census.absent().isEmpty() && census.othersHoldQuorum()
                        ? STEADY_POLL_MILLIS
                        : POLL_MILLIS;
            } catch (IOException | RuntimeException e) {
                note("trying again after " + AlmanacException.unwrap(e));
                pauseMillis = FAILURE_PAUSE_MILLIS;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
        }
        stop();
    }

    /** A member with another list of voters counts as absent, since its majority need not meet ours. */
    private Census poll() {
        List<CompletableFuture<@Nullable Report>> answers = voters.stream()
                .filter(id -> !id.equals(node.id()))
                .map(id -> calls.report(cluster.node(id)))
                .toList();
        List<Report> others = answers.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .filter(other -> other.voters().equals(voters))
                .toList();
        return new Census(report(), others);
    }

    private void recover() throws IOException {
        Optional<Report> inviter = census.inviter();
        Optional<Report> leader = census.leader();
        if (inviter.isPresent()) {
            join(inviter.get(), Wire.IMAGE);
        } else if (leader.isPresent()) {
            join(leader.get(), Wire.JOIN);
        } else if (census.selfShouldFound() && census.equals(poll())) {
            // Two equal polls prove a moment at which every member waited, so no earlier group can commit again.
            found();
        } else {
            await();
        }
    }

    /** The leader answers {@link Wire#JOIN} only after committing a barrier, which this member had no part in. */
    private void join(Report source, String path) throws IOException {
        state = busy(state.ticket());
        Image image = fetch(source, path);
        begin(image, image.position().term(), List.of());
        note("joined with an image from " + source.id());
    }

    private void await() throws IOException {
        if (own == null) {
            own = disk.load().orElse(NOTHING);
        }
        boolean forced = disk.isForced() && System.nanoTime() - outSinceNanos > FORCE_DELAY_NANOS;
        state = new State(Phase.WAITING, state.ticket(), own.position(), forced, null, List.of());
        if (!census.absent().isEmpty()) {
            note("waiting for a leader, or for " + census.absent() + " to start with the same pointer nodes listed");
        } else if (census.nobodyHasData()) {
            note("no member has data; format a new cluster, or restore a backup");
        } else {
            note("waiting for a leader or a cold start");
        }
    }

    /** Entries that were never committed count too: their outcome was unknown, so they may still land. */
    private void found() throws IOException {
        Image promised = Objects.requireNonNull(own);
        long gap = census.mayLoseSwaps() ? LOSS_GAP : 0;
        Position first = Position.firstOf(promised.position().era() + 1 + gap, random.nextLong());
        Changes map = new Changes(
                promised.map().revision() + gap, true, promised.map().changes());
        begin(new Image(first, map), first.term(), census.tickets());
        note("cold start at revision " + map.revision() + (gap == 0 ? "" : ", without the logs of some members"));
    }

    private void tend(RaftRun run, Census previous) throws IOException {
        Optional<String> failure = run.failure();
        if (failure.isPresent()) {
            stop();
            throw new IOException(failure.get());
        }
        if (!run.knowsLeader() && census.groupIsLost()) {
            note("too many members have restarted; stopping for a cold start");
            stop();
            return;
        }
        if (run.isBehindLeadersLog() && census.furthestAhead().isPresent()) {
            skipAhead(run, census.furthestAhead().get());
            return;
        }
        for (Report other : census.others()) {
            if (other.phase() == Phase.RUNNING
                    && previous.others().stream()
                            .noneMatch(old -> old.phase() == Phase.RUNNING && old.ticket() == other.ticket())) {
                run.reconnect(other.id());
            }
        }
        run.watch().reconnectToSilent(census.runningUnready());
        checkCaughtUp(run);
        run.snapshotIfDue(!census.others().stream().allMatch(Report::ready));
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
        } else {
            catchUpTarget = leaders;
        }
    }

    /**
     * For a follower whose next entry has been purged. It has forgotten nothing, so it needs no barrier, as long as it
     * keeps its term and the image covers every entry that it acknowledged.
     */
    private void skipAhead(RaftRun run, Report source) throws IOException {
        Image image = fetch(source, Wire.IMAGE);
        stop();
        if (disk.load()
                .filter(held -> !held.position().isAfter(image.position()))
                .isPresent()) {
            begin(image, Math.max(run.term(), image.position().term()), List.of());
            note("caught up with an image from " + source.id());
        }
    }

    private Image fetch(Report source, String path) throws IOException {
        Image image = Image.read(calls.download(cluster.node(source.id()), path).join());
        if (image.position().groupId() != source.position().groupId()) {
            throw new IOException(source.id() + " has moved to another group");
        }
        return image;
    }

    private void begin(Image image, long term, List<Long> invited) throws IOException {
        long ticket = random.nextLong();
        state = busy(ticket);
        own = null;
        RaftRun run = new RaftRun(cluster, node, disk.install(image), image, term, onChange);
        state = new State(Phase.RUNNING, ticket, Position.NONE, false, run, invited);
    }

    private void stop() {
        RaftRun run = run();
        state = busy(state.ticket());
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

    private static State busy(long ticket) {
        return new State(Phase.BUSY, ticket, Position.NONE, false, null, List.of());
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
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
