package almanac.server.pointer;

import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Levels;
import almanac.engine.maintain.ForcedStart;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.server.config.FirstMembership;
import almanac.server.identity.Inquest;
import almanac.server.identity.NodeIdentity;
import almanac.server.identity.Point;
import almanac.server.identity.Refusal;
import almanac.server.identity.Witness;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a member to its cluster's one line of history. For the member's thread, but for what the interface adds. */
final class EraGuard implements NodeIdentity.Member {
    private static final Logger LOG = LoggerFactory.getLogger(EraGuard.class);

    /** A cold start that may lose swaps skips this many eras and revisions, so as to reuse none. */
    private static final long LOSS_GAP = 1L << 32;

    private static final Set<Point.Verdict> PARTED = Set.of(Point.Verdict.BEHIND, Point.Verdict.FORKED);

    private record Running(Point start, PointerMap map) {}

    private final Witness witness;
    private final PointerService.Approval approval;
    private final MemberDisk disk;
    private final SecureRandom random = new SecureRandom();

    private volatile @Nullable Running running;
    private volatile @Nullable Running disputed;
    private volatile @Nullable Point shown;
    private volatile @Nullable String objection;
    private @Nullable String obstacle;
    private @Nullable Long storeSilentSinceNanos;
    private boolean diskIsOurs;

    EraGuard(Witness witness, PointerService.Approval approval, MemberDisk disk) {
        this.witness = witness;
        this.approval = approval;
        this.disk = disk;
    }

    /** The first image of the era that would follow that log. Empty if it may not begin, or not yet. */
    Optional<Image> nextEra(
            Image log, Membership members, boolean forced, boolean mayLoseSwaps, boolean lacksMajority) {
        if (!speaksLevelOf(log.map())) {
            return Optional.empty();
        }
        Inquest.Findings findings;
        try {
            findings = approval.approve(log.map(), forced, shown);
        } catch (Refusal | AlmanacException | CompletionException e) {
            Throwable cause = AlmanacException.unwrap(e);
            objection = cause instanceof Refusal ? cause.getMessage() : null;
            obstacle = cause instanceof Refusal ? objection : "waiting for the store (" + cause.getMessage() + ")";
            storeSilentSinceNanos = cause instanceof Refusal
                    ? null
                    : Objects.requireNonNullElseGet(storeSilentSinceNanos, System::nanoTime);
            return Optional.empty();
        }
        storeSilentSinceNanos = null;
        Changes last = Objects.requireNonNullElse(findings.later(), log.map());
        if (!speaksLevelOf(last)) {
            return Optional.empty();
        }
        Point end = Point.of(last);
        Identity identity = end == null ? Identity.newLine(null, random::nextLong) : end.identity();
        long era = log.position().era();
        long revision = last.revision();
        if (findings.members() != null) {
            members = findings.members().withVotersOf(members);
            LOG.warn(
                    "The forced start goes on with the store nodes {}, since they have changed",
                    members.stores().ids());
        } else if (findings.later() != null) {
            members = Objects.requireNonNull(Membership.of(last)).withVotersOf(members);
        }
        if (findings.later() != null) {
            era = Math.max(era, Objects.requireNonNull(end).era().number());
            LOG.warn(
                    "The forced start goes on from the store's map at revision {}, since the disk ends at {}",
                    revision,
                    log.map().revision());
        }
        for (Point point : findings.seen()) {
            if (forced && point.identity().isOfLine(identity)) {
                era = Math.max(era, point.era().number());
                revision = Math.max(revision, point.revision());
            }
        }
        long step = 1 + (forced || mayLoseSwaps ? LOSS_GAP : 0);
        Position first = Position.firstOf(era + step, random.nextLong());
        Identity.Era next = new Identity.Era(first.era(), first.groupId(), last.revision(), forced);
        Changes map = with(identity.then(next), members, last, findings.outdated(), revision + step);
        // Nobody may be left who has seen what the empty disks held. A line that has never run has lost nothing.
        boolean followsLoss = forced || (lacksMajority && !identity.eras().isEmpty());
        return Optional.of(new Image(first, followsLoss ? ForcedStart.mapAfter(map, System.currentTimeMillis()) : map));
    }

