package almanac.server.backup;

import static java.util.stream.Gatherers.mapConcurrent;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
    private static final int FILES_AT_ONCE = 16;
    private static final int CACHED_NAMES = 1_000_000;

    /** A chain's latest full backup, and what the chain had {@linkplain Chain#writtenBytes written} up to its point. */
    private record Full(Link link, long bytes, long writtenBytes) {}

    private record Done(Full full, List<String> needlessObjects) {}

    private final BackupFolder folder;
    private final Copier copier;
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

    Upkeep(BackupFolder folder, Copier copier, int hours) {
        this.folder = folder;
        this.copier = copier;
        this.hours = hours;
    }

    /** Ends the work that is over, or throws its failure, and begins what is due. Between two steps. */
    void tend(Chain chain) throws IOException {
        if (running != null && running.isDone()) {
            CompletableFuture<Done> ended = running;
            running = null;
            retryNanos = System.nanoTime() + AFTER_A_FAILURE.toNanos();
            long hour = tidiedHour;
            tidiedHour = Long.MIN_VALUE;
            full = ended.join().full();
            copier.deleteUnused(ended.join().needlessObjects());
            tidiedHour = hour;
            retryNanos = System.nanoTime();
        }
        if (running == null && System.nanoTime() - retryNanos >= 0) {
            beginIfDue(chain);
        }
    }

    /** It would take the files of a chain that began meanwhile for old ones. */
    void awaitIdle() {
        if (running != null) {
            running.handle((_, _) -> true).join();
        }
    }

    private void beginIfDue(Chain chain) {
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
            String line = chain.lineage().line();
            copier.watchUse();
            running = CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            Full latest = merges ? new Full(newest.asFull(), merge(newest), writtenBytes) : last;
                            return new Done(latest, thin(newest, line, nowMillis));
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    task -> Thread.ofPlatform().name("backup-upkeep").daemon().start(task));
        }
    }

    /** Returns the bytes of the full backup. */
    private long merge(Link step) throws IOException {
        Path draft = folder.vault().draft();
        try (Moment moment = Moment.of(folder, step.name())) {
            try (BackupFile.Writer writer = new BackupFile.Writer(draft, moment.header())) {
                moment.forEachTable(writer::add);
            }
            long bytes = Files.size(draft);
            folder.complete(draft, step.asFull().name());
            return bytes;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Deletes the files that have had their time, and returns the objects that no other names. */
    private List<String> thin(Link newest, String line, long nowMillis) throws IOException {
        List<String> files = folder.files();
        List<Link> links = BackupFolder.linksAmong(files);
        Set<String> ownChains = new HashSet<>();
        Set<String> seen = new HashSet<>();
        for (Link link : links) {
            if (seen.add(link.chain())
                    && folder.headerOf(link.name()).lineage().line().equals(line)) {
                ownChains.add(link.chain());
            }
        }
        // Steps that have been written since this began stay.
        List<Link> own = links.stream()
                .filter(link -> ownChains.contains(link.chain()))
                .filter(link -> !link.chain().equals(newest.chain()) || link.number() <= newest.number())
                .toList();
        Set<Link> kept = Retention.kept(own, newest, nowMillis, hours);
        if (newest.madeOf(own).isEmpty()) {
            throw BackupFolder.damaged("a file that " + folder.locate(newest.name()) + " rests on");
        }
        // From the end, so that an interruption leaves no step without those before it.
        List<String> expired = own.stream()
                .filter(link -> !kept.contains(link))
                .sorted(Link.ORDER.reversed())
                .map(Link::name)
                .toList();
        Set<String> going = Set.copyOf(expired);
        Set<String> needed = new HashSet<>();
        files.stream()
                .filter(file -> !going.contains(file))
                .gather(mapConcurrent(FILES_AT_ONCE, this::objectsOf))
                .forEach(needed::addAll);
        folder.deleteNow(expired);
        return folder.vault().list(BackupFolder.OBJECTS).stream()
                .filter(object -> !needed.contains(object) && !object.endsWith(DiskVault.DRAFT))
                .toList();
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
