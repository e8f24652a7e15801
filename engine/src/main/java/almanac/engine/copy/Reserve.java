package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import java.util.Iterator;

/**
 * Keeps copies that are awake on the shelf too, so that a next process needs no store for them. Usually it takes those that have not
 * changed for a while, which is what makes a restart quick. While the store is down or the feed is silent it takes all, since a next process could get them nowhere
 * else. No pointer moves meanwhile, so each is written once. See journal/dormant-copies.md. Tasks only.
 */
final class Reserve {
    private static final long PAUSE_MILLIS = 250;

    /** However often its tables are edited, a node then writes at most one in 300 of its copies a second. */
    private static final long UNCHANGED_MILLIS = 300_000;

    /** While the store is up, it goes over all copies only this often, and pauses between their batches. */
    private static final long ROUND_MILLIS = 20_000;

    private static final long BATCH_PAUSE_MILLIS = 50;

    /** And it leaves the last of the disk to copies that need it. */
    private static final long LEAST_FREE_BYTES = 1 << 30;

    private final Scheduler scheduler;
    private final Shelving shelving;
    private final CopyFiles files;
    private final HeldCopies copies;
    private final Catalog catalog;
    private long nextRoundMillis;

    Reserve(Shelving shelving, CopyFiles files, HeldCopies copies, Catalog catalog) {
        this.catalog = catalog;
        this.scheduler = files.scheduler();
        this.shelving = shelving;
        this.files = files;
        this.copies = copies;
        this.nextRoundMillis = scheduler.monotonicMillis() + ROUND_MILLIS;
    }

    /** After the shelf has given what it inherited. */
    void start() {
        Tasks.repeat(scheduler, "keep copies for a restart", PAUSE_MILLIS, () -> {
            long now = scheduler.monotonicMillis();
            if (!storeSeemsUp()) {
                keep(Long.MAX_VALUE, false);
            } else if (now >= nextRoundMillis) {
                nextRoundMillis = now + ROUND_MILLIS;
                keep(now - UNCHANGED_MILLIS, true);
            }
        });
    }

    /** A node that is cut off has no reason to call the store, and so a bucket would seem up throughout. */
    private boolean storeSeemsUp() {
        return files.store().seemsUp() && catalog.isFollowing();
    }

    /** Those that last changed before that time. It stops if the store comes or goes. */
    private void keep(long beforeMillis, boolean storeIsUp) {
        Iterator<Copy> left = scheduler
                .computed(() -> copies.all().stream()
                        .filter(copy -> isDue(copy, beforeMillis))
                        .toList())
                .iterator();
        while (left.hasNext() && storeSeemsUp() == storeIsUp) {
            if (storeIsUp) {
                scheduler.sleep(BATCH_PAUSE_MILLIS);
                if (shelving.disk().usableBytes() < LEAST_FREE_BYTES) {
                    return;
                }
            }
            shelving.putSome(left, copy -> isDue(copy, beforeMillis));
        }
    }

    /** Another thread gets only a guess. */
    private static boolean isDue(Copy copy, long beforeMillis) {
        CopyState.Loaded loaded = copy.loaded();
        return copy.behindSinceMillis < beforeMillis
                && !copy.isShelved()
                && loaded != null
                && Bundles.fitsButForMappedFiles(loaded);
    }
}