    /** The new revision makes every mirror load the whole map, and so check it. */
    private static Changes with(
            Identity identity, Membership members, Changes map, Set<String> without, long revision) {
        String key = Identity.FAMILY.key("");
        String membersKey = Membership.FAMILY.key("");
        String levelKey = Level.FAMILY.key("");
        Level level =
                Level.atColdStart(Level.FAMILY.find(map, ""), map.changes().isEmpty(), Levels.OWN);
        List<Change> changes = new ArrayList<>(map.changes());
        changes.removeIf(change -> change.key().equals(key)
                || change.key().equals(membersKey)
                || change.key().equals(levelKey)
                || FirstMembership.supersedes(change.key())
                || without.contains(change.key()));
        changes.add(new Change(membersKey, revision, Membership.FAMILY.encoder().apply(members.startedAt(revision))));
        changes.add(new Change(levelKey, revision, Level.FAMILY.encoder().apply(level)));
        changes.add(new Change(key, revision, Identity.FAMILY.encoder().apply(identity)));
        return new Changes(revision, true, changes);
    }

    /** Whether no later era has followed that log's. Fails while the store can't be asked. */
    boolean isOfLatestEra(Image log) throws IOException {
        return approval.isOfLatestEra(log.map()) && mayInstall(log);
    }

    /** Whether the image may replace what the disk holds, which may be the only log of another history. */
    boolean mayInstall(Image image) throws IOException {
        if (!speaksLevelOf(image.map())) {
            return false;
        }
        Point offered = Point.of(image.map());
        Point held = diskIsOurs
                ? null
                : disk.snapshot().map(own -> Point.of(own.map())).orElse(null);
        Point seen = witness.point();
        String reason = null;
        if (offered != null && held != null && !held.identity().isOfLine(offered.identity())) {
            reason = Refusal.of(offered, "this pointer node's disk", held).getMessage();
        } else if (offered != null && seen != null && PARTED.contains(offered.judgeRunning(seen))) {
            reason = Refusal.of(offered, "this pointer node", seen).getMessage();
        }
        objection = reason;
        obstacle = reason;
        return reason == null;
    }

    /** If not, that is its objection. */
    private boolean speaksLevelOf(Changes map) {
        Level level = Level.FAMILY.find(map, "");
        if (level == null || Levels.OWN.has(level.number())) {
            return true;
        }
        objection = Levels.OWN.objectionTo("The cluster", level.number()).orElseThrow();
        obstacle = objection;
        return false;
    }

    /** The member has begun a run from that image. */
    void follow(Image image, PointerMap map) {
        Point start = Point.of(image.map());
        running = start == null ? null : new Running(start, map);
        diskIsOurs = true;
        forgetObstacle();
    }

    void stopped() {
        running = null;
    }

    /** Whether some node has shown that the running group lacks swaps that were committed. */
    boolean isDisputed() {
        Running now = running;
        return now != null && now.equals(disputed);
    }

    /** Why the last try to found or to join came to nothing. */
    @Nullable
    String obstacle() {
        return obstacle;
    }

    /** For how long the tries to found have failed for want of the store's answer. */
    long nanosWithoutStore() {
        return storeSilentSinceNanos == null ? 0 : System.nanoTime() - storeSilentSinceNanos;
    }

    void forgetObstacle() {
        storeSilentSinceNanos = null;
        obstacle = null;
        objection = null;
    }

    @Override
    public void compareWith(Point seen, boolean proven) {
        Running now = running;
        if (now != null
                && ((proven && now.start().sharesEra(seen))
                        || now.start().at(now.map().revision()).judgeRunning(seen) == Point.Verdict.BEHIND)) {
            shown = seen;
            disputed = now;
        }
    }

    @Override
    public @Nullable String objection() {
        return objection;
    }
}
