package almanac.server.backup;

import almanac.engine.catalog.LastBackup;
import almanac.server.config.ClusterConfig;
import almanac.server.identity.Rebuff;
import almanac.server.identity.Refusal;
import almanac.server.s3.Bucket;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup that follows a cluster: a full one, and then a step of its {@link Chain} whenever something has changed. It holds
 * the cleaner back only for the full one, and for a step that the cleaner has overtaken. A point counts as saved only while it
 * passes its {@link Audit}, and one that fails begins a new chain.
 */
public final class Follower {
    private static final Duration PACE = Duration.ofSeconds(2);

    /** A folder that is slow to list is audited less often than it gets steps. */
    private static final int PAUSE_PER_AUDIT_TIME = 5;

    private static final Duration LONGEST_AUDIT_PAUSE = Duration.ofSeconds(30);

    /** A target that keeps failing may only be full. */
    private static final int FAILURES_BEFORE_TIDYING = 3;

    private static final int ROUNDS_PER_TIDYING = 30;

    /** Hears how it goes, on the follower's thread. */
    public interface Listener {
        void began(Backup.Result first);

        /** The tables that the newest point lacks, whenever that changes. */
        void lacks(List<String> damaged);

        /** It tries again. */
        void failed(Exception failure);

        /** After a failure. */
        void caughtUp();
    }

    private final Source source;
    private final BackupFolder folder;
    private final Audit audit;
    private final Copier copier;
    private final Tally tally;
    private final Upkeep upkeep;
    private final Listener listener;
    private @Nullable Chain chain;
    private long failedSaves;
    private boolean hasLock;
    private long auditDueNanos = System.nanoTime();

    /** Files of abandoned chains that can't be read, and so would keep a recovery from knowing which point is the newest. */
    private final Set<String> unreadable = new HashSet<>();

    private Follower(Source source, BackupFolder folder, Tally tally, int hours, Listener listener) {
        this.source = source;
        this.folder = folder;
        this.audit = new Audit(folder);
        this.copier = new Copier(folder, source.store(), audit, tally);
        this.tally = tally;
        this.upkeep = new Upkeep(folder, copier, audit, hours);
        this.listener = listener;
    }

    /** Goes on until it is interrupted. It fails only before its first point, or once it is turned away: see {@link Patience}. */
    public static void follow(ClusterConfig cluster, Target into, int hours, Tally tally, Listener listener)
            throws IOException, InterruptedException {
        BackupFolder folder = into.toWrite();
        try (Closeable _ = folder.vault()::unlock;
                Source source = new Source(cluster)) {
            new Follower(source, folder, tally, hours, listener).run();
        }
    }

    private void run() throws IOException, InterruptedException {
        Patience patience = new Patience();
        boolean isBehind = false;
        while (true) {
            long startNanos = System.nanoTime();
            try {
                round();
                if (isBehind) {
                    listener.caughtUp();
                }
                isBehind = false;
                patience.note(Optional.empty(), System.nanoTime());
            } catch (IOException | RuntimeException e) {
                if (e instanceof Refusal.OfRelease || (chain == null && !(e instanceof BackupException.Ousted))) {
                    throw e;
                }
                isBehind = true;
                auditDueNanos = System.nanoTime();
                Optional<Rebuff> rebuff = rebuffBehind(e);
                listener.failed(rebuff.filter(Rebuff::isSure)
                        .<Exception>map(sure -> new BackupException(sure.reason()))
                        .orElse(e));
                patience.note(rebuff, System.nanoTime());
            }
            Thread.sleep(PACE.minusNanos(Math.min(PACE.toNanos(), System.nanoTime() - startNanos)));
        }
    }

    private Optional<Rebuff> rebuffBehind(Exception failure) {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .filter(Bucket.KeysRefused.class::isInstance)
                .findAny()
                .map(refusal -> new Rebuff(refusal.getMessage() + ". Start it again with valid keys", true))
                .or(source::rebuff);
    }

    private void round() throws IOException {
        source.connect(copier::readFrom);
        long startMillis = System.currentTimeMillis();
        List<String> lacked = chain == null ? List.of() : chain.damaged();
        Chain current;
        try {
            current = save();
        } catch (IOException | UncheckedIOException failure) {
            if (chain != null && ++failedSaves % ROUNDS_PER_TIDYING != FAILURES_BEFORE_TIDYING) {
                throw failure;
            }
            upkeep.makeRoom(source.read(), chain == null ? List.of() : chain.pendingObjects());
            current = save();
        }
        failedSaves = 0;
        if (!current.damaged().equals(lacked)) {
            listener.lacks(current.damaged());
        }
        if (System.nanoTime() - auditDueNanos < 0) {
            return;
        }
        audit(current);
        if (current.damaged().isEmpty()) {
            if (!unreadable.isEmpty()) {
                folder.deleteNow(List.copyOf(unreadable));
                unreadable.clear();
            }
            source.map().set(LastBackup.FAMILY, "", new LastBackup(startMillis));
        }
        upkeep.finish(current);
        upkeep.beginIfDue(current);
    }

    private Chain save() throws IOException {
        if (!hasLock || !folder.vault().isLocked()) {
            lock();
        }
        if (chain == null || !extend(chain)) {
            chain = begin();
        }
        return chain;
    }

    private void lock() throws IOException {
        hasLock = false;
        upkeep.abandon();
        if (chain != null) {
            chain.lockWasLost();
        }
        copier.lock();
        if (chain != null) {
            chain.abandonIfPassed();
        }
        hasLock = true;
    }

    /** Throws unless the newest point can be recovered. */
    private void audit(Chain current) throws IOException {
        long startNanos = System.nanoTime();
        List<Audit.Flaw> flaws = current.flawsWithout(List.of());
        if (!flaws.isEmpty()) {
            current.abandon();
            flaws.stream()
                    .filter(flaw -> flaw.isDamaged() && Link.named(flaw.file()).isPresent())
                    .forEach(flaw -> unreadable.add(flaw.file()));
            throw new BackupException(folder.locate(flaws.getFirst().file())
                    + " is missing or damaged, or rests on a file that is. A new full backup follows");
        }
        long tookNanos = System.nanoTime() - startNanos;
        auditDueNanos = startNanos + Math.min(PAUSE_PER_AUDIT_TIME * tookNanos, LONGEST_AUDIT_PAUSE.toNanos());
    }

    private Chain begin() throws IOException {
        upkeep.abandon();
        try (CleanerHold hold = new CleanerHold(source.map())) {
            Contents contents = source.read();
            Shelf shelf = Shelf.of(folder);
            List<String> others = shelf.leftAloneByFollowerOf(contents.lineage()).stream()
                    .map(folder::locate)
                    .toList();
            Copier.Copied copied = copier.copyAll(contents.all(contents.lineage(), hold), shelf, contents.lineage());
            Chain begun = new Chain(folder, copier, audit, contents, copied);
            listener.began(Backup.Result.of(folder.locate(begun.newest().name()), contents, copied, tally)
                    .beside(others));
            return begun;
        }
    }

    private boolean extend(Chain followed) throws IOException {
        try {
            return followed.extend(source.read(), () -> false);
        } catch (BackupException.Overtaken _) {
            try (CleanerHold hold = new CleanerHold(source.map())) {
                return followed.extend(source.read(), hold::isUnbroken);
            }
        }
    }
}
