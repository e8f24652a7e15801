package almanac.server.backup;

import static java.util.stream.Gatherers.mapConcurrent;

import almanac.engine.catalog.Horizon;
import almanac.engine.core.Levels;
import almanac.server.s3.Bucket;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a followed folder small, beside the steps that go on. It merges a chain's steps into a new full backup, which asks
 * nothing of the cluster, and deletes what {@link Retention} doesn't keep. For the follower's thread.
 */
final class Upkeep {
    /** Steps are merged once they outweigh their full backup, so merging at most doubles the bytes that are written. */
    private static final long LEAST_STEP_BYTES = 64 << 20;

    private static final int MOST_STEPS = 5000;

    /** Purged rows last as long as a full backup that has them is needed. Between merges, and between tries, at least. */
    private static final Duration AFTER_A_PURGE = Duration.ofMinutes(10);

    private static final Duration AFTER_A_FAILURE = Duration.ofMinutes(1);
    static final int FILES_AT_ONCE = 16;
    private static final int CACHED_NAMES = 1_000_000;

    /** A chain's latest full backup, and what the chain had {@linkplain Chain#writtenBytes written} up to its point. */
    private record Full(Link link, long bytes, long writtenBytes) {}

    private record Needless(List<String> files, List<String> objects) {}

    private record Done(Full full, Needless needless) {}

    private record Now(long wallMillis, long steadyMillis) {}

    private final BackupFolder folder;
    private final Copier copier;
    private final Audit audit;
    private final int hours;
    private final Cache<String, Set<String>> objectsByFile = Caffeine.newBuilder()
            .maximumWeight(CACHED_NAMES)
            .<String, Set<String>>weigher((_, objects) -> 1 + objects.size())
            .executor(Runnable::run)
            .build();

    private @Nullable Full full;
    private @Nullable CompletableFuture<Done> running;
    private long tidiedHour = Long.MIN_VALUE;
    private long purgeDueNanos = System.nanoTime();
    private long retryNanos = System.nanoTime();

    Upkeep(BackupFolder folder, Copier copier, Audit audit, int hours) {
        this.audit = audit;
        this.folder = folder;
        this.copier = copier;
        this.hours = hours;
    }

    /** Deletes what the work that is over found needless, or throws its failure. It deletes nothing unless the newest point can do without. */
    void finish(Chain chain) throws IOException {
        if (running == null || !running.isDone()) {
            return;
        }
        CompletableFuture<Done> ended = running;
        running = null;
        retryNanos = System.nanoTime() + AFTER_A_FAILURE.toNanos();
        long hour = tidiedHour;
        tidiedHour = Long.MIN_VALUE;
        Done done = ended.join();
        full = done.full();
        if (chain.flawsWithout(done.needless().files()).isEmpty()) {
            delete(done.needless());
            tidiedHour = hour;
        }
        retryNanos = System.nanoTime();
    }

    /** Waits for any work, and forgets what it found. It would take the files of a chain that began meanwhile for old ones. */
    void abandon() {
        if (running != null) {
            running.handle((_, _) -> true).join();
            running = null;
        }
        tidiedHour = Long.MIN_VALUE;
        objectsByFile.invalidateAll();
    }

    /** Between two steps. */
    void beginIfDue(Chain chain) {
        if (running != null || System.nanoTime() - retryNanos < 0) {
            return;
        }
        Link newest = chain.newest();
        if (full == null || !full.link().chain().equals(newest.chain())) {
            full = new Full(
                    new Link(newest.wallMillis(), newest.chain(), 0, true), chain.writtenBytes(), chain.writtenBytes());
        }
        Full last = full;
        long nowMillis = System.currentTimeMillis();
        boolean hasPurge = chain.lastPurge() > last.link().number() && System.nanoTime() - purgeDueNanos >= 0;
        long steps = newest.number() - last.link().number();
        boolean merges = hasPurge
                || steps >= MOST_STEPS
                || chain.writtenBytes() - last.writtenBytes() > Math.max(LEAST_STEP_BYTES, last.bytes())
                || (steps > 0
                        && nowMillis - last.link().wallMillis()
                                > Duration.ofHours(hours).toMillis());
        if (merges || Retention.hourOf(nowMillis) != tidiedHour) {
            purgeDueNanos = hasPurge ? System.nanoTime() + AFTER_A_PURGE.toNanos() : purgeDueNanos;
            tidiedHour = Retention.hourOf(nowMillis);
            long writtenBytes = chain.writtenBytes();
            Lineage lineage = chain.lineage();
            List<String> damaged = chain.damaged();
            Now now = new Now(nowMillis, chain.steadyMillis());
            copier.watchUse(List.of());
            running = CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            Full latest = merges ? new Full(newest.asFull(), merge(newest), writtenBytes) : last;
                            return new Done(latest, thin(newest, _ -> true, lineage, damaged, now));
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    task -> Thread.ofPlatform().name("backup-upkeep").daemon().start(task));
        }
    }

    /**
     * Tidies at once around the folder's newest confirmed point, for a target that takes no further one and may be full. It needs
     * no lock, and leaves the points that came after that one.
     *
     * @param spared objects that no file names yet
     */
    void makeRoom(Contents cluster, List<Copy> spared) throws IOException {
        abandon();
        List<String> files = new ArrayList<>(folder.files());
        Link newest = newestAmong(files, cluster.lineage());
        while (newest != null && !copier.areConfirmed(objectsOf(newest.name()))) {
            files.remove(newest.name());
            newest = newestAmong(files, cluster.lineage());
        }
        if (newest == null) {
            return;
        }
        Set<String> known = new HashSet<>(files);
        known.add(newest.asFull().name());
        try {
            if (!folder.files().contains(newest.asFull().name())) {
                merge(newest);
            }
        } catch (IOException | UncheckedIOException _) {
            // What has had its time can go without that.
        }
        copier.watchUse(spared);
        try (Moment moment = Moment.of(folder, newest.name())) {
            List<Copy> objects = new ArrayList<>();
            moment.forEachTable(table -> objects.addAll(table.objects()));
            Now now = new Now(System.currentTimeMillis(), cluster.steadyMillis());
            Needless needless = thin(
                    newest, known::contains, cluster.lineage(), moment.header().damaged(), now);
            if (audit.of(newest.name(), objects, needless.files()).isEmpty()) {
                delete(needless);
            }
        }
    }

    /** Null if there is none, or if it or one that may be newer can't be read. */
    private @Nullable Link newestAmong(List<String> files, Lineage lineage) {
        Shelf shelf = Shelf.of(folder, files);
        return shelf.entries().stream()
                .filter(entry -> Link.named(entry.file()).isPresent())
                .filter(entry -> lineage.follows(entry.lineage()))
                .max(Comparator.comparingLong(Shelf.Entry::revision)
                        .thenComparing(entry -> Link.named(entry.file()).orElseThrow(), Link.ORDER))
                .flatMap(entry -> Link.named(entry.file()))
                .filter(link -> shelf.unreadable().isEmpty() && !isDamaged(link))
                .orElse(null);
    }

    private void delete(Needless needless) throws IOException {
        folder.deleteNow(needless.files());
        copier.deleteUnused(needless.objects());
    }

    /** Returns the bytes of the full backup. */
    private long merge(Link step) throws IOException {
        try (Moment moment = Moment.of(folder, step.name())) {
            long bytes = moment.saveAs(step.asFull().name(), moment.header(), _ -> true);
            audit.wrote(step.asFull().name());
            return bytes;
        }
    }

    /** Finds the files that have had their time, and the objects that no other names. */
    private Needless thin(Link newest, Predicate<String> mayGo, Lineage lineage, List<String> damaged, Now now)
            throws IOException {
        List<String> settled = folder.settled();
        List<String> files = folder.files();
        List<Link> links = BackupFolder.linksAmong(files);
        Set<String> ownChains = new HashSet<>(Set.of(newest.chain()));
        Set<String> seen = new HashSet<>(ownChains);
        // A chain that ends on another fork has writes that the cluster has lost.
        for (Link link : links.stream().sorted(Link.ORDER.reversed()).toList()) {
            if (!seen.contains(link.chain())) {
                headerOf(link).ifPresent(end -> {
                    seen.add(link.chain());
                    if (lineage.follows(end.lineage())) {
                        ownChains.add(link.chain());
                    }
                });
            }
        }
        // Steps that have been written since this began stay.
        List<Link> own = links.stream()
                .filter(link -> ownChains.contains(link.chain()) && mayGo.test(link.name()))
                .filter(link -> !link.chain().equals(newest.chain()) || link.number() <= newest.number())
                .toList();
        Set<Link> kept = keptAmong(own, newest, now);
        // From the end, so that an interruption leaves no step without those before it.
        Set<String> going = own.stream()
                .filter(link -> !kept.contains(link))
                .sorted(Link.ORDER.reversed())
                .map(Link::name)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        going.addAll(new Rescues(folder).keep(damaged, lineage, Link.recoverable(own), going));
        going.addAll(BackupFolder.orphansAmong(files));
        Set<String> needed = new HashSet<>();
        folder.files().stream()
                .filter(file -> !going.contains(file))
                .gather(mapConcurrent(FILES_AT_ONCE, this::objectsOf))
                .forEach(needed::addAll);
        return new Needless(List.copyOf(going), BackupFolder.beside(settled, needed));
    }

    /** Empty if the file is damaged or of a later release. Another of its chain may tell. */
    private Optional<BackupFile.Header> headerOf(Link link) {
        try {
            return Optional.of(folder.headerOf(link.name()));
        } catch (BackupException | Bucket.Archived _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A file that is damaged goes, with the steps that rest on it, and its hour gets another point. */
    private Set<Link> keptAmong(List<Link> own, Link newest, Now now) throws IOException {
        Set<Link> candidates = new HashSet<>(own);
        while (!newest.madeOf(candidates).isEmpty()) {
            Set<Link> kept = Retention.kept(
                    candidates,
                    newest,
                    now.wallMillis(),
                    hours,
                    link -> now.steadyMillis() - steadyMillisAt(link, own));
            kept.addAll(waysBackAmong(List.copyOf(candidates), now));
            List<Link> damaged = kept.stream()
                    .gather(mapConcurrent(
                            FILES_AT_ONCE, link -> Optional.of(link).filter(this::isDamaged)))
                    .flatMap(Optional::stream)
                    .toList();
            if (damaged.isEmpty()) {
                return kept;
            }
            // Its name would be used again by the next merge, and the deletion could arrive after that.
            if (damaged.contains(newest.asFull())) {
                audit.forget(newest.asFull().name());
                break;
            }
            damaged.forEach(candidates::remove);
        }
        throw BackupFolder.damaged("a file that " + folder.locate(newest.name()) + " rests on");
    }

    /** The files of each earlier level's last point, which is all that its release can recover, though its hour has a later one. */
    private List<Link> waysBackAmong(List<Link> all, Now now) throws IOException {
        Set<String> seen = new HashSet<>();
        Set<Integer> levels = new HashSet<>(Set.of(Levels.OWN.highest()));
        List<Link> files = new ArrayList<>();
        for (Link end : Link.recoverable(all).stream()
                .sorted(Retention.BY_TIME.reversed())
                .toList()) {
            if (!seen.contains(end.chain()) && headerOf(end).isPresent()) {
                seen.add(end.chain());
                if (levels.add(folder.levelOf(end.name()))
                        && !Retention.isPast(
                                end, now.wallMillis(), hours, now.steadyMillis() - steadyMillisAt(end, all))) {
                    files.addAll(end.madeOf(all));
                }
            }
        }
        return files;
    }

    /** A step has the cluster's time only if that has moved. */
    private long steadyMillisAt(Link point, List<Link> all) {
        return point.madeOf(all).reversed().stream()
                .flatMap(link -> headerOf(link).stream())
                .map(header -> header.records().get(Horizon.FAMILY.key("")))
                .filter(Objects::nonNull)
                .mapToLong(record -> Horizon.FAMILY.decoder().apply(record).elapsedMillis())
                .findFirst()
                .orElse(0);
    }

    private boolean isDamaged(Link link) {
        if (objectsByFile.getIfPresent(link.name()) != null) {
            return false;
        }
        try {
            Optional<Set<String>> objects = folder.objectsIfSound(link.name());
            objects.ifPresent(found -> objectsByFile.put(link.name(), found));
            return objects.isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Set<String> objectsOf(String file) {
        Set<String> objects = objectsByFile.getIfPresent(file);
        if (objects == null) {
            objects = folder.objectsOf(file);
            objectsByFile.put(file, objects);
        }
        return objects;
    }
}
